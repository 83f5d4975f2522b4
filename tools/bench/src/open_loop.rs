//! Starts operations at their scheduled times, whether or not earlier ones have finished.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::driver::{Counters, Driver, OperationError};
use crate::recorder::Recorder;
use crate::statistics::{FAILURE_LATENCY, Series};
use crate::timer::PreciseTimer;
use crate::workload::{Operation, OperationKind, Traffic, TrafficShape};

/// The latency limit of a search depends on the assistant's size. These sizes end the classes.
pub const SIZE_CLASS_LIMITS: [u32; 2] = [10_000, 100_000];

/// What each thread sends.
#[derive(Clone)]
pub struct Schedule {
    pub start: Instant,
    /// The workload's time at `start`, so that each rate has other hot assistants.
    pub workload_time: Duration,
    pub warmup: Duration,
    pub duration: Duration,
    /// The operations per second from each time after `start` on. The first time is zero.
    pub rates: Vec<(Duration, f64)>,
    pub max_in_flight: u32,
    pub shape: TrafficShape,
}

/// One thread's measurements after the warm-up.
#[derive(Default)]
pub struct Measurements {
    /// By the size class of the assistant as loaded.
    pub searches: [Series; SIZE_CLASS_LIMITS.len() + 1],
    pub writes: Series,
    /// From the scheduled arrival to the actual start. It is a part of each latency.
    pub start_delays: Series,
    /// The driver's counters at the start of each second, warm-up included.
    pub counters: Vec<Counters>,
}

impl Measurements {
    fn select_series(&mut self, operation: &Operation, assistant_sizes: &[u32]) -> &mut Series {
        if !matches!(operation.kind, OperationKind::Search { .. }) {
            return &mut self.writes;
        }
        let size = assistant_sizes[operation.assistant_index];
        &mut self.searches[SIZE_CLASS_LIMITS.partition_point(|limit| *limit < size)]
    }
}

/// Continues beyond the schedule's duration while `is_extended` is set.
pub async fn run_schedule<D: Driver>(
    recorder: Arc<Recorder<D>>,
    driver: Arc<D>,
    thread_index: usize,
    schedule: Schedule,
    is_extended: Arc<AtomicBool>,
) -> Result<Measurements> {
    let Schedule { start, workload_time, warmup, duration, shape, .. } = schedule;
    let mut traffic = Traffic::new(&recorder.workload, shape, thread_index, workload_time);
    let mut offset = Duration::ZERO;
    let timer = PreciseTimer::new()?;
    let permits = Arc::new(Semaphore::new(schedule.max_in_flight as usize));
    // Tasks clone this and not `recorder`, whose reference count all threads would contend for.
    let shared = Arc::new((Arc::clone(&recorder), driver, Mutex::new(Measurements::default())));
    let mut counters = Vec::new();
    loop {
        let step_index = schedule.rates.partition_point(|(time, _)| *time <= offset) - 1;
        let (arrival_time, operation) = traffic.generate_arrival(schedule.rates[step_index].1);
        offset = arrival_time - workload_time;
        if offset >= warmup + duration && !is_extended.load(Ordering::Relaxed) {
            break;
        }
        if operation
            .to_search_source()
            .is_some_and(|source| !recorder.workload.is_search_sent(source))
        {
            continue;
        }
        let arrival = start + offset;
        timer.sleep_until(arrival).await?;
        while counters.len() as u64 <= offset.as_secs() {
            counters.push(shared.1.read_counters());
        }
        // Waiting here bounds the number of sockets. Latency still counts from `arrival`.
        let permit = Arc::clone(&permits).acquire_owned().await?;
        let shared = Arc::clone(&shared);
        tokio::spawn(async move {
            let (recorder, driver, measurements) = &*shared;
            let start_delay = arrival.elapsed();
            let result = if start_delay < FAILURE_LATENCY {
                recorder.run_operation(driver, operation).await.map(|()| arrival.elapsed())
            } else {
                Err(OperationError::Refused("NotSent".to_owned()))
            };
            if let Some(second) = offset.checked_sub(warmup).map(|time| time.as_secs()) {
                let mut measurements = measurements.lock();
                measurements.start_delays.record_result(second, Ok(start_delay));
                let sizes = &recorder.workload.assistant_sizes;
                measurements.select_series(&operation, sizes).record_result(second, result);
            }
            drop(permit);
        });
    }
    timer.sleep_until(start + warmup + duration).await?;
    let _all_permits = permits.acquire_many(schedule.max_in_flight).await?;
    let (_, driver, measurements) = &*shared;
    counters.push(driver.read_counters());
    Ok(Measurements { counters, ..std::mem::take(&mut measurements.lock()) })
}
