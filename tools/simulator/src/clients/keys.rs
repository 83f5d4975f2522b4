//! Chooses the idempotency key of each attempt, as each kind of client does.

mod state;

use recallstore_model::{RequestKey, Timestamp, TimestampedKey, choose_request_timestamp};

use super::{Attempt, WriteIndex};
use crate::Simulation;
use crate::host::compute_wall_time;
use crate::model::get_last_entry;
use crate::random::Draw;

pub use self::state::{RetryStyle, TimeSample};

impl Simulation {
    /// Sets the key of the write's next attempt. Returns the value of `Recall-First-Attempt`.
    pub(super) fn prepare_key(&mut self, index: WriteIndex, node: usize) -> bool {
        let write = &self.clients.writes[index.0];
        let (style, is_in_doubt) = (write.input.style, write.is_in_doubt());
        let token_timestamp = write.session.token.timestamp;
        let last_error = write.attempts.last().and_then(Attempt::find_error);
        let suggested = last_error.and_then(|error| error.timestamp);
        let nonce = format!("{}-{}", index.0, write.attempts.len());
        let timestamp = match (style, suggested) {
            (RetryStyle::NoKey, _) => return false,
            (RetryStyle::OpaqueKey, _) => {
                self.set_key(index, index.0.to_string(), None);
                return false;
            }
            _ if is_in_doubt => write.key_timestamp.expect("an attempt has a key"),
            (_, Some(suggested)) => suggested,
            (RetryStyle::HostileTime, _) => self.draw_hostile_time(index, node),
            _ => choose_request_timestamp(self.estimate_server_time(index, node), token_timestamp),
        };
        if !is_in_doubt {
            self.set_key(index, TimestampedKey::format(timestamp, &nonce), Some(timestamp));
        }
        if style == RetryStyle::HostileTime {
            return self.rng.draw_percent(30);
        }
        !is_in_doubt && suggested.is_none()
    }

    fn set_key(&mut self, index: WriteIndex, key: String, timestamp: Option<Timestamp>) {
        let write = &mut self.clients.writes[index.0];
        let hash = RequestKey::new(&write.input.assistant, key.as_bytes());
        self.clients.writes_by_key.insert(hash.0, index);
        (write.key, write.key_timestamp) = (Some(key.into_bytes()), timestamp);
    }

    fn estimate_server_time(&self, index: WriteIndex, node: usize) -> Timestamp {
        match self.clients.sessions[self.clients.writes[index.0].session_index].time_sample {
            Some(TimeSample { server_time, received_at }) => {
                Timestamp(server_time.0 + (self.now - received_at).as_nanos() as u64)
            }
            None => (self
                .is_responsive(node)
                .then(|| self.get_replica(node).clocks().get_time())
                .flatten())
            .unwrap_or(compute_wall_time(self.now, 0)),
        }
    }

    /// Draws an extreme time, that of another write, or one that is off by milliseconds to hours.
    fn draw_hostile_time(&mut self, index: WriteIndex, node: usize) -> Timestamp {
        let time = self.estimate_server_time(index, node).0;
        let recent = self.clients.writes.iter().rev().find_map(|write| write.frames.first());
        let max_millis = self.rng.draw_item(&[1000, 10_000_000]);
        let offset = self.rng.draw_millis(20, max_millis).as_nanos() as u64;
        match (self.rng.u32(..10), recent) {
            (0, _) => Timestamp(self.rng.draw_item(&[0, i64::MAX as u64, u64::MAX - 1, u64::MAX])),
            (1..3, Some(frame)) => get_last_entry(frame).timestamp(),
            (..7, _) => Timestamp(time + offset),
            _ => Timestamp(time - offset),
        }
    }
}
