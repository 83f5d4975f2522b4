//! Measures the phases and the CPU time of one request.

use std::time::{Duration, Instant, SystemTime};

use recallstore_api::SlowRequest;
use recallstore_model::DateTime;
use recallstore_model::limits::MAX_ASSISTANT_BYTES;
use rustix::time::{ClockId, clock_gettime};
use smallvec::SmallVec;

use super::ActivityLog;
use crate::metrics::{Operation, Outcome};

const MIN_SLOW_DURATION: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The request runs, or is ready to run on its event loop.
    Processing,
    Upload,
    MemoryWait,
    ThreadWait,
    DiskRead,
    TokenWait,
    /// A write with an ETag waits for the members' answers.
    LockWait,
    /// The write is queued, synced or copied to a second replica.
    Commit,
    Forwarding,
}

/// In the order of `Phase`.
const PHASE_NAMES: [&str; 9] = [
    "processing",
    "upload",
    "memory_wait",
    "thread_wait",
    "disk_read",
    "token_wait",
    "lock_wait",
    "commit",
    "forwarding",
];

/// Records its request when it is dropped, so a request whose client has left is recorded too. A
/// request that names no assistant or prefix is not recorded.
pub(crate) struct RequestProfile {
    log: &'static ActivityLog,
    assistant: Option<SmallVec<[u8; 48]>>,
    request_id: SmallVec<[u8; 16]>,
    operation: Operation,
    outcome: Outcome,
    /// The number of requests that this one stands for.
    weight: u32,
    has_run_job: bool,
    cpu_time: Duration,
    phase: Phase,
    started_at: Instant,
    /// The time in each phase, without the current stay in `phase`.
    phase_nanoseconds: [u64; PHASE_NAMES.len()],
}

impl RequestProfile {
    pub fn start(log: &'static ActivityLog) -> Self {
        let started_at = Instant::now();
        Self {
            log,
            assistant: None,
            request_id: SmallVec::new(),
            operation: Operation::Other,
            outcome: Outcome::Cancelled,
            weight: log.draw_sample_weight(started_at),
            has_run_job: false,
            cpu_time: Duration::ZERO,
            phase: Phase::Processing,
            started_at,
            phase_nanoseconds: Default::default(),
        }
    }

    pub fn set_request(&mut self, request_id: &[u8], operation: Operation) {
        (self.request_id, self.operation) = (SmallVec::from_slice(request_id), operation);
    }

    /// Ignores a name that is too long to be valid.
    pub fn set_assistant(&mut self, name: &str) {
        if name.len() <= MAX_ASSISTANT_BYTES {
            self.assistant = Some(SmallVec::from_slice(name.as_bytes()));
        }
    }

    /// Returns the previous phase. It reads the clock only if `phase` is another one.
    pub fn enter_phase(&mut self, phase: Phase) -> Phase {
        if phase != self.phase {
            self.end_phase(Instant::now());
        }
        std::mem::replace(&mut self.phase, phase)
    }

    pub fn create_meter(&self) -> CpuMeter {
        CpuMeter { weight: self.weight, total: Duration::ZERO }
    }

    pub fn finish(&mut self, operation: Operation, outcome: Outcome, meter: CpuMeter) {
        (self.operation, self.outcome, self.cpu_time) = (operation, outcome, meter.total);
    }

    /// Returns a `job` for another thread that records its own CPU time, since it continues if the
    /// client leaves. Such jobs are few and long, so none is left out by sampling.
    pub fn meter_job<T, F: FnOnce() -> T>(&mut self, job: F) -> impl FnOnce() -> T + use<T, F> {
        self.has_run_job = true;
        let (log, assistant) = (self.log, self.assistant.clone());
        move || {
            let mut meter = CpuMeter { weight: 1, total: Duration::ZERO };
            let result = meter.measure(job);
            if let Some(name) = assistant {
                log.record_usage(&String::from_utf8_lossy(&name), 0, meter.total, Instant::now());
            }
            result
        }
    }

    /// Returns the request's duration until `now`.
    fn end_phase(&mut self, now: Instant) -> Duration {
        let duration = now - self.started_at;
        let recorded_nanoseconds: u64 = self.phase_nanoseconds.iter().sum();
        self.phase_nanoseconds[self.phase as usize] +=
            duration.as_nanos() as u64 - recorded_nanoseconds;
        duration
    }

    #[cold]
    fn describe_request(&self, assistant: &str, duration: Duration) -> SlowRequest {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let phases = PHASE_NAMES.into_iter().zip(self.phase_nanoseconds);
        SlowRequest {
            request_id: String::from_utf8_lossy(&self.request_id).into_owned(),
            replica: self.log.replica,
            assistant: assistant.to_owned(),
            operation: self.operation.as_str().to_owned(),
            outcome: self.outcome.as_str().to_owned(),
            finished_at: DateTime(since_epoch.as_micros() as i64),
            duration_seconds: duration.as_secs_f64(),
            phases: (phases.filter(|(_, nanoseconds)| *nanoseconds > 0))
                .map(|(name, nanoseconds)| (name.to_owned(), nanoseconds as f64 / 1e9))
                .collect(),
        }
    }
}

impl Drop for RequestProfile {
    fn drop(&mut self) {
        let Some(assistant) = self.assistant.take() else { return };
        let (assistant, now) = (str::from_utf8(&assistant).expect("it was a str"), Instant::now());
        let duration = self.end_phase(now);
        if self.weight > 0 || self.has_run_job {
            let request_count = match self.phase_nanoseconds[Phase::Forwarding as usize] {
                // The replica that answers a forwarded request counts it.
                1.. => 0,
                0 if self.has_run_job => 1,
                0 => self.weight,
            };
            self.log.record_usage(assistant, request_count.into(), self.cpu_time, now);
        }
        if duration >= MIN_SLOW_DURATION {
            self.log
                .record_slow_request(duration, now, || self.describe_request(assistant, duration));
        }
    }
}

/// Sums the CPU time of calls, multiplied by the inverse of the probability that it is measured.
pub(crate) struct CpuMeter {
    weight: u32,
    total: Duration,
}

impl CpuMeter {
    pub fn measure<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let start = (self.weight > 0).then(|| clock_gettime(ClockId::ThreadCPUTime));
        let result = call();
        if let Some(start) = start {
            let elapsed = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start);
            self.total += self.weight * elapsed.unwrap_or_default();
        }
        result
    }
}
