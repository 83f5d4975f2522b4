//! Tests of the `recallstore` binary's commands and of `scripts/demo`.

mod cluster_up;
mod credentials;
mod inspection;
mod memories;
mod support;
