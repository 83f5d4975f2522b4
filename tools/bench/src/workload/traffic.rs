//! Which operation arrives when, and for which assistant.

use std::time::Duration;

use fastrand::Rng;

use super::{Filter, Query, RequestSource, Stream, Workload};

/// An assistant's first session sends 80% of its operations. The others usually prefer other
/// replicas, so a hot assistant is written and searched on several at once.
pub const SESSIONS_PER_ASSISTANT: usize = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Traffic shape")]
pub struct TrafficShape {
    /// Share of writes; the default gives 2.4 searches per write
    #[arg(long, default_value_t = 0.2941, value_parser = crate::fraction::parse_fraction)]
    pub write_share: f64,
    /// Exponent of the Zipfian distribution of operations over assistants
    #[arg(long, default_value_t = 0.9, value_parser = crate::fraction::parse_fraction)]
    pub zipf_exponent: f64,
    /// Share of operations for a uniformly chosen, and so usually idle, assistant
    #[arg(long, default_value_t = 0.25, value_parser = crate::fraction::parse_fraction)]
    pub idle_share: f64,
    /// Seconds after which each popularity rank moves to another assistant
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    pub hot_seconds: u32,
    /// Delete as many memories as are added, instead of one for every seven
    #[arg(long)]
    pub constant_live_count: bool,
    /// The share of operations for one assistant that stays hot. The others share the rest.
    #[arg(skip)]
    pub hot_share: f64,
}

#[derive(Clone, Copy, Debug)]
pub enum OperationKind {
    /// With `targets_last_write`, the vector is close to the session's last acknowledged write.
    Search {
        query: Query,
        targets_last_write: bool,
    },
    Add,
    /// `selector` chooses among the session's memories.
    Update {
        selector: u32,
    },
    Delete {
        selector: u32,
    },
    /// An add or a delete, whichever keeps the session's memory count near the loaded one.
    AddOrDelete {
        selector: u32,
        prefers_add: bool,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub assistant_index: usize,
    pub session_index: usize,
    pub kind: OperationKind,
}

impl Operation {
    /// Returns `None` for a write.
    pub fn to_search_source(self) -> Option<RequestSource> {
        let Self { assistant_index, session_index, kind } = self;
        let OperationKind::Search { query, .. } = kind else { return None };
        Some(RequestSource { assistant_index, session_index, request_seed: query.vector_seed })
    }
}

/// A Poisson process of operations.
pub struct Traffic<'a> {
    workload: &'a Workload,
    shape: TrafficShape,
    rng: Rng,
    time: Duration,
}

impl<'a> Traffic<'a> {
    /// Streams with different `stream_index` are independent, but agree on who is popular when.
    pub fn new(
        workload: &'a Workload,
        shape: TrafficShape,
        stream_index: usize,
        start_time: Duration,
    ) -> Self {
        let rng = workload.create_rng(Stream::Traffic, stream_index, start_time.as_secs());
        Self { workload, shape, rng, time: start_time }
    }

    /// Returns the next operation and its arrival time.
    pub fn generate_arrival(&mut self, operations_per_second: f64) -> (Duration, Operation) {
        let gap_seconds = (1.0 - self.rng.f64()).ln().abs() / operations_per_second;
        self.time += Duration::from_secs_f64(gap_seconds);
        let assistant_index = self.choose_assistant();
        let session_index =
            if self.rng.u8(..100) < 80 { 0 } else { self.rng.usize(1..SESSIONS_PER_ASSISTANT) };
        let kind = if self.rng.f64() < 1.0 - self.shape.write_share {
            self.generate_search(self.workload.assistant_sizes[assistant_index])
        } else {
            self.generate_write()
        };
        (self.time, Operation { assistant_index, session_index, kind })
    }

    fn choose_assistant(&mut self) -> usize {
        let assistant_count = self.workload.assistant_sizes.len();
        if self.shape.hot_share > 0.0 && self.rng.f64() < self.shape.hot_share {
            return self.workload.get_hot_assistant_index();
        }
        if self.rng.f64() < self.shape.idle_share {
            return self.rng.usize(..assistant_count);
        }
        // Inverts the integral of x^-exponent from 0.5 to `assistant_count` + 0.5.
        let power = 1.0 - self.shape.zipf_exponent;
        let (low, high) = (0.5f64.powf(power), (assistant_count as f64 + 0.5).powf(power));
        let rank = (low + self.rng.f64() * (high - low)).powf(power.recip()).round() as usize;
        // Each rank moves at its own phase, so the hot set changes gradually.
        let phase = self.workload.create_rng(Stream::Popularity, rank, u64::MAX).f64();
        let period = self.time.as_secs_f64() / f64::from(self.shape.hot_seconds) + phase;
        self.workload.create_rng(Stream::Popularity, rank, period as u64).usize(..assistant_count)
    }

    fn generate_search(&mut self, assistant_size: u32) -> OperationKind {
        let k = match self.rng.u8(..100) {
            0..94 => 10,
            94..99 => 80,
            _ => 500,
        };
        let filter = self.rng.bool().then(|| Filter::generate(&mut self.rng, assistant_size));
        let query = Query { k, filter, vector_seed: self.rng.u64(..), similar_content: None };
        OperationKind::Search { query, targets_last_write: self.rng.u8(..100) < 10 }
    }

    fn generate_write(&mut self) -> OperationKind {
        match self.rng.u8(..100) {
            70..90 => OperationKind::Update { selector: self.rng.u32(..) },
            _ if self.shape.constant_live_count => OperationKind::AddOrDelete {
                selector: self.rng.u32(..),
                prefers_add: self.rng.bool(),
            },
            0..70 => OperationKind::Add,
            _ => OperationKind::Delete { selector: self.rng.u32(..) },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Vectors;

    #[test]
    fn traffic_has_the_requested_rate_and_mix_and_a_hot_assistant_that_moves() {
        let workload = Workload::new(1, vec![100; 1500], Vectors::generate_synthetic(1, 8, 0.2));
        let shape = TrafficShape {
            write_share: 1.0 / 3.4,
            zipf_exponent: 0.9,
            idle_share: 0.25,
            hot_seconds: 5,
            constant_live_count: false,
            hot_share: 0.0,
        };
        let find_hottest = |start_seconds| {
            let start = Duration::from_secs(start_seconds);
            let mut traffic = Traffic::new(&workload, shape, 0, start);
            let (mut counts, mut search_count) = (vec![0; 1500], 0);
            for _ in 0..34_000 {
                let (_, operation) = traffic.generate_arrival(34_000.0);
                counts[operation.assistant_index] += 1;
                search_count += i32::from(matches!(operation.kind, OperationKind::Search { .. }));
            }
            assert!((970..1030).contains(&(traffic.time - start).as_millis()));
            assert!((23_600..24_400).contains(&search_count), "{search_count}");
            let hottest = (0..1500).max_by_key(|index| counts[*index]).unwrap();
            assert!(counts[hottest] > 1000, "{}", counts[hottest]);
            hottest
        };
        assert_ne!(find_hottest(0), find_hottest(10));
    }
}
