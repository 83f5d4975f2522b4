//! Lets one member of the shard decide all writes with an ETag for one assistant.
//!
//! Two replicas that each compare an ETag with their own state can both accept a write, and one of
//! those updates is then lost. So a replica that would accept such a write passes it to the
//! assistant's *arbiter*: the first member, in an order that depends only on the assistant, that it
//! is connected to and that takes writes. In a partition each side has its own arbiter, until its
//! backlog has reached the other side (journal/conditional-writes.md).

use std::time::Duration;

use base64_simd::URL_SAFE_NO_PAD;
use bytes::Bytes;
use recallstore_api::headers::Header;
use recallstore_api::message::RequestHead;
use recallstore_model::{
    ErrorCode, Incarnation, Member, ReplicaName, Sequence, StoreError, Token, hash_parts,
};
use recallstore_replica::{Operation, Precondition, RequestError, RequestResult, WriteAction};
use serde::Deserialize;
use tokio::time::sleep;

use super::execution::{RequestExecutor, Workload};
use super::forwarding::{build_forwarded_request, convert_response};
use super::observation::Observation;
use super::{Api, ApiResult, Response};
use crate::sharding::router::{Attempt, RemoteContent, RemoteResponse};
use crate::sharding::transport::OpenConnection;

const CONTACT_CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) fn has_entity_tag(action: &WriteAction) -> bool {
    let is_conditional = |operation: &Operation| {
        matches!(operation, Operation::Update { precondition: Precondition::Matches(_), .. })
    };
    matches!(action, WriteAction::Batch(operations) if operations.iter().any(is_conditional))
}

/// Whether another member has passed the request to this one as the arbiter.
pub(super) fn is_arbitration(head: &RequestHead, executor: &RequestExecutor) -> bool {
    executor.peer_name.is_some() && head.headers.contains(Header::PeerWatermark)
}

/// The entries that the sender of an arbitration held when the ETag matched there.
#[derive(Clone, Default)]
pub(super) struct SenderWatermark(Vec<(Incarnation, Sequence)>);

impl SenderWatermark {
    /// It is empty unless the request `is_arbitration`.
    pub fn parse(head: &RequestHead, executor: &RequestExecutor) -> Self {
        let value =
            head.headers.get(Header::PeerWatermark).filter(|_| executor.peer_name.is_some());
        let bytes = value.and_then(|value| URL_SAFE_NO_PAD.decode_to_vec(value).ok());
        Self(bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default())
    }

    /// Runs `prepare`. The version with the ETag may still be on its way from the sender, so a
    /// mismatch counts only once this replica holds all that the sender did.
    pub fn prepare_write<T>(
        &self,
        api: &Api,
        prepare: impl FnOnce() -> RequestResult<T>,
    ) -> RequestResult<T> {
        let missing = if self.0.is_empty() { Ok(()) } else { check_entries_held(api, &self.0) };
        match prepare() {
            Err(RequestError::Failed(error)) if error.code == ErrorCode::PreconditionFailed => {
                missing.and(Err(error.into()))
            }
            result => result,
        }
    }
}

/// Fails with an error after which `call_replica` waits for the first missing one of `entries`.
fn check_entries_held(api: &Api, entries: &[(Incarnation, Sequence)]) -> RequestResult<()> {
    let Some(entry) = api.replica.find_missing_entry(entries) else { return Ok(()) };
    let name = api.replica.config().origin.replica;
    let message =
        format!("replica {name}, which compares this assistant's ETags, is behind the request");
    Err(StoreError {
        missing_entry: Some(entry),
        ..StoreError::new(ErrorCode::BehindToken, message)
    }
    .into())
}

impl Api {
    /// Returns the connected members that precede this replica as the arbiter of `assistant`.
    pub(super) fn list_earlier_arbiters(&self, assistant: &str) -> Vec<Member> {
        let rank_member =
            |name: ReplicaName| hash_parts(&[assistant.as_bytes(), name.as_str().as_bytes()]);
        let own_rank = rank_member(self.replica.config().origin.replica);
        let view = self.shards.borrow_view();
        let members = view.own_record().members.iter();
        let is_earlier =
            |member: &&Member| rank_member(member.name) < own_rank && !self.is_unreached(member);
        let mut earlier = Vec::from_iter(members.filter(is_earlier).cloned());
        earlier.sort_by_cached_key(|member| rank_member(member.name));
        earlier
    }

    /// Refuses an arbitration while this replica lacks what its sender held when they connected, so
    /// that the sender's side keeps its own arbiter. Otherwise every update of a version from a
    /// partition would get `behind_token` until the whole backlog before it has arrived.
    pub(super) fn check_sender_covered(
        &self,
        head: &RequestHead,
        executor: &RequestExecutor,
    ) -> ApiResult<()> {
        let Some(sender) = executor.peer_name.filter(|_| is_arbitration(head, executor)) else {
            return Ok(());
        };
        let context = self.replica.get_read_context();
        if context.cluster.list_uncovered_members(&context.watermark).contains(&sender) {
            let message = format!("this replica is still receiving the backlog of {sender}");
            return Err(StoreError::new(ErrorCode::CatchingUp, message));
        }
        Ok(())
    }

    /// Returns the response of the first of `arbiters` that takes the write in `head` and `body`, or
    /// `None` if that leaves this replica as the arbiter.
    pub(super) async fn forward_to_arbiter(
        &'static self,
        arbiters: &[Member],
        (head, body): (&RequestHead, Bytes),
        executor: &mut RequestExecutor,
        observation: &mut Observation<'_>,
    ) -> ApiResult<Option<Response>> {
        let mut request = build_forwarded_request(head, observation, body);
        request.head.headers.insert(Header::PeerWatermark, self.encode_watermark());
        for member in arbiters {
            let Some(connection) = self.connect_to_peer(member).await else { continue };
            let Attempt::Answered(response) =
                self.router.send_attempt(connection, &request, true).await?
            else {
                continue;
            };
            if response.parse_error_code().is_some_and(is_lasting_refusal) {
                continue;
            }
            executor.mark_forwarded(true);
            observation.set_forwarded();
            self.wait_for_write(&response, executor).await;
            return convert_response(response, executor).await.map(Some);
        }
        Ok(None)
    }

    fn is_unreached(&self, member: &Member) -> bool {
        self.replica.get_read_context().cluster.unreached_replicas.contains(&member.name)
    }

    fn encode_watermark(&self) -> String {
        let context = self.replica.get_read_context();
        let entries =
            context.iter_active_watermark().map(|(origin, last)| (origin.incarnation, last));
        let bytes =
            postcard::to_stdvec(&Vec::from_iter(entries)).expect("integers always serialize");
        URL_SAFE_NO_PAD.encode_to_string(bytes)
    }

    /// Returns `None` if `member` refuses the connection, or once replication has lost contact.
    async fn connect_to_peer(&self, member: &Member) -> Option<OpenConnection> {
        let wait_until_unreached = async {
            while !self.is_unreached(member) {
                sleep(CONTACT_CHECK_INTERVAL).await;
            }
        };
        let connection = self.router.transport.get_connection(member);
        tokio::select! {
            biased;
            () = wait_until_unreached => None,
            result = connection.wait_until_open() => result.ok(),
        }
    }

    /// Waits briefly until this replica holds the write that `response` acknowledges. So a client
    /// without a token reads that write from the replica to which it sent it, like any other.
    async fn wait_for_write(
        &'static self,
        response: &RemoteResponse,
        executor: &mut RequestExecutor,
    ) {
        #[derive(Deserialize)]
        struct TokenField<'a> {
            token: &'a str,
        }

        let RemoteContent::Complete(body) = &response.content else { return };
        let Ok(TokenField { token }) = serde_json::from_slice(body) else { return };
        // The answering shard's part is the first.
        let own_part = token.split(',').next().and_then(Token::decode_unverified);
        if let Some(token) = own_part.filter(|_| response.head.status.is_success()) {
            let check_writes = move |_| check_entries_held(self, token.writes());
            _ = executor.call_replica(Workload::Write, check_writes).await;
        }
    }
}

/// Whether the member refuses the assistant's writes from every sender for some time, so that all of
/// them turn to the same next member. Any other refusal goes to the client, which retries.
fn is_lasting_refusal(code: ErrorCode) -> bool {
    use ErrorCode::{CatchingUp, DiskFull, NoPeer, Repairing, WrongShard};

    matches!(code, CatchingUp | DiskFull | NoPeer | Repairing | WrongShard)
}
