//! The puts whose calls ended with an attempt in doubt.
//!
//! Such an attempt starts a generation of its id, which overrides every update of the previous one,
//! even a later update. So the client repeats the write before it updates that id.
//! It never repeats a delete, which would remove the updates that others have made since. So if the
//! put shares its batch with a delete, the update fails instead. It also fails after a delete by
//! filter, since the repeat could create a match.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::{Timestamp, UnresolvedPut};
use tokio::time::Instant;

use crate::request::Request;

/// The least time for which replicas accept a key.
const KEY_LIFETIME: Duration = Duration::from_hours(1);
const MAX_BYTES: usize = 64 << 20;
/// An estimate of the memory that a write needs in addition to its body.
const OVERHEAD_BYTES: usize = 1 << 10;

/// The memories that a write names.
#[derive(Clone, Default)]
pub(crate) struct WriteSet {
    pub assistant: String,
    /// The ids of its puts and deletes.
    pub replaced_ids: Vec<String>,
    pub put_ids: Vec<String>,
    pub updated_ids: Vec<String>,
    pub is_erase: bool,
    pub is_filter_delete: bool,
    pub has_delete: bool,
}

impl WriteSet {
    pub fn new(assistant: &str) -> Self {
        Self { assistant: assistant.to_owned(), ..Self::default() }
    }

    pub fn for_update(assistant: &str, id: &str) -> Self {
        Self { updated_ids: vec![id.to_owned()], ..Self::new(assistant) }
    }
}

pub(crate) struct UnresolvedWrite {
    pub request: Request,
    timestamp: Timestamp,
    recorded_at: Instant,
    precedes_filter_delete: AtomicBool,
}

impl UnresolvedWrite {
    pub fn is_repeatable(&self) -> bool {
        !self.request.write_set.has_delete && !self.precedes_filter_delete.load(Ordering::Relaxed)
    }

    fn count_bytes(&self) -> usize {
        self.request.body.len() + OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub(crate) struct UnresolvedWrites {
    /// The latest write of each id, by assistant. It supersedes the earlier ones.
    latest: HashMap<String, HashMap<String, Arc<UnresolvedWrite>>>,
    /// Oldest first. It includes resolved writes.
    expiry_queue: VecDeque<Arc<UnresolvedWrite>>,
    byte_count: usize,
}

impl UnresolvedWrites {
    /// Returns a write that would override an update in `request`, and has another key.
    pub fn find_write(&mut self, request: &Request) -> Option<Arc<UnresolvedWrite>> {
        self.evict_writes();
        let by_id = self.latest.get(&request.write_set.assistant)?;
        let mut writes = request.write_set.updated_ids.iter().filter_map(|id| by_id.get(id));
        writes.find(|write| write.request.get_key() != request.get_key()).cloned()
    }

    pub fn remove_write(&mut self, write: &Arc<UnresolvedWrite>) {
        self.remove_matches(&write.request.write_set, |other| Arc::ptr_eq(other, write));
    }

    fn record_write(&mut self, request: &Request) {
        let (timestamp, recorded_at) = (request.get_key_timestamp(), Instant::now());
        let write = Arc::new(UnresolvedWrite {
            request: request.to_repeat(),
            timestamp,
            recorded_at,
            precedes_filter_delete: AtomicBool::new(false),
        });
        let by_id = self.latest.entry(request.write_set.assistant.clone()).or_default();
        for id in &request.write_set.put_ids {
            if by_id.get(id).is_none_or(|other| other.timestamp <= timestamp) {
                by_id.insert(id.clone(), Arc::clone(&write));
            }
        }
        self.byte_count += write.count_bytes();
        self.expiry_queue.push_back(write);
        self.evict_writes();
    }

    fn record_filter_delete(&self, assistant: &str) {
        for write in self.latest.get(assistant).into_iter().flat_map(HashMap::values) {
            write.precedes_filter_delete.store(true, Ordering::Relaxed);
        }
    }

    fn evict_writes(&mut self) {
        while let Some(oldest) = self.expiry_queue.front().cloned()
            && (self.byte_count > MAX_BYTES || oldest.recorded_at.elapsed() > KEY_LIFETIME)
        {
            self.expiry_queue.pop_front();
            self.byte_count -= oldest.count_bytes();
            self.remove_write(&oldest);
        }
    }

    /// Removes the writes that `is_match` accepts from the ids that `write_set` replaces.
    fn remove_matches(
        &mut self,
        write_set: &WriteSet,
        is_match: impl Fn(&Arc<UnresolvedWrite>) -> bool,
    ) {
        let Some(by_id) = self.latest.get_mut(&write_set.assistant) else { return };
        if write_set.is_erase {
            by_id.retain(|_, write| !is_match(write));
        }
        for id in &write_set.replaced_ids {
            if by_id.get(id).is_some_and(&is_match) {
                by_id.remove(id);
            }
        }
        if by_id.is_empty() {
            self.latest.remove(&write_set.assistant);
        }
    }
}

/// Records the outcome of `request` when its call ends, also if the call's future is dropped.
pub(crate) struct OutcomeGuard<'a> {
    writes: &'a Mutex<UnresolvedWrites>,
    request: &'a Request,
    is_acknowledged: bool,
}

impl<'a> OutcomeGuard<'a> {
    pub fn new(writes: &'a Mutex<UnresolvedWrites>, request: &'a Request) -> Self {
        Self { writes, request, is_acknowledged: false }
    }

    pub fn mark_acknowledged(&mut self) {
        self.is_acknowledged = true;
    }
}

impl Drop for OutcomeGuard<'_> {
    fn drop(&mut self) {
        let write_set = &self.request.write_set;
        let replaces_ids = !write_set.replaced_ids.is_empty();
        if self.is_acknowledged && (replaces_ids || write_set.is_erase) {
            let timestamp = self.request.get_key_timestamp();
            self.writes.lock().remove_matches(write_set, |write| write.timestamp <= timestamp);
            if let Some(token) = &self.request.session_token {
                token.resolve_puts(timestamp);
            }
        } else if !write_set.put_ids.is_empty() && self.request.is_in_doubt() {
            self.writes.lock().record_write(self.request);
            if let Some(token) = &self.request.session_token {
                let WriteSet { assistant, put_ids, .. } = write_set;
                let timestamp = self.request.get_key_timestamp();
                token.record_unresolved_puts(UnresolvedPut::list_for_write(
                    timestamp,
                    &self.request.get_key(),
                    assistant,
                    put_ids,
                ));
            }
        } else if write_set.is_filter_delete && (self.is_acknowledged || self.request.is_in_doubt())
        {
            self.writes.lock().record_filter_delete(&write_set.assistant);
        }
    }
}
