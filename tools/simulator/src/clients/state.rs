//! The sessions, and the requests that they have sent.

use std::collections::BTreeMap;

use recallstore_model::{EntityTag, Entry, Token, TokenSet, Version, VersionVector};

use super::keys::TimeSample;
use super::{RequestToken, Write};
use crate::WriteIndex;
use crate::model::EntryId;

#[derive(Default)]
pub struct Clients {
    pub sessions: Vec<Session>,
    /// Reads what compacted or merged entries may have changed. It writes nothing, so it never has to wait.
    pub probe_session: Option<usize>,
    pub script_assistant: Option<&'static str>,
    pub writes: Vec<Write>,
    pub writes_by_key: BTreeMap<[u8; 16], WriteIndex>,
    /// The ETag that any read last returned, for each assistant and id.
    pub(super) served_tags: BTreeMap<(String, String), EntityTag>,
}

#[derive(Clone, Default)]
pub struct Session {
    /// If the session has `parts`, only the timestamp is set.
    pub token: Token,
    pub(super) parts: Option<TokenSet>,
    /// The session's acknowledged writes, recorded apart from the token.
    pub acknowledged: VersionVector,
    /// Each entry of those writes, until the session is told of its loss.
    pub acknowledged_entries: imbl::OrdSet<EntryId>,
    /// The greatest version that the session wrote or read, for each assistant and id.
    pub seen_versions: imbl::OrdMap<(String, String), Version>,
    pub(super) time_sample: Option<TimeSample>,
    pub(super) unfinished_write_count: usize,
}

impl Session {
    pub(crate) fn record_answer<'a>(
        &mut self,
        sent: &RequestToken,
        returned: &Token,
        entries: impl IntoIterator<Item = Entry<'a>>,
    ) {
        self.update_token(sent, returned);
        for entry in entries {
            assert!(
                returned.timestamp >= entry.timestamp(),
                "violation C2: the timestamp of {returned:?} precedes {entry:?}"
            );
            let key = (entry.assistant().to_owned(), entry.id().to_owned());
            let version = self.seen_versions.entry(key).or_insert(entry.version());
            *version = entry.version().max(*version);
        }
    }
}
