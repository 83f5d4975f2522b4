//! The `Host` of one simulated process. It records outputs for the event loop to execute.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::{StoreError, Timestamp, VersionVector};
use recallstore_replica::{Channel, Host, Link, Message, Worker, WriteResponse};

use crate::AttemptIndex;
use crate::disk::ProcessDisk;

const START_WALL_TIME: Duration = Duration::from_secs(1_800_000_000);

pub fn compute_wall_time(now: Duration, offset_nanoseconds: i64) -> Timestamp {
    Timestamp(((START_WALL_TIME + now).as_nanos() as i64 + offset_nanoseconds) as u64)
}

pub enum Output {
    Send(Link, Channel, Message),
    CloseLink(Link),
    ScheduleTick(Duration),
    WakeWorker(Worker),
    WatermarkChanged,
    WriteResult(AttemptIndex, Box<Result<WriteResponse, StoreError>>),
}

pub struct SimulatedHost {
    pub disk: ProcessDisk,
    started_at: Duration,
    monotonic_nanoseconds: AtomicU64,
    wall_nanoseconds: AtomicU64,
    /// The monotonic time since which all requests count as late.
    pub congested_since: OnceLock<Duration>,
    outputs: Mutex<Vec<Output>>,
}

impl SimulatedHost {
    pub fn new(disk: ProcessDisk, started_at: Duration) -> Self {
        let (monotonic_nanoseconds, wall_nanoseconds, congested_since, outputs) =
            Default::default();
        Self { disk, started_at, monotonic_nanoseconds, wall_nanoseconds, congested_since, outputs }
    }

    pub fn set_clocks(&self, now: Duration, offset_nanoseconds: i64) {
        let monotonic = (now - self.started_at).as_nanos() as u64;
        let wall = compute_wall_time(now, offset_nanoseconds);
        self.monotonic_nanoseconds.store(monotonic, Ordering::Relaxed);
        self.wall_nanoseconds.store(wall.0, Ordering::Relaxed);
    }

    pub fn push_output(&self, output: Output) {
        if !self.disk.has_crashed() {
            self.outputs.lock().push(output);
        }
    }

    pub fn take_outputs(&self) -> Vec<Output> {
        std::mem::take(&mut self.outputs.lock())
    }
}

impl Host for SimulatedHost {
    fn get_monotonic_time(&self) -> Duration {
        Duration::from_nanos(self.monotonic_nanoseconds.load(Ordering::Relaxed))
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp(self.wall_nanoseconds.load(Ordering::Relaxed))
    }

    fn send_message(&self, link: Link, channel: Channel, message: Message) {
        self.push_output(Output::Send(link, channel, message));
    }

    fn get_congested_duration(&self) -> Duration {
        self.congested_since
            .get()
            .map_or(Duration::ZERO, |since| self.get_monotonic_time() - *since)
    }

    fn close_link(&self, link: Link) {
        self.push_output(Output::CloseLink(link));
    }

    fn schedule_tick(&self, time: Duration) {
        self.push_output(Output::ScheduleTick(self.started_at + time));
    }

    fn wake_worker(&self, worker: Worker) {
        self.push_output(Output::WakeWorker(worker));
    }

    /// Uses the order that does not occur without concurrency.
    fn run_concurrently(&self, first: &mut dyn FnMut(), second: &mut (dyn FnMut() + Send)) {
        second();
        first();
    }

    fn notify_watermark(&self, _: &VersionVector) {
        self.push_output(Output::WatermarkChanged);
    }
}
