//! Checks recorded answers against a brute-force search. It shares no code with any store.

mod model;
#[cfg(test)]
mod tests;
mod visibility;

use std::num::NonZero;

use parking_lot::Mutex;
use serde::Serialize;

use self::model::AssistantModel;
use self::model::accuracy::Accuracy;
use crate::history::History;
use crate::workload::Workload;

const MAX_EXAMPLES: usize = 10;
/// Divides a hot assistant among threads. Building a model costs about as much as 50 searches.
const SEARCHES_PER_TASK: usize = 2000;

#[derive(Debug, Default, Serialize)]
pub struct Verification {
    pub verified_count: u64,
    pub wrong_count: u64,
    /// The part of `wrong_count` that got an error which no failure of a replica explains.
    pub unexpected_error_count: u64,
    pub wrong_examples: Vec<String>,
    /// All zero for an exact store.
    pub accuracy: Accuracy,
}

impl Verification {
    pub fn record_wrong_answer(&mut self, description: String) {
        let wrong_examples = vec![description];
        self.merge_from(Self { wrong_count: 1, wrong_examples, ..Self::default() });
    }

    pub fn record_unexpected_error(&mut self, description: String) {
        self.unexpected_error_count += 1;
        self.record_wrong_answer(description);
    }

    pub fn merge_from(&mut self, other: Self) {
        self.verified_count += other.verified_count;
        self.wrong_count += other.wrong_count;
        self.unexpected_error_count += other.unexpected_error_count;
        self.accuracy += other.accuracy;
        self.wrong_examples.extend(other.wrong_examples);
        self.wrong_examples.truncate(MAX_EXAMPLES);
    }
}

/// Verifies on all cores. `histories` is indexed by assistant.
pub fn verify_histories(
    workload: &Workload,
    histories: &[&History],
    score_tolerance: f64,
    is_exact: bool,
) -> Verification {
    let tasks = Mutex::new(histories.iter().enumerate().flat_map(|(index, history)| {
        history.searches.chunks(SEARCHES_PER_TASK).map(move |searches| (index, searches))
    }));
    let take_task = || tasks.lock().next();
    let verification = Mutex::new(Verification::default());
    let run_tasks = || {
        while let Some((index, searches)) = take_task() {
            let model = AssistantModel::new(workload, index, histories[index], score_tolerance);
            let mut accuracy = Accuracy::default();
            for search in searches {
                let result = if is_exact {
                    model.verify_search(search)
                } else {
                    model.measure_accuracy(search).map(|part| accuracy += part)
                };
                if let Err(violation) = result {
                    let assistant = workload.format_assistant_name(index);
                    let description = format!("{assistant}: {violation:?} in {:?}", search.query);
                    verification.lock().record_wrong_answer(description);
                }
            }
            verification.lock().accuracy += accuracy;
            verification.lock().verified_count += searches.len() as u64;
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, NonZero::get) {
            scope.spawn(run_tasks);
        }
    });
    verification.into_inner()
}
