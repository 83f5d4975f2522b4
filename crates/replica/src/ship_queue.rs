//! Orders the log reads for peers, so that the streams of one link share one pass over the log,
//! and backlogs yield to this replica's clients.
//!
//! The log interleaves the origins, so each stream reads the frames of all of them. The page cache
//! serves those reads only while the streams are close to each other (journal/heal-costs.md).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use recallstore_model::{Incarnation, LogPosition, Sequence};
use recallstore_replication::{FrameSpan, Link, LogRead, RepairRequest, Replicator};
use recallstore_storage::LogRange;

use crate::ship_pacer::ShipPacer;
use crate::store::snapshot::Snapshot;

/// A repair request is dropped above this queue length; its sender retries.
const MAX_JOB_COUNT: usize = 4096;
/// A stream is delayed while it leads another stream of its link by more than this.
const MAX_LEAD_BYTES: u64 = 8 << 20;
/// A delayed stream still reads once in this time, so that its receiver detects no stall.
const MAX_READ_DELAY: Duration = Duration::from_millis(100);
/// The size of that read while the pacer allows none.
const KEEPALIVE_READ_BYTES: usize = 32 << 10;
/// A stream that has not read for this long has ended or is blocked, and delays no other.
const CURSOR_LIFETIME: Duration = Duration::from_secs(1);
/// A stream is a backlog while it is further from the log's end. Writes may wait for a nearer one.
const MIN_BACKLOG_BYTES: u64 = 32 << 20;
/// A backlog is sent at least this many times as fast as its origin grows, so that it always ends.
const MIN_CATCH_UP_FACTOR: u64 = 2;

/// Why a receiver lacks entries, which decides for how long pacing may delay them.
#[derive(Clone, Copy)]
pub(crate) enum BacklogKind {
    /// It was down or paused. Its clients are probably what congests the source, until it is ready.
    Outage,
    /// It was cut off, and serves. Replicas must converge within 60 s (R3).
    Partition,
    /// Its disk is new, so its backlog is far larger than the others.
    Refill,
}

impl BacklogKind {
    pub fn new(replicator: &Replicator, link: Link) -> Self {
        if replicator.is_peer_bootstrapping(link) {
            Self::Refill
        } else if replicator.is_peer_ready(link) {
            Self::Partition
        } else {
            Self::Outage
        }
    }

    fn get_max_duration(self) -> Duration {
        match self {
            Self::Outage => Duration::from_secs(10),
            Self::Partition => Duration::from_secs(40),
            Self::Refill => Duration::from_mins(20),
        }
    }
}

pub(crate) enum ShipJob {
    Stream(LogRead),
    Repair(Link, RepairRequest),
}

/// The result of a read after which its stream has further frames.
#[derive(Clone, Copy)]
pub(crate) struct StreamProgress {
    /// From the stream's next frame to the end of the log.
    unread: LogRange,
    /// The origin's last sequence in the log.
    durable: Sequence,
    /// The origin's entries that follow the read.
    unread_count: u64,
    entry_count: u64,
    byte_count: u64,
}

impl StreamProgress {
    /// Returns `None` if `span` ends with the last frame of its origin in `snapshot`.
    pub fn new(snapshot: &Snapshot, span: &FrameSpan) -> Option<Self> {
        let durable = snapshot.watermark.get(span.origin().incarnation);
        Some(Self {
            unread: snapshot.locate_unread_frames(span)?,
            durable,
            unread_count: durable.0.saturating_sub(span.last().0),
            entry_count: span.last().0 - span.first().0 + 1,
            byte_count: span.byte_count(),
        })
    }

    fn is_backlog(&self) -> bool {
        self.unread.end - self.unread.start > MIN_BACKLOG_BYTES
    }
}

/// The state of a stream after its last read.
struct Cursor {
    progress: StreamProgress,
    read_at: Duration,
    /// The time by which the backlog must have been sent.
    deadline: Duration,
    /// The entries by which the stream is behind its minimum rate.
    overdue_count: u64,
}

impl Cursor {
    /// Returns the entries that a read which ends at `now` with `next` must have sent.
    fn count_required_entries(&self, next: &StreamProgress, now: Duration) -> u64 {
        let added_count = next.durable.0.saturating_sub(self.progress.durable.0);
        let remaining = self.deadline.saturating_sub(self.read_at).max(MAX_READ_DELAY);
        let share = (now - self.read_at).div_duration_f64(remaining);
        (self.overdue_count.saturating_add(added_count.saturating_mul(MIN_CATCH_UP_FACTOR)))
            .saturating_add((self.progress.unread_count as f64 * share) as u64)
    }

    fn is_paced(&self) -> bool {
        self.progress.is_backlog() && self.overdue_count == 0
    }
}

/// Invariant: only the pacer and the streams of the same link delay a read, and for at most
/// `MAX_READ_DELAY`.
#[derive(Default)]
pub(crate) struct ShipQueue {
    jobs: VecDeque<ShipJob>,
    cursors: BTreeMap<(Link, Incarnation), Cursor>,
    pacer: ShipPacer,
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
            let mut job = self.jobs.remove(index)?;
            if let ShipJob::Stream(read) = &mut job
                && self.find_cursor(read).is_some_and(Cursor::is_paced)
                && now < self.pacer.get_next_read_time()
            {
                read.max_bytes = read.max_bytes.min(KEEPALIVE_READ_BYTES);
            }
            return Some(job);
        }
        None
    }

    /// Records the end of `read`. `progress` is `None` if it failed or its origin has no more
    /// frames. `congested_duration` is `Host::get_congested_duration`.
    pub fn finish_read(
        &mut self,
        read: &LogRead,
        progress: Option<StreamProgress>,
        kind: BacklogKind,
        congested_duration: Duration,
        now: Duration,
    ) {
        let key = (read.link, read.stream.origin.incarnation);
        let previous = self.cursors.remove(&key);
        let Some(progress) = progress else { return };
        if progress.is_backlog() {
            self.pacer.record_read(progress.byte_count, congested_duration, now);
        }
        let max_duration = kind.get_max_duration();
        let (deadline, required_count) = previous.map_or((now + max_duration, 0), |previous| {
            (previous.deadline, previous.count_required_entries(&progress, now))
        });
        let overdue_count = required_count.saturating_sub(progress.entry_count);
        self.cursors.insert(key, Cursor { progress, read_at: now, deadline, overdue_count });
    }

    /// Returns the monotonic time at which a delayed read needs a tick.
    pub fn get_wake_time(&self) -> Duration {
        self.wake_at.unwrap_or(Duration::MAX)
    }

    /// Returns whether a delay has ended, in which case the caller must wake `Worker::Ship`.
    pub fn take_due_wake(&mut self, now: Duration) -> bool {
        self.wake_at.take_if(|wake_at| *wake_at <= now).is_some()
    }

    fn find_cursor(&self, read: &LogRead) -> Option<&Cursor> {
        self.cursors.get(&(read.link, read.stream.origin.incarnation))
    }

    /// Returns the time until which `read` waits for the last stream of its link or for the pacer.
    fn find_delay_end(&self, read: &LogRead) -> Option<Duration> {
        let cursor = self.find_cursor(read)?;
        let link_cursors = self.cursors.iter().filter(|((link, _), _)| *link == read.link);
        let last: LogPosition = link_cursors.map(|(_, other)| other.progress.unread.start).min()?;
        let LogRange { start, end } = cursor.progress.unread;
        let latest_at = cursor.read_at + MAX_READ_DELAY;
        // A stream that is nearer to the log's end continues, because writes may wait for its copy.
        if (MAX_LEAD_BYTES..end - start).contains(&(start - last)) {
            return Some(latest_at);
        }
        cursor.is_paced().then(|| latest_at.min(self.pacer.get_next_read_time()))
    }
}

#[cfg(test)]
mod tests {
    use recallstore_model::Origin;
    use recallstore_replication::{Channel, Stream};

    use super::BacklogKind::{Outage, Partition, Refill};
    use super::*;

    const LOG_END_MIB: u64 = 1000;

    /// Describes a read of 500 entries that has reached `position_mib`.
    fn build_progress(position_mib: u64, durable: u64) -> StreamProgress {
        let [start, end] = [position_mib, LOG_END_MIB].map(|mib| LogPosition(mib << 20));
        let (unread, durable) = (LogRange { start, end }, Sequence(durable));
        StreamProgress { unread, durable, unread_count: 0, entry_count: 500, byte_count: 1 << 20 }
    }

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
            let progress = build_progress(position_mib, 0);
            queue.finish_read(&read, Some(progress), Refill, Duration::ZERO, Duration::ZERO);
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
        queue.finish_read(&last, None, Refill, Duration::ZERO, Duration::ZERO);
        assert_eq!(take_stream_numbers(&mut queue, Duration::ZERO), [0]);
    }

    #[test]
    fn another_link_or_a_stream_near_the_end_of_the_log_is_not_delayed() {
        let mut queue = build_queue(&[(2, 100), (1, LOG_END_MIB - 100), (1, 10)]);
        assert_eq!(take_stream_numbers(&mut queue, Duration::ZERO), [0, 1, 2]);
    }

    /// Counts the reads of one stream in 10 s, of which each takes 1 ms.
    fn count_reads(position_mib: u64, is_congested: bool, new_entries_per_ms: u64) -> usize {
        let mut queue = build_queue(&[(1, position_mib)]);
        let try_read = |time_ms: u64| {
            let now = Duration::from_millis(time_ms);
            let ShipJob::Stream(read) = queue.take_job(|_| false, now)? else { return None };
            let progress = build_progress(position_mib, time_ms * new_entries_per_ms);
            queue.finish_read(&read, Some(progress), Refill, now * u32::from(is_congested), now);
            queue.push_read(read);
            Some(())
        };
        (0..10_000).filter_map(try_read).count()
    }

    #[test]
    fn only_a_backlog_on_a_congested_source_is_paced() {
        assert_eq!(count_reads(10, false, 0), 10_000);
        assert_eq!(count_reads(LOG_END_MIB - 10, true, 0), 10_000);
        // The stream still reads once in each `MAX_READ_DELAY`.
        assert!((100..350).contains(&count_reads(10, true, 0)));
    }

    /// Pacing once let searches alone stretch a heal far beyond the 60 s of R3.
    #[test]
    fn a_paced_backlog_ends_by_its_deadline() {
        for (kind, expected_seconds) in [(Outage, 9..11), (Partition, 38..41), (Refill, 1100..1201)]
        {
            let (mut queue, mut unread_count) = (build_queue(&[(1, 10)]), 15_000_000);
            queue.cursors.clear();
            let mut now = Duration::ZERO;
            while unread_count > 0 {
                now += Duration::from_micros(250);
                let Some(ShipJob::Stream(read)) = queue.take_job(|_| false, now) else { continue };
                unread_count -= 500;
                let progress = StreamProgress { unread_count, ..build_progress(10, 0) };
                queue.finish_read(&read, Some(progress), kind, now, now);
                queue.push_read(read);
            }
            assert!(expected_seconds.contains(&now.as_secs()), "{now:?}");
        }
    }

    #[test]
    fn a_paced_backlog_is_sent_twice_as_fast_as_its_origin_grows() {
        let expected_count = 2 * 10_000 * 50 / 500;
        assert!(count_reads(10, true, 50).abs_diff(expected_count) < expected_count / 8);
    }
}
