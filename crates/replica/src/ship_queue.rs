//! Orders the log reads for peers, so that the streams of one link share one pass over the log.
//!
//! The log interleaves the origins, so each stream reads the frames of all of them. The page cache
//! serves those reads only while the streams are close to each other (journal/heal-costs.md).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use recallstore_model::{Incarnation, LogPosition};
use recallstore_replication::{Link, LogRead, RepairRequest};
use recallstore_storage::LogRange;

/// A repair request is dropped above this queue length; its sender retries.
const MAX_JOB_COUNT: usize = 4096;
/// A stream is delayed while it leads another stream of its link by more than this.
const MAX_LEAD_BYTES: u64 = 8 << 20;
/// A delayed stream still reads once in this time, so that its receiver detects no stall.
const MAX_READ_DELAY: Duration = Duration::from_millis(100);
/// A stream that has not read for this long has ended or is blocked, and delays no other.
const CURSOR_LIFETIME: Duration = Duration::from_secs(1);

pub(crate) enum ShipJob {
    Stream(LogRead),
    Repair(Link, RepairRequest),
}

/// The state of a stream after its last read.
struct Cursor {
    /// From the stream's next frame to the end of the log.
    unread: LogRange,
    read_at: Duration,
}

/// Invariant: only streams of the same link delay a read, and for at most `MAX_READ_DELAY`.
#[derive(Default)]
pub(crate) struct ShipQueue {
    jobs: VecDeque<ShipJob>,
    cursors: BTreeMap<(Link, Incarnation), Cursor>,
    /// The earliest end of a delay that `take_job` has applied.
    wake_at: Option<Duration>,
}

impl ShipQueue {
    pub fn push_read(&mut self, read: LogRead) {
        self.jobs.push_back(ShipJob::Stream(read));
    }

    /// Returns false, and drops `request`, if the queue is full.
    pub fn try_push_repair(&mut self, link: Link, request: RepairRequest) -> bool {
        let has_room = self.jobs.len() < MAX_JOB_COUNT;
        self.jobs.extend(has_room.then_some(ShipJob::Repair(link, request)));
        has_room
    }

    /// Takes the oldest job that is neither delayed nor a read for which `is_congested` holds.
    pub fn take_job(
        &mut self,
        is_congested: impl Fn(&LogRead) -> bool,
        now: Duration,
    ) -> Option<ShipJob> {
        self.cursors.retain(|_, cursor| now < cursor.read_at + CURSOR_LIFETIME);
        for (index, job) in self.jobs.iter().enumerate() {
            if let ShipJob::Stream(read) = job {
                if is_congested(read) {
                    continue;
                }
                if let Some(due_at) = self.find_delay_end(read).filter(|due_at| now < *due_at) {
                    self.wake_at = Some(self.get_wake_time().min(due_at));
                    continue;
                }
            }
            return self.jobs.remove(index);
        }
        None
    }

    /// Records the end of `read`. `unread` is `None` if it failed or its origin has no more frames.
    pub fn finish_read(&mut self, read: &LogRead, unread: Option<LogRange>, now: Duration) {
        let key = (read.link, read.stream.origin.incarnation);
        match unread {
            Some(unread) => self.cursors.insert(key, Cursor { unread, read_at: now }),
            None => self.cursors.remove(&key),
        };
    }

    /// Returns the monotonic time at which a delayed read needs a tick.
    pub fn get_wake_time(&self) -> Duration {
        self.wake_at.unwrap_or(Duration::MAX)
    }

    /// Returns whether a delay has ended, in which case the caller must wake `Worker::Ship`.
    pub fn take_due_wake(&mut self, now: Duration) -> bool {
        self.wake_at.take_if(|wake_at| *wake_at <= now).is_some()
    }

    /// Returns the time until which `read` waits for the last stream of its link, if it does.
    fn find_delay_end(&self, read: &LogRead) -> Option<Duration> {
        let cursor = self.cursors.get(&(read.link, read.stream.origin.incarnation))?;
        let link_cursors = self.cursors.iter().filter(|((link, _), _)| *link == read.link);
        let last: LogPosition = link_cursors.map(|(_, other)| other.unread.start).min()?;
        let LogRange { start, end } = cursor.unread;
        // A stream that is nearer to the log's end continues, because writes may wait for its copy.
        (MAX_LEAD_BYTES..end - start)
            .contains(&(start - last))
            .then_some(cursor.read_at + MAX_READ_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use recallstore_model::{Origin, Sequence};
    use recallstore_replication::{Channel, Stream};

    use super::*;

    const LOG_END_MIB: u64 = 1000;

    /// Each stream has a link id and the position in MiB that it reached at time zero. Returns a
    /// queue with the next read of each, whose stream number is its index.
    fn build_queue(streams: &[(u64, u64)]) -> ShipQueue {
        let (mut queue, replica) = (ShipQueue::default(), "r1-1".parse().unwrap());
        for (number, &(id, position_mib)) in (0..).zip(streams) {
            let read = LogRead {
                link: Link { peer: replica, id },
                channel: Channel::Bulk,
                stream: Stream {
                    origin: Origin { incarnation: Incarnation(number), replica },
                    number,
                },
                after: Sequence(0),
                max_bytes: 1 << 20,
            };
            let [start, end] = [position_mib, LOG_END_MIB].map(|mib| LogPosition(mib << 20));
            queue.finish_read(&read, Some(LogRange { start, end }), Duration::ZERO);
            queue.push_read(read);
        }
        queue
    }

    fn take_stream_numbers(queue: &mut ShipQueue, now: Duration) -> Vec<u64> {
        let jobs = std::iter::from_fn(|| queue.take_job(|_| false, now));
        Vec::from_iter(jobs.map(|job| match job {
            ShipJob::Stream(read) => read.stream.number,
            ShipJob::Repair(..) => unreachable!("the queue has no repair request"),
        }))
    }

    #[test]
    fn a_leading_stream_waits_until_its_delay_ends() {
        let mut queue = build_queue(&[(1, 100), (1, 12), (1, 10)]);
        assert_eq!(take_stream_numbers(&mut queue, Duration::ZERO), [1, 2]);
        assert_eq!(queue.get_wake_time(), MAX_READ_DELAY);
        assert!(!queue.take_due_wake(MAX_READ_DELAY / 2));
        assert!(queue.take_due_wake(MAX_READ_DELAY));
        assert_eq!(take_stream_numbers(&mut queue, MAX_READ_DELAY), [0]);
        assert_eq!(queue.get_wake_time(), Duration::MAX);
    }

    #[test]
    fn a_leading_stream_continues_when_the_last_one_has_finished() {
        let mut queue = build_queue(&[(1, 100), (1, 10)]);
        let Some(ShipJob::Stream(last)) = queue.take_job(|_| false, Duration::ZERO) else {
            panic!("the last stream is never delayed");
        };
        queue.finish_read(&last, None, Duration::ZERO);
        assert_eq!(take_stream_numbers(&mut queue, Duration::ZERO), [0]);
    }

    #[test]
    fn another_link_or_a_stream_near_the_end_of_the_log_is_not_delayed() {
        let mut queue = build_queue(&[(2, 100), (1, LOG_END_MIB - 100), (1, 10)]);
        assert_eq!(take_stream_numbers(&mut queue, Duration::ZERO), [0, 1, 2]);
    }
}
