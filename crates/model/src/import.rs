//! The result of importing one memory.

use serde::{Deserialize, Serialize};

/// What an import found under an id. Only `created` and `replaced` write anything.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ImportOutcome {
    Created,
    /// The memory exists with the same text, metadata and embedding.
    Unchanged,
    /// The memory exists with other content. With `overwrite`, a later write has superseded the put.
    Different,
    Deleted,
    Erased,
    /// The memory was written because of `replaces` or `overwrite`.
    Replaced,
}
