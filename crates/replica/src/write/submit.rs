//! Passes a prepared write to the `Committer`, unless admission refuses it.

use std::time::Duration;

use super::admission::{LoadSample, check_second_copy};
use super::queue::MAX_BRIEF_DELAY;
use super::stamp::resolve_without_commit;
use super::{IndexBacklog, PreparedWrite, WritePath};
use crate::store::disk_space::WriteClass;
use crate::{Worker, WriteCallback};

impl WritePath<'_> {
    /// Queues `write` for the next commit. It never blocks.
    pub fn submit_write(&self, write: PreparedWrite, callback: WriteCallback) {
        let snapshot = self.store.borrow_snapshot();
        let timestamp = write.get_key_timestamp().unwrap_or_default();
        let key_delay = timestamp.duration_since(self.environment.read_version_clock());
        let max_key_delay = if write.byte_count() == 0 { Duration::ZERO } else { MAX_BRIEF_DELAY };
        if key_delay > max_key_delay {
            tracing::debug!("waiting for the time of a key");
            return self
                .core
                .update(|core, _| core.committer.delay_write(timestamp, write, callback));
        }
        if write.byte_count() == 0 {
            // A replay appends nothing, so only an activation since its plan can refuse it.
            if let Err(error) = snapshot.check_write(&write.request) {
                return callback(Err(error));
            }
            let pending = resolve_without_commit(write, callback, &snapshot);
            return self.core.update(|core, now| {
                core.committer.push_unchanged_write(pending, &mut core.replicator, now)
            });
        }
        let (settings, durability) = (&self.config.settings, write.request.options.durability);
        let has_content = write.get_class(&snapshot.control) == WriteClass::Content;
        let garbage_backlog =
            if has_content { self.environment.get_garbage_backlog() } else { 0.0 };
        let own_backlog =
            IndexBacklog::measure(&snapshot, settings).include_garbage(garbage_backlog);
        let is_queued = self.core.update(|core, now| {
            let load = LoadSample {
                stall: self.core.stalls.check_not_stalled(now),
                memory_pressure: self.environment.get_memory_pressure(),
                own_backlog,
                peer_backlog: core.replicator.find_limiting_backlog(has_content),
                second_copy: check_second_copy(&core.replicator, durability),
                has_peer_space: core.replicator.has_space_for_second_copy(durability),
                queue: core.committer.measure_queue(&write, settings.write_queue_bytes),
            };
            let admission = self.build_admission(&snapshot).admit_write(&write, load);
            let is_queued = admission.is_ok();
            match admission {
                Ok(backlog) => {
                    core.committer.push_local_write(write, callback, backlog, key_delay, now)
                }
                Err(error) => callback(Err(error)),
            }
            is_queued
        });
        // After the lock is released, because the woken thread takes it first.
        if is_queued {
            self.host.wake_worker(Worker::Commit);
        }
    }
}
