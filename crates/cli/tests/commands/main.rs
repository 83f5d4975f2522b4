//! Tests of the `recallstore` binary's commands and of `scripts/demo`.

mod cluster_up;
mod credentials;
mod inspection;
mod keys;
mod memories;
mod support;
mod transfer;
