//! Exact search and listing over views.

mod candidates;
mod listing;
mod matcher;
mod search;

pub use listing::{ListCursor, ListOrder, ListPage, Listing};
pub use search::{Search, SearchHit, SearchResults};
