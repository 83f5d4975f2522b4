//! Keeps reads from showing a part of a batch through a later update (W3).
//!
//! An update stores the whole state that it read, and origins are applied independently. So it can
//! bring one memory of a batch before that batch arrives. Reads of its assistant wait meanwhile.

use imbl::{OrdMap, OrdSet};
use recallstore_model::{
    Entry, ErrorCode, Incarnation, OperationKind, Sequence, StoreError, VersionVector,
};
use recallstore_replication::ClusterView;
use recallstore_storage::RowKey;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct ParentKey {
    assistant_hash: u64,
    origin: Incarnation,
    /// An update has read its first parent. Of the others, some may be known only to its session.
    is_first_parent: bool,
}

/// The parents of applied updates that are not applied themselves.
#[derive(Clone, Default)]
pub(crate) struct MissingParents {
    /// The greatest sequence of such a parent.
    latest: OrdMap<ParentKey, Sequence>,
    /// The items of `latest`, in the order in which each origin supplies them.
    by_sequence: OrdSet<(Incarnation, Sequence, ParentKey)>,
}

impl MissingParents {
    /// Call for each applied entry, with a `watermark` that includes it.
    pub fn record_entry(&mut self, entry: Entry<'_>, watermark: &VersionVector) {
        if entry.operation() != OperationKind::Update {
            return;
        }
        for (index, (origin, sequence)) in entry.iter_parents().enumerate() {
            if watermark.contains(origin, sequence) {
                continue;
            }
            let assistant_hash = RowKey::for_erase(entry.assistant()).assistant_hash;
            let key = ParentKey { assistant_hash, origin, is_first_parent: index == 0 };
            let previous = self.latest.get(&key).copied().unwrap_or_default();
            if sequence > previous {
                self.latest.insert(key, sequence);
                self.by_sequence.remove(&(origin, previous, key));
                self.by_sequence.insert((origin, sequence, key));
            }
        }
    }

    /// Call when `origin` is applied up to `last`.
    pub fn remove_applied(&mut self, origin: Incarnation, last: Sequence) {
        let [start, end] =
            [Sequence(0), last.next()].map(|bound| (origin, bound, ParentKey::default()));
        for item in Vec::from_iter(self.by_sequence.range(start..end).copied()) {
            self.by_sequence.remove(&item);
            self.latest.remove(&item.2);
        }
    }

    /// Returns an origin whose missing parents no member holds. They must be removed, or they would
    /// be awaited again whenever a member is unreachable.
    pub fn find_lost_origin(&self, cluster: &ClusterView) -> Option<Incarnation> {
        let mut origin = self.by_sequence.get_min()?.0;
        while cluster.may_receive_entries(origin) {
            let start = (Incarnation(origin.0.checked_add(1)?), Sequence(0), ParentKey::default());
            origin = self.by_sequence.range(start..).next()?.0;
        }
        Some(origin)
    }

    pub fn remove_origin(&mut self, origin: Incarnation) {
        self.remove_applied(origin, Sequence(u64::MAX));
    }

    /// Fails while `assistant` lacks a parent that some member may still supply.
    pub fn check_assistant(
        &self,
        assistant: &str,
        cluster: &ClusterView,
    ) -> Result<(), StoreError> {
        if self.latest.is_empty() {
            return Ok(());
        }
        let assistant_hash = RowKey::for_erase(assistant).assistant_hash;
        let awaited = (self.latest.range(ParentKey { assistant_hash, ..ParentKey::default() }..))
            .take_while(|(key, _)| key.assistant_hash == assistant_hash)
            // A session that fails over must not stop its assistant's reads in a cut-off region.
            .filter(|(key, _)| key.is_first_parent || cluster.unreached_replicas.is_empty())
            .find(|(key, _)| cluster.may_receive_entries(key.origin));
        let Some((&ParentKey { origin: incarnation, .. }, &sequence)) = awaited else {
            return Ok(());
        };
        tracing::debug!("refusing a read whose update lacks a parent");
        let message = format!(
            "an update of assistant {assistant:?} is based on sequence {sequence} of incarnation \
             {incarnation}, which has not arrived yet"
        );
        Err(StoreError {
            missing_entry: Some((incarnation, sequence)),
            ..StoreError::new(ErrorCode::CatchingUp, message)
        })
    }
}
