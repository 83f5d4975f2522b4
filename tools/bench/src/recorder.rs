//! Sends operations through a driver and records them for the verifier.

use std::cmp::Reverse;

use parking_lot::Mutex;

use crate::driver::{Answer, Driver, OperationError, Route, Write};
use crate::history::{EventNumber, History, SearchRecord, WriteOutcome, WriteRecord};
use crate::verifier::{Verification, verify_histories};
use crate::workload::{
    ContentIndex, Operation, OperationKind, Query, RequestSource, SESSIONS_PER_ASSISTANT, Workload,
};

/// How far `AddOrDelete` lets a session's memory count move from the loaded one.
const MAX_COUNT_DRIFT: usize = 4;

/// Each memory is written by one session, one write at a time. The store must then apply its
/// versions in the order of sending, so the verifier needs no model of conflict resolution.
struct SessionState<Session> {
    session: Session,
    /// The session's live memories that have no write in flight, roughly oldest first.
    writable_memories: Vec<ContentIndex>,
    last_written_content: Option<ContentIndex>,
    loaded_count: usize,
    /// The memories that are live if all writes that were not refused take effect.
    live_count: usize,
}

impl<Session> SessionState<Session> {
    /// The drift is the same in both directions, so that small sessions do not grow on average.
    fn should_delete(&self, prefers_add: bool) -> bool {
        let drift = self.loaded_count.min(MAX_COUNT_DRIFT);
        if prefers_add {
            self.live_count >= self.loaded_count + drift
        } else {
            self.live_count > self.loaded_count - drift
        }
    }

    /// Half of all updates and deletes concern the most recently written memory.
    fn take_memory(&mut self, selector: u32) -> Option<ContentIndex> {
        if selector.is_multiple_of(2) {
            return self.writable_memories.pop();
        }
        let index = (selector as usize / 2).checked_rem(self.writable_memories.len())?;
        Some(self.writable_memories.swap_remove(index))
    }
}

struct AssistantState<Session> {
    sessions: [SessionState<Session>; SESSIONS_PER_ASSISTANT],
    content_count: ContentIndex,
    history: History,
}

/// What is recorded for the verifier. The memory of all other assistants follows their live count.
#[derive(Clone, Copy)]
pub struct Sampling {
    /// One in this many assistants has a history.
    pub assistant_interval: usize,
    /// One in this many answers of those assistants is recorded.
    pub answer_interval: u64,
    /// A history ends before it would get more writes than this.
    pub max_write_count: usize,
}

pub struct Recorder<D: Driver> {
    pub workload: Workload,
    assistants: Vec<Mutex<AssistantState<D::Session>>>,
    sampling: Sampling,
    unexpected_errors: Mutex<Verification>,
}

impl<D: Driver> Recorder<D> {
    pub fn new(workload: Workload, sampling: Sampling) -> Self {
        let create_assistant = |(assistant_index, &size): (usize, &u32)| {
            let is_sampled = assistant_index.is_multiple_of(sampling.assistant_interval)
                || assistant_index == workload.get_hot_assistant_index();
            let sessions = std::array::from_fn(|index| {
                let memories = (index as u32..size).step_by(SESSIONS_PER_ASSISTANT);
                SessionState {
                    session: D::Session::default(),
                    loaded_count: memories.len(),
                    live_count: memories.len(),
                    writable_memories: memories.collect(),
                    last_written_content: None,
                }
            });
            Mutex::new(AssistantState {
                sessions,
                content_count: size,
                history: if is_sampled { History::default() } else { History::new_closed(size) },
            })
        };
        let assistants =
            workload.assistant_sizes.iter().enumerate().map(create_assistant).collect();
        Self { workload, assistants, sampling, unexpected_errors: Mutex::default() }
    }

    pub fn build_route(&self, assistant_index: usize, session_index: usize) -> Route<D::Session> {
        let request_seed = fastrand::u64(..);
        self.build_route_for(RequestSource { assistant_index, session_index, request_seed })
    }

    fn build_route_for(&self, source: RequestSource) -> Route<D::Session> {
        let RequestSource { assistant_index, session_index, .. } = source;
        Route {
            assistant: self.workload.format_assistant_name(assistant_index),
            loaded_count: self.workload.assistant_sizes[assistant_index],
            placement: self.workload.select_replica(source),
            caller: assistant_index + session_index,
            session: self.assistants[assistant_index].lock().sessions[session_index]
                .session
                .clone(),
        }
    }

    pub async fn run_operation(
        &self,
        driver: &D,
        operation: Operation,
    ) -> Result<(), OperationError> {
        let result = match operation.kind {
            OperationKind::Search { query, targets_last_write } => {
                self.run_search(driver, operation, query, targets_last_write).await
            }
            _ => self.run_write(driver, operation).await,
        };
        if let Err(OperationError::Unexpected(message)) = &result {
            self.unexpected_errors
                .lock()
                .record_unexpected_error(format!("{operation:?}: {message}"));
        }
        result
    }

    async fn run_search(
        &self,
        driver: &D,
        Operation { assistant_index, session_index, .. }: Operation,
        mut query: Query,
        targets_last_write: bool,
    ) -> Result<(), OperationError> {
        let (is_recorded, started_at) = {
            let mut state = self.assistants[assistant_index].lock();
            let last_content = state.sessions[session_index].last_written_content;
            query.similar_content = last_content.filter(|_| targets_last_write);
            let is_sampled = query.vector_seed.is_multiple_of(self.sampling.answer_interval);
            (is_sampled && state.history.is_open(), state.history.draw_event_number())
        };
        let request_seed = query.vector_seed;
        let source = RequestSource { assistant_index, session_index, request_seed };
        let route = self.build_route_for(source);
        let vector = self.workload.generate_query_vector(assistant_index, &query);
        if !is_recorded {
            return driver.search_without_answer(&route, &query, vector).await;
        }
        let answer = driver.search_memories(&route, &query, vector).await?;
        self.record_search(source, query, started_at, answer);
        Ok(())
    }

    /// Records the answer of the replica at `placement` to a search without a token, so that it
    /// shows that replica's own state.
    pub async fn probe_replica(
        &self,
        driver: &D,
        assistant_index: usize,
        placement: usize,
    ) -> Result<(), OperationError> {
        let request_seed = assistant_index as u64;
        let query = Query { k: 80, filter: None, vector_seed: request_seed, similar_content: None };
        let source = RequestSource { assistant_index, session_index: 0, request_seed };
        let route =
            Route { placement, session: Default::default(), ..self.build_route_for(source) };
        let started_at = self.assistants[assistant_index].lock().history.draw_event_number();
        let vector = self.workload.generate_query_vector(assistant_index, &query);
        let answer = driver.search_memories(&route, &query, vector).await?;
        self.record_search(source, query, started_at, answer);
        Ok(())
    }

    fn record_search(
        &self,
        RequestSource { assistant_index, session_index, .. }: RequestSource,
        query: Query,
        started_at: EventNumber,
        answer: Answer,
    ) {
        let history = &mut self.assistants[assistant_index].lock().history;
        if history.is_open() {
            let finished_at = history.draw_event_number();
            let record = SearchRecord { session_index, query, started_at, finished_at, answer };
            history.searches.push(record);
        }
    }

    /// Returns the assistants whose answers can still be verified, most recorded writes first.
    pub fn list_verifiable_assistants(&self) -> Vec<usize> {
        let is_open = |index: &usize| self.assistants[*index].lock().history.is_open();
        let mut indexes = Vec::from_iter((0..self.assistants.len()).filter(is_open));
        indexes.sort_by_cached_key(|index| {
            Reverse(self.assistants[*index].lock().history.writes.len())
        });
        indexes
    }

    async fn run_write(&self, driver: &D, operation: Operation) -> Result<(), OperationError> {
        let Operation { assistant_index, session_index, .. } = operation;
        let (mut record, is_recorded, write) = self.prepare_write(operation);
        let is_add = matches!(write, Write::Add { .. });
        let route = self.build_route(assistant_index, session_index);
        let result = driver.write_memory(&route, write).await;

        let AssistantState { sessions, history, .. } =
            &mut *self.assistants[assistant_index].lock();
        let session = &mut sessions[session_index];
        match result {
            Ok(acknowledgement) => {
                let (finished_at, position) =
                    (history.draw_event_number(), acknowledgement.position);
                record.outcome = WriteOutcome::Acknowledged { finished_at, position };
                history.writes.extend(is_recorded.then_some(record));
                if is_add {
                    history.added_ids.insert(record.memory, acknowledgement.id);
                } else if record.content.is_none() {
                    history.release_id(record.memory);
                }
                session.writable_memories.extend(record.content.map(|_| record.memory));
                // After a delete, a search close to the deleted memory would reveal a ghost.
                session.last_written_content = record.content.or(Some(record.memory));
                Ok(())
            }
            Err(error @ OperationError::Refused(_)) => {
                session.writable_memories.extend((!is_add).then_some(record.memory));
                session.live_count += usize::from(record.content.is_none());
                session.live_count -= usize::from(is_add);
                Err(error)
            }
            // The memory is never written again, since its state is unknown.
            Err(error) => {
                history.writes.extend(is_recorded.then_some(record));
                Err(error)
            }
        }
    }

    /// An update or delete becomes an add if the session has no writable memory. The flag says
    /// whether the record belongs in the history.
    fn prepare_write(&self, operation: Operation) -> (WriteRecord, bool, Write) {
        let Operation { assistant_index, session_index, kind } = operation;
        let mut state = self.assistants[assistant_index].lock();
        let session = &mut state.sessions[session_index];
        let target = match kind {
            OperationKind::Update { selector } | OperationKind::Delete { selector } => {
                session.take_memory(selector)
            }
            OperationKind::AddOrDelete { selector, prefers_add }
                if session.should_delete(prefers_add) =>
            {
                session.take_memory(selector)
            }
            _ => None,
        };
        let is_delete = target.is_some() && !matches!(kind, OperationKind::Update { .. });
        session.live_count += usize::from(target.is_none());
        session.live_count -= usize::from(is_delete);
        let content_index = state.content_count;
        state.content_count += u32::from(!is_delete);
        let is_recorded =
            state.history.try_start_write(self.sampling.max_write_count, content_index);
        let record = WriteRecord {
            session_index,
            memory: target.unwrap_or(content_index),
            content: (!is_delete).then_some(content_index),
            started_at: state.history.draw_event_number(),
            outcome: WriteOutcome::Unknown,
        };
        let id = state.history.find_id(&self.workload, assistant_index, record.memory);
        drop(state);

        let generate_content = || self.workload.generate_content(assistant_index, content_index);
        let write = match id {
            Some(id) if is_delete => Write::Delete { id },
            Some(id) => Write::Update { id, content: generate_content() },
            None => Write::Add { content: generate_content() },
        };
        (record, is_recorded, write)
    }

    /// Omits the memories whose latest write is in flight or has an unknown outcome.
    pub fn count_live_memories(&self) -> usize {
        let count_memories = |state: &Mutex<AssistantState<_>>| -> usize {
            state.lock().sessions.iter().map(|session| session.writable_memories.len()).sum()
        };
        self.assistants.iter().map(count_memories).sum()
    }

    /// Counts the adds and updates that were not refused.
    pub fn count_stored_contents(&self) -> usize {
        let count_contents = |state: &Mutex<AssistantState<_>>| {
            state.lock().history.writes.iter().filter(|write| write.content.is_some()).count()
        };
        self.assistants.iter().map(count_contents).sum()
    }

    /// Verifies and discards the recorded searches. The store must have converged, with no
    /// operation in flight.
    pub fn verify_searches(&self) -> Verification {
        let mut states: Vec<_> = self.assistants.iter().map(Mutex::lock).collect();
        let histories: Vec<&History> = states.iter().map(|state| &state.history).collect();
        let mut verification =
            verify_histories(&self.workload, &histories, D::SCORE_TOLERANCE, D::IS_EXACT);
        verification.merge_from(std::mem::take(&mut self.unexpected_errors.lock()));
        for state in &mut states {
            state.history.searches = Vec::new();
            state.history.converged_at = state.history.draw_event_number();
        }
        verification
    }
}
