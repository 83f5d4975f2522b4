//! Tests of the index against a plain model.

mod model;
mod properties;
mod scenarios;
mod store;
