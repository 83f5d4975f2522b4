//! Which assistants keep this replica busy, and why its slowest requests were slow.
//!
//! The memory is fixed, whatever the number of assistants. journal/activity-view.md has the design.

mod profile;
mod windows;

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use recallstore_api::{ActivityResponse, AssistantActivity, SlowRequest, retain_busiest};
use recallstore_model::ReplicaName;

pub(crate) use self::profile::{CpuMeter, Phase, RequestProfile};
use self::windows::{WINDOW_DURATION, Windows};

/// The assistants are hashed to this many tables, each with its own lock.
const TABLE_COUNT: usize = 16;
const TABLE_CAPACITY: usize = 64;
/// All of the first requests of a window are measured, and then one in `SAMPLE_INTERVAL`.
const UNSAMPLED_REQUEST_COUNT: u64 = 2048;
const SAMPLE_INTERVAL: u32 = 16;

pub(crate) struct ActivityLog {
    replica: ReplicaName,
    started_at: Instant,
    hasher: RandomState,
    tables: [Mutex<Windows<AssistantTable>>; TABLE_COUNT],
    slow_requests: Mutex<Windows<Vec<SlowRequest>>>,
    /// The number of the latest window in the upper half, and its request count in the lower.
    load: AtomicU64,
}

impl ActivityLog {
    pub fn new(replica: ReplicaName) -> Self {
        Self {
            replica,
            started_at: Instant::now(),
            hasher: RandomState::new(),
            tables: Default::default(),
            slow_requests: Mutex::default(),
            load: AtomicU64::new(0),
        }
    }

    pub fn build_report(&self, now: Instant) -> ActivityResponse {
        let (window, mut report) = (self.get_window(now), ActivityResponse::default());
        for tables in &self.tables {
            let tables = tables.lock();
            report.assistants.extend(tables.list_recent(window).flat_map(|t| &t.entries).cloned());
        }
        report
            .slow_requests
            .extend(self.slow_requests.lock().list_recent(window).flatten().cloned());
        ActivityResponse::merge([report])
    }

    fn get_window(&self, now: Instant) -> u64 {
        now.saturating_duration_since(self.started_at).as_secs() / WINDOW_DURATION.as_secs()
    }

    /// Returns the number of requests that one which starts `now` stands for. A measurement takes
    /// system calls and a shared table, so a busy replica gives most requests the weight 0.
    fn draw_sample_weight(&self, now: Instant) -> u32 {
        let (window, load) = (self.get_window(now), self.load.load(Ordering::Relaxed));
        let request_count = if load >> 32 == window { load & u64::from(u32::MAX) } else { 0 };
        // Under load nothing is written, so that the threads keep sharing the cache line.
        if request_count < UNSAMPLED_REQUEST_COUNT {
            self.load.store(window << 32 | (request_count + 1), Ordering::Relaxed);
            return 1;
        }
        if fastrand::u32(..SAMPLE_INTERVAL) == 0 { SAMPLE_INTERVAL } else { 0 }
    }

    fn record_usage(&self, assistant: &str, request_count: u64, cpu_time: Duration, now: Instant) {
        let hash = self.hasher.hash_one(assistant);
        let mut tables = self.tables[hash as usize % TABLE_COUNT].lock();
        let table = tables.get_current(self.get_window(now));
        let entry = table.find_or_insert(hash, assistant, &self.hasher);
        entry.request_count += request_count;
        entry.cpu_seconds += cpu_time.as_secs_f64();
    }

    /// Calls `describe_request` only if the request is among the slowest of its window.
    fn record_slow_request(
        &self,
        duration: Duration,
        now: Instant,
        describe_request: impl FnOnce() -> SlowRequest,
    ) {
        let mut windows = self.slow_requests.lock();
        let requests = windows.get_current(self.get_window(now));
        let index =
            requests.partition_point(|each| each.duration_seconds >= duration.as_secs_f64());
        if index < ActivityResponse::MAX_SLOW_REQUEST_COUNT {
            requests.truncate(ActivityResponse::MAX_SLOW_REQUEST_COUNT - 1);
            requests.insert(index, describe_request());
        }
    }
}

/// Holds the busiest assistants. The totals of one that was evicted and has returned are too low.
#[derive(Default)]
struct AssistantTable {
    /// For each entry, the hash of its name.
    hashes: Vec<u64>,
    entries: Vec<AssistantActivity>,
}

impl AssistantTable {
    fn find_or_insert(
        &mut self,
        hash: u64,
        assistant: &str,
        hasher: &RandomState,
    ) -> &mut AssistantActivity {
        if let Some(index) = self.hashes.iter().position(|each| *each == hash) {
            return &mut self.entries[index];
        }
        if self.entries.len() == TABLE_CAPACITY {
            retain_busiest(&mut self.entries, TABLE_CAPACITY / 4);
            self.hashes.clear();
            self.hashes.extend(self.entries.iter().map(|each| hasher.hash_one(&*each.assistant)));
        }
        self.hashes.push(hash);
        let assistant = assistant.to_owned();
        self.entries.push_mut(AssistantActivity { assistant, request_count: 0, cpu_seconds: 0.0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_log() -> ActivityLog {
        ActivityLog::new("r1-1".parse().unwrap())
    }

    #[test]
    fn frequent_and_expensive_assistants_are_found_among_many_in_fixed_memory() {
        let (log, now, cheap) = (create_log(), Instant::now(), Duration::from_micros(50));
        for index in 0..200_000 {
            log.record_usage(&format!("tenant-{index}"), 1, cheap, now);
            if index % 100 == 0 {
                log.record_usage("frequent", 1, Duration::ZERO, now);
            }
            if index % 50_000 == 49_999 {
                log.record_usage("expensive", 1, Duration::from_secs(1), now);
            }
        }
        let assistants = log.build_report(now).assistants;
        assert_eq!((&*assistants[0].assistant, assistants[0].cpu_seconds), ("expensive", 4.0));
        let frequent = assistants.iter().find(|each| each.assistant == "frequent").unwrap();
        assert!((1950..=2000).contains(&frequent.request_count), "{frequent:?}");
        assert!(assistants.len() <= 2 * ActivityResponse::MAX_RANKED_COUNT);
        for tables in &log.tables {
            assert!(tables.lock().list_recent(0).all(|each| each.entries.len() <= TABLE_CAPACITY));
        }
    }

    #[test]
    fn a_request_is_reported_for_at_least_a_minute_and_at_most_one_window_more() {
        let log = create_log();
        let at_second = |second| log.started_at + Duration::from_secs(second);
        let count_requests = |second| {
            let assistants = log.build_report(at_second(second)).assistants;
            assistants.first().map_or(0, |each| each.request_count)
        };
        log.record_usage("a", 1, Duration::ZERO, at_second(9));
        log.record_usage("a", 2, Duration::ZERO, at_second(10));
        assert_eq!([69, 70, 80].map(count_requests), [3, 2, 0]);
        log.record_usage("a", 4, Duration::ZERO, at_second(70));
        assert_eq!(count_requests(70), 6);
    }

    #[test]
    fn sampling_is_unbiased_and_ends_with_the_load() {
        fastrand::seed(1);
        let log = create_log();
        let weights = Vec::from_iter((0..100_000).map(|_| log.draw_sample_weight(log.started_at)));
        assert!(weights[..2048].iter().all(|weight| *weight == 1));
        assert!((95_000..105_000).contains(&weights.iter().sum::<u32>()));
        assert!(weights.iter().filter(|weight| **weight > 0).count() < 9000);
        assert_eq!(log.draw_sample_weight(log.started_at + WINDOW_DURATION), 1);
    }
}
