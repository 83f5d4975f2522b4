//! Exact search, listing and counting over views.

mod candidates;
mod coarse;
mod count;
mod listing;
mod matcher;
mod ranking;
mod search;

pub(crate) use candidates::{Candidate, CandidateQueue, Selection, compute_vector_bounds};
pub(crate) use coarse::CoarseScan;
pub use count::Counting;
pub use listing::{ListCursor, ListOrder, ListPage, Listing};
pub(crate) use matcher::Matcher;
pub(crate) use ranking::{Ranking, Scorer};
pub use ranking::{SearchHit, SearchResults};
pub(crate) use search::has_few_matches;
pub use search::{Search, VectorQuery};
