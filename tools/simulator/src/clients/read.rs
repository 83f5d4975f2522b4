//! Sends reads, and passes their answers to the checkers.

use std::time::Duration;

use recallstore_model::{KEY_ASSISTANT, Sequence, StoreError};
use recallstore_replica::{ReadMode, Replica, RequestError, RequestResult};

use super::Query;
use crate::Simulation;
use crate::checkers::{self, Read};
use crate::random::Draw;

impl Simulation {
    pub(crate) fn send_query(&mut self, session: usize, node: usize, query: Query) {
        let delay = self.rng.draw_micros(50, 2000);
        self.schedule_on_process(node, delay, move |this| this.execute_query(session, node, query));
    }

    /// Reads a memory whose compacted entry has just arrived, maybe before what superseded it.
    pub(crate) fn probe_compacted_entry(&mut self, node: usize) {
        let id = self.get_process_mut(node).compacted_append.take();
        let entry = id.and_then(|id| self.model.find_entry(id));
        let entry = entry.filter(|entry| entry.assistant() != KEY_ASSISTANT);
        let Some((session, entry)) = self.clients.probe_session.zip(entry) else { return };
        let (assistant, id) = (entry.assistant().to_owned(), entry.id().to_owned());
        let query = match self.rng.u32(..4) {
            0 if !id.is_empty() => Query::Get { assistant, id },
            1 if !id.is_empty() => Query::Trace { assistant, id },
            _ => self.draw_query(),
        };
        self.send_query(session, node, query);
    }

    pub(crate) fn send_audit(&mut self, node: usize) {
        self.send_blocking_read(node, Replica::run_audit, move |this, report| {
            tracing::debug!("read: audit");
            checkers::observe_audit(this, node, &report);
        });
    }

    pub(super) fn send_log_read(&mut self, node: usize) {
        let Some(process) = &self.nodes[node].process else { return };
        let origins: Vec<_> = process.watermark.iter().collect();
        let Some((origin, last)) = self.rng.choice(origins) else { return };
        let (from, limit) = (self.rng.u64(1..=last.0), self.rng.usize(1..20));
        let call = move |replica: &Replica| replica.read_log(origin, Sequence(from), limit);
        self.send_blocking_read(node, call, move |this, page| {
            tracing::debug!("read: log");
            checkers::check_log_page(
                this,
                (origin.incarnation, Sequence(from)),
                last,
                limit,
                &page,
            );
        });
    }

    fn send_blocking_read<T: 'static>(
        &mut self,
        node: usize,
        call: impl Fn(&Replica) -> RequestResult<T> + 'static,
        finish: impl FnOnce(&mut Self, T) + 'static,
    ) {
        let call = move |replica: &Replica, mode| match mode {
            ReadMode::Blocking => call(replica),
            ReadMode::NonBlocking => Err(RequestError::WouldBlock),
        };
        self.schedule_on_process(node, Duration::ZERO, move |this| {
            this.execute_request(node, call, move |this, result| match result {
                Ok(value) => finish(this, value),
                Err(error) => this.record_read_refusal(node, &error),
            });
        });
    }

    fn execute_query(&mut self, session: usize, node: usize, query: Query) {
        let read = Read::new(self, node, self.clients.sessions[session].clone(), query.clone());
        let token = read.session.token.clone();
        let call = move |replica: &Replica, mode| query.execute_on(replica, &token, mode);
        self.execute_request(node, call, move |this, result| match result {
            Err(error) => this.record_read_refusal(node, &error),
            Ok(response) => {
                tracing::debug!("read: {}", read.query.get_name());
                checkers::observe_read(this, &read, &response);
                let session = &mut this.clients.sessions[session];
                session.record_answer(
                    &read.session.token,
                    &response.context.token,
                    &response.value.entries,
                );
            }
        });
    }

    fn record_read_refusal(&self, node: usize, error: &StoreError) {
        tracing::debug!(%error, "read refused: {:?}", error.code);
        checkers::check_refusal_cause(self, node, error);
    }
}
