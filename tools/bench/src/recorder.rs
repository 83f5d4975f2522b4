//! Sends operations through a driver and records them for the verifier.

use parking_lot::Mutex;

use crate::driver::{Driver, OperationError, Route, Write};
use crate::history::{History, SearchRecord, WriteOutcome, WriteRecord};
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

pub struct Recorder<D: Driver> {
    pub workload: Workload,
    assistants: Vec<Mutex<AssistantState<D::Session>>>,
    /// One in this many answers is recorded.
    sampling_interval: u64,
    unexpected_errors: Mutex<Verification>,
}

impl<D: Driver> Recorder<D> {
    pub fn new(workload: Workload, sampling_interval: u64) -> Self {
        let create_assistant = |&size: &u32| {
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
                history: History::default(),
            })
        };
        let assistants = workload.assistant_sizes.iter().map(create_assistant).collect();
        Self { workload, assistants, sampling_interval, unexpected_errors: Mutex::default() }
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
            self.unexpected_errors.lock().record_wrong_answer(format!("{operation:?}: {message}"));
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
        let assistant = &self.assistants[assistant_index];
        let started_at = {
            let mut state = assistant.lock();
            let last_content = state.sessions[session_index].last_written_content;
            query.similar_content = last_content.filter(|_| targets_last_write);
            state.history.draw_event_number()
        };
        let request_seed = query.vector_seed;
        let route =
            self.build_route_for(RequestSource { assistant_index, session_index, request_seed });
        let vector = self.workload.generate_query_vector(assistant_index, &query);
        let answer = driver.search_memories(&route, &query, vector).await?;
        if query.vector_seed.is_multiple_of(self.sampling_interval) {
            let history = &mut assistant.lock().history;
            let finished_at = history.draw_event_number();
            let record = SearchRecord { session_index, query, started_at, finished_at, answer };
            history.searches.push(record);
        }
        Ok(())
    }

    async fn run_write(&self, driver: &D, operation: Operation) -> Result<(), OperationError> {
        let Operation { assistant_index, session_index, .. } = operation;
        let (mut record, write) = self.prepare_write(operation);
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
                history.writes.push(record);
                if is_add {
                    history.added_ids.insert(record.memory, acknowledgement.id);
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
                history.writes.push(record);
                Err(error)
            }
        }
    }

    /// An update or delete becomes an add if the session has no writable memory.
    fn prepare_write(&self, operation: Operation) -> (WriteRecord, Write) {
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
        (record, write)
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
