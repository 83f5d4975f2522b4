//! The content of the system assistant, which each snapshot holds in memory.

use std::sync::atomic::Ordering;

use recallstore_model::{
    CheckpointTable, Entry, ErrorCode, KeyId, KeyRecord, LossRecord, LossTable, MemberRecord,
    Origin, ReplicaName, SYSTEM_ASSISTANT, Sequence, SplitRecord, StoreError,
};
use recallstore_storage::{RowKey, StorageResult};

use super::key_table::{KeyEvent, KeyTable};
use super::key_table::{REVOCATION_SUFFIX, parse_revoked_id};
use crate::store::snapshot::Snapshot;

/// Bounds the entries that are in memory while the state loads.
const BATCH_ENTRY_COUNT: usize = 64;

/// The API keys, the membership changes, the splits and the loss records. Each is a set that only grows, so
/// entries and states merge in any order, and no revocation or removal can be undone.
#[derive(Clone, Default)]
pub(crate) struct ControlState {
    pub keys: KeyTable,
    pub member_changes: imbl::OrdSet<MemberRecord>,
    pub split_records: imbl::OrdSet<SplitRecord>,
    pub losses: LossTable,
    pub checkpoints: CheckpointTable,
    /// The entry of each member change, after the name of the changed member.
    pub member_change_entries: imbl::OrdSet<(ReplicaName, Origin, Sequence)>,
    /// False while corruption hides entries from before this start, any of which may be a revocation.
    pub is_loaded: bool,
}

impl ControlState {
    /// Ignores the entries of other assistants.
    #[inline]
    pub fn apply_entry(&mut self, entry: Entry<'_>) {
        if entry.assistant() != SYSTEM_ASSISTANT {
            return;
        }
        if let Some(record) = MemberRecord::from_entry(entry) {
            let name = record.change.name();
            self.member_change_entries.insert((name, entry.origin(), entry.sequence()));
            self.member_changes.insert(record);
        }
        self.split_records.extend(SplitRecord::from_entry(entry));
        self.losses.apply_entry(entry);
        self.checkpoints.apply_entry(entry);
        let event = KeyEvent { version: Some(entry.version()), date: entry.created_at() };
        // A corrupt id names no key, so even an unverified loss of a revocation can stand for it.
        if let Some(LossRecord::Declared(loss)) = LossRecord::from_entry(entry)
            && let Some(id) =
                loss.operation.and_then(|lost| parse_revoked_id(&lost.assistant, &lost.id))
        {
            self.keys.add_revocation(id, event);
        }
        let revoked_id = entry.id().strip_suffix(REVOCATION_SUFFIX);
        let Some(id) = KeyId::parse(revoked_id.unwrap_or(entry.id())) else { return };
        if revoked_id.is_some() {
            self.keys.add_revocation(id, event);
        } else if let Some(record) = KeyRecord::decode(entry.text()) {
            self.keys.add_key(id, record, event);
        }
    }

    pub fn merge_state(&mut self, other: Self) {
        self.is_loaded |= other.is_loaded;
        self.member_changes.extend(other.member_changes);
        self.member_change_entries.extend(other.member_change_entries);
        self.split_records.extend(other.split_records);
        self.losses.merge_table(other.losses);
        self.checkpoints.merge_table(other.checkpoints);
        self.keys.merge_table(other.keys);
    }

    /// Continues after a corrupt entry, so that the other membership changes are in force. It reads
    /// every version, because the delete that replaces a lost entry must not hide a repeat of it.
    pub fn load_entries(&mut self, snapshot: &Snapshot) -> StorageResult<()> {
        let hash = RowKey::for_erase(SYSTEM_ASSISTANT).assistant_hash;
        let mut key_rows: Vec<_> =
            snapshot.rows().scan_hash_range(hash..=hash).collect::<StorageResult<_>>()?;
        key_rows.retain(|row| row.is_operation() && snapshot.has_entry(row));
        key_rows.sort_unstable_by_key(|row| row.position);
        let mut result = Ok(());
        for entry in
            key_rows.chunks(BATCH_ENTRY_COUNT).flat_map(|batch| snapshot.read_row_entries(batch))
        {
            result = result.and(entry.map(|entry| self.apply_entry(entry.as_entry())));
        }
        self.is_loaded = result.is_ok();
        result
    }

    /// Returns the text of the key, member change, split or loss record whose entries have the id `entry_id`.
    pub fn find_entry_text(&self, entry_id: &str) -> Option<String> {
        if let Some(text) = self.losses.find_record_text(entry_id) {
            return Some(text.to_owned());
        }
        if let Some(text) = self.checkpoints.find_record_text(entry_id) {
            return Some(text);
        }
        if let Some(id) = KeyId::parse(entry_id) {
            return Some(self.keys.find_key(id)?.record.encode());
        }
        let changes = self.member_changes.iter().map(MemberRecord::encode);
        let mut entries = changes.chain(self.split_records.iter().map(SplitRecord::encode));
        entries.find_map(|(id, text)| (id == entry_id).then_some(text))
    }

    pub fn has_key(&self, id: KeyId) -> bool {
        self.keys.find_key(id).is_some()
    }

    pub fn has_revocation(&self, id: KeyId) -> bool {
        self.keys.has_logged_revocation(id)
    }

    /// Refuses the requests of the key that `entry` revokes, if any, before `entry` is committed.
    /// An index backlog or a full disk can delay the earlier entries of its origin for long.
    pub fn enforce_revocation(&self, entry: Entry<'_>) {
        let id = parse_revoked_id(entry.assistant(), entry.id());
        if let Some(key) = id.and_then(|id| self.keys.find_key(id)) {
            key.is_revoked.store(true, Ordering::Release);
        }
    }

    pub fn list_active_ids(&self) -> Result<Vec<KeyId>, StoreError> {
        self.check_loaded()?;
        Ok(self.keys.list_active_ids())
    }

    pub fn check_loaded(&self) -> Result<(), StoreError> {
        let message = "stored API keys are damaged and being repaired; try another replica";
        if self.is_loaded { Ok(()) } else { Err(StoreError::new(ErrorCode::Repairing, message)) }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use recallstore_model::{
        ClusterId, Content, DateTime, EntryDraft, FrameBuilder, Incarnation, KeyScope,
        OperationKind, Origin, OwnedEntry, Role, Sequence, Stamp, Timestamp,
    };

    use super::*;

    const ID: KeyId = KeyId { number: 1, checksum: 2 };

    fn build_entry(assistant: &str, suffix: &str, timestamp: u64) -> OwnedEntry {
        let (role, scope) = (Role::Admin, KeyScope::All);
        let record = KeyRecord {
            hash: [0; 32],
            role,
            scope,
            rate_limit: None,
            name: None,
            created_by: None,
        };
        let origin =
            Origin { incarnation: Incarnation(timestamp), replica: "r1-1".parse().unwrap() };
        let mut builder = FrameBuilder::new(origin, None);
        builder.push_entry(EntryDraft {
            operation: OperationKind::Put,
            assistant,
            id: &format!("{ID}{suffix}"),
            content: Content { text: &record.encode(), ..Content::default() },
            ancestor: None,
        });
        let (cluster_id, timestamp) = (ClusterId(1), Timestamp(1000 * timestamp));
        let frame =
            builder.finish_frame(Stamp { cluster_id, first_sequence: Sequence(1), timestamp });
        frame.iter().next().unwrap().to_owned_entry()
    }

    #[test]
    fn a_revocation_wins_in_every_order_even_if_it_is_older_or_header_only() {
        let entries = [
            build_entry(SYSTEM_ASSISTANT, REVOCATION_SUFFIX, 1).as_entry().to_header_only_entry(),
            build_entry(SYSTEM_ASSISTANT, REVOCATION_SUFFIX, 2),
            build_entry(SYSTEM_ASSISTANT, "", 3).as_entry().to_header_only_entry(),
            build_entry(SYSTEM_ASSISTANT, "", 4),
        ];
        for order in (0..entries.len()).permutations(entries.len()) {
            let (mut control, mut is_revoked) = (ControlState::default(), false);
            for index in order {
                control.apply_entry(entries[index].as_entry());
                is_revoked |= index < 2;
                let revoked_at = control.keys.find_state(ID).and_then(|state| state.revoked_at());
                assert_eq!(revoked_at.is_some(), is_revoked);
            }
            let state = control.keys.find_state(ID).unwrap();
            assert_eq!([state.revoked_at(), state.created_at()], [2, 4].map(DateTime).map(Some));
        }
    }

    #[test]
    fn a_memory_that_imitates_a_record_is_not_a_key() {
        let mut control = ControlState::default();
        control.apply_entry(build_entry(&SYSTEM_ASSISTANT[1..], "", 1).as_entry());
        assert!(control.keys.find_state(ID).is_none());
    }
}
