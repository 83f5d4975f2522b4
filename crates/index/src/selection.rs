//! Says which assistants a list of names includes.

use recallstore_model::LogPosition;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AssistantSelection {
    /// Those that have any record, live or not.
    All,
    /// At least those that have a live memory, or one whose content has not arrived.
    PossiblyLive,
    /// The same, and those that have a record at or after this position.
    PossiblyLiveOrWrittenSince(LogPosition),
}
