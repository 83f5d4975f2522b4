//! Sends a write's attempts under the shipped retry rule, and records their history.

use std::sync::Arc;
use std::time::Duration;

use recallstore_model::retry::{AttemptId, AttemptOutcome, TimeSample, WriteAttempts};
use recallstore_model::{Entries, Incarnation, RequestKey, StoreError, Timestamp, VersionVector};
use recallstore_replica::{
    Durability, PreparedWrite, Replica, WriteAction, WriteOptions, WriteRequest, WriteResponse,
};

use super::{Condition, Session};
use crate::host::Output;
use crate::model::{get_last_entry, holds_entry};
use crate::random::Draw;
use crate::{Simulation, checkers};

const MAX_ATTEMPT_COUNT: usize = 5;

#[derive(Clone, Copy, Debug)]
pub struct WriteIndex(pub(crate) usize);

#[derive(Clone, Copy, Debug)]
pub struct AttemptIndex {
    pub(crate) write: usize,
    pub(crate) number: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RetryStyle {
    /// One attempt without an `Idempotency-Key`.
    NoKey,
    /// A plain HTTP client, which sends no timestamp bounds.
    KeyOnly,
    Windows,
}

#[derive(Debug)]
pub struct WriteInput {
    pub assistant: String,
    pub action: WriteAction,
    /// The filter of a delete by filter.
    pub condition: Option<Condition>,
    pub style: RetryStyle,
    pub durability: Durability,
}

pub struct Write {
    pub input: WriteInput,
    /// The session's state when the write began.
    pub session: Session,
    pub attempts: Vec<Attempt>,
    /// The frames that the attempts appended to any log.
    pub frames: Vec<Entries>,
    /// The timestamp of the frame whose receipt the client reported.
    pub final_timestamp: Option<Timestamp>,
    session_index: usize,
    key: Option<Vec<u8>>,
    retry_rule: WriteAttempts<WriteResponse>,
    /// Whether the client has stopped sending attempts.
    is_finished: bool,
}

impl Write {
    pub fn find_latest_frame(&self, watermark: &VersionVector) -> Option<&Entries> {
        let held = self.frames.iter().filter(|frame| holds_entry(watermark, get_last_entry(frame)));
        held.max_by_key(|frame| {
            (get_last_entry(frame).timestamp(), get_last_entry(frame).incarnation())
        })
    }

    /// Yields the attempts that the process `incarnation` took and has not refused.
    pub fn iter_attempts_in_doubt(
        &self,
        incarnation: Incarnation,
    ) -> impl Iterator<Item = &Attempt> {
        let submitted =
            self.attempts.iter().filter(move |attempt| attempt.submitted_to == Some(incarnation));
        submitted.filter(
            |attempt| !matches!(&attempt.result, Some(Err(error)) if error.code.is_refusal()),
        )
    }
}

pub struct Attempt {
    pub request: Arc<WriteRequest>,
    /// The watermark of the replica when the attempt arrived.
    pub watermark_at_arrival: VersionVector,
    pub result: Option<Result<WriteResponse, StoreError>>,
    submitted_to: Option<Incarnation>,
    id: AttemptId,
}

impl Simulation {
    pub(crate) fn create_write(&mut self, session_index: usize, input: WriteInput) -> WriteIndex {
        let index = WriteIndex(self.clients.writes.len());
        let key = (input.style != RetryStyle::NoKey).then(|| index.0.to_string().into_bytes());
        if let Some(key) = &key {
            self.clients.writes_by_key.insert(RequestKey::new(&input.assistant, key).0, index);
        }
        let session = &mut self.clients.sessions[session_index];
        session.unfinished_write_count += 1;
        self.clients.writes.push(Write {
            input,
            session: session.clone(),
            attempts: Vec::new(),
            frames: Vec::new(),
            final_timestamp: None,
            session_index,
            key,
            retry_rule: WriteAttempts::default(),
            is_finished: false,
        });
        index
    }

    /// Gives the next attempt its headers. A session without a time sample asks `node` for one.
    pub fn create_attempt(&mut self, index: WriteIndex, node: usize) -> AttemptIndex {
        let session = &self.clients.sessions[self.clients.writes[index.0].session_index];
        let server_time = match session.time_sample {
            Some(sample) => sample.estimate_server_time(self.now),
            None if self.is_responsive(node) => self.get_replica(node).get_time(),
            None => Timestamp(0),
        };
        let write = &mut self.clients.writes[index.0];
        let headers = write.retry_rule.start_attempt(server_time);
        let bounds = Some(headers).filter(|_| write.input.style == RetryStyle::Windows);
        let options = WriteOptions {
            token: write.session.token.clone(),
            idempotency_key: write.key.clone(),
            after: bounds.and_then(|bounds| bounds.after),
            not_after: bounds.map(|bounds| bounds.not_after),
            replay_after: bounds.and_then(|bounds| bounds.replay_after),
            durability: write.input.durability,
        };
        let (assistant, action) = (write.input.assistant.clone(), write.input.action.clone());
        write.attempts.push(Attempt {
            request: Arc::new(WriteRequest { assistant, action, options }),
            watermark_at_arrival: VersionVector::default(),
            result: None,
            submitted_to: None,
            id: headers.id,
        });
        AttemptIndex { write: index.0, number: write.attempts.len() - 1 }
    }

    /// Gives the attempt's result to its client. Returns whether that acknowledges the write.
    pub fn receive_reply(&mut self, index: AttemptIndex) -> bool {
        let write = &mut self.clients.writes[index.write];
        let attempt = &write.attempts[index.number];
        let outcome = match attempt.result.clone() {
            Some(Ok(response)) => AttemptOutcome::Acknowledged(response),
            Some(Err(error)) => AttemptOutcome::Failed(error.code),
            None => AttemptOutcome::NotSent,
        };
        write.retry_rule.record_outcome(attempt.id, outcome);
        let Some(response) = write.retry_rule.take_final_receipt() else { return false };
        let session = &mut self.clients.sessions[write.session_index];
        session.update_token(&write.session.token, &response.token);
        if let Some(receipt) = response.receipts.last() {
            let frame = self.model.get_frame((receipt.origin.incarnation, receipt.sequence));
            let timestamp = get_last_entry(frame).timestamp();
            write.final_timestamp = Some(timestamp);
            session.acknowledged.advance_to(receipt.origin, receipt.sequence);
            session.max_timestamp = session.max_timestamp.max(timestamp);
        }
        checkers::check_attempt_order(write);
        self.finish_write(index.write, "acknowledged");
        true
    }

    /// Sends an attempt to a random node, and hedges it if no reply ends the write in time.
    pub(super) fn send_next_attempt(&mut self, index: WriteIndex) {
        let write = &self.clients.writes[index.0];
        let max_count = if write.key.is_some() { MAX_ATTEMPT_COUNT } else { 1 };
        let last_result = write.attempts.last().and_then(|attempt| attempt.result.as_ref());
        let is_permanent = matches!(last_result, Some(Err(error)) if !error.code.is_retryable());
        if write.attempts.len() == max_count || is_permanent {
            let outcome = if write.retry_rule.is_in_doubt() { "unknown" } else { "refused" };
            return self.finish_write(index.0, outcome);
        }
        let (node, workload) = (self.draw_node(), self.parameters.workload);
        let attempt = self.create_attempt(index, node);
        if self.nodes[node].process.is_none() {
            self.receive_reply(attempt);
        } else if self.rng.draw_percent(workload.loss_percent) {
            tracing::debug!("network: delayed an attempt");
            let delay = self.rng.draw_millis(20, 5000);
            self.schedule_fault_step(delay, move |this| this.deliver_attempt(attempt, node));
        } else {
            self.deliver_attempt(attempt, node);
        }
        let hedge_delay = self.rng.draw_millis(workload.min_hedge_delay_millis, 1000);
        self.schedule_retry(attempt, hedge_delay);
    }

    pub fn deliver_attempt(&mut self, index: AttemptIndex, node: usize) {
        let delay = self.rng.draw_micros(50, 2000);
        self.schedule_on_process(node, delay, move |this| this.prepare_attempt(index, node));
    }

    pub(crate) fn finish_attempt(
        &mut self,
        index: AttemptIndex,
        node: usize,
        result: Result<WriteResponse, StoreError>,
    ) {
        match &result {
            Ok(response) if response.is_replay => tracing::debug!(?index, "attempt: replayed"),
            Ok(_) => tracing::debug!(?index, "attempt: acknowledged"),
            Err(error) => tracing::debug!(?index, %error, "attempt: {:?}", error.code),
        }
        let previous = self.get_attempt(index).result.replace(result);
        assert!(previous.is_none(), "{index:?} has two results");
        checkers::observe_write_result(self, node, index);
        if self.is_fault_phase && self.rng.draw_percent(self.parameters.workload.loss_percent) {
            return tracing::debug!("network: lost a reply");
        }
        let (server_time, delay) =
            (self.get_replica(node).get_time(), self.rng.draw_micros(50, 20_000));
        self.schedule_fault_step(delay, move |this| {
            let session = this.clients.writes[index.write].session_index;
            this.clients.sessions[session].time_sample =
                Some(TimeSample { server_time, received_at: this.now });
            this.receive_reply(index);
            let backoff = this.rng.draw_millis(1, 200);
            this.schedule_retry(index, backoff);
        });
    }

    fn get_attempt(&mut self, index: AttemptIndex) -> &mut Attempt {
        &mut self.clients.writes[index.write].attempts[index.number]
    }

    fn schedule_retry(&mut self, latest: AttemptIndex, delay: Duration) {
        self.schedule_fault_step(delay, move |this| {
            let write = &this.clients.writes[latest.write];
            if !write.is_finished && write.attempts.len() == latest.number + 1 {
                this.send_next_attempt(WriteIndex(latest.write));
            }
        });
    }

    fn finish_write(&mut self, index: usize, outcome: &str) {
        let write = &mut self.clients.writes[index];
        if !std::mem::replace(&mut write.is_finished, true) {
            tracing::debug!(index, "write: {outcome}");
            self.clients.sessions[write.session_index].unfinished_write_count -= 1;
        }
    }

    fn prepare_attempt(&mut self, index: AttemptIndex, node: usize) {
        self.get_attempt(index).watermark_at_arrival = self.get_process(node).watermark.clone();
        let request = self.get_attempt(index).request.clone();
        tracing::trace!(node, ?index, options = ?request.options, "an attempt arrived");
        let call = move |replica: &Replica, mode| replica.prepare_write(&request, mode);
        self.execute_request(node, call, move |this, result| match result {
            Err(error) => this.finish_attempt(index, node, Err(error)),
            Ok(prepared) => {
                let delay = this.rng.draw_micros(5, 20_000);
                this.schedule_on_process(node, delay, move |this| {
                    this.submit_attempt(index, node, prepared)
                });
            }
        });
    }

    fn submit_attempt(&mut self, index: AttemptIndex, node: usize, prepared: PreparedWrite) {
        self.get_attempt(index).submitted_to = Some(self.get_process(node).incarnation);
        let host = self.get_process(node).host.clone();
        let callback = move |result| host.push_output(Output::WriteResult(index, Box::new(result)));
        self.call_replica(node, |replica| replica.submit_write(prepared, Box::new(callback)));
    }
}
