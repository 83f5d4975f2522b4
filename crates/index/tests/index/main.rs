//! Tests of the index against a plain model.

mod chunk_skipping;
mod coarse_codes;
mod filter_work;
mod keywords;
mod model;
mod properties;
mod resumption;
mod scenarios;
mod store;
mod tombstones;
mod views_without_codes;
