//! Delivers a request to one member of another shard.

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http::StatusCode;
use recallstore_api::message::{Request, ResponseHead};
use recallstore_api::routing::compute_failover_order;
use recallstore_framed::STREAM_WINDOW_BYTES;
use recallstore_model::{ErrorCode, Member, ReplicaName, ShardRecord, StoreError};
use recallstore_replica::Replica;
use smallvec::SmallVec;
use tokio::time::{Instant, timeout};

use super::ShardDirectory;
use super::gossip::MapFetcher;
use super::transport::{MemberConnection, OpenConnection, RemoteBody, ShardTransport};

/// A refusal can take as long as a wait for a token, so a request ends with the first one that
/// reaches both of these limits. A count alone would let one region's members hide all others.
const MIN_ANSWER_COUNT: usize = 3;
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// If a member has not opened its connection within this time, the next one is tried beside it.
const CONNECT_STAGGER: Duration = Duration::from_millis(250);

/// The response of another replica.
pub(crate) struct RemoteResponse {
    pub head: ResponseHead,
    pub content: RemoteContent,
}

pub(crate) enum RemoteContent {
    /// Every error and every response to a write has this form.
    Complete(Bytes),
    /// The body has no declared length, or exceeds the window of its stream.
    Stream(RemoteBody),
}

impl RemoteResponse {
    pub fn get_content_length(&self) -> Option<usize> {
        match &self.content {
            RemoteContent::Complete(bytes) => Some(bytes.len()),
            RemoteContent::Stream(body) => body.total_byte_count(),
        }
    }

    /// Returns the code in the body of an error response.
    pub fn parse_error_code(&self) -> Option<ErrorCode> {
        match &self.content {
            RemoteContent::Complete(body) if !self.head.status.is_success() => {
                let response: recallstore_api::ErrorResponse = serde_json::from_slice(body).ok()?;
                Some(response.error.code)
            }
            _ => None,
        }
    }
}

/// What became of a request that was given to one member.
pub(crate) enum Attempt {
    Answered(RemoteResponse),
    /// The member has written nothing. The text says why it gave no answer.
    Unanswered(String),
}

/// Sends requests to the members of other shards.
///
/// A write goes to a further member only if the previous one has certainly not executed it. Once it
/// may have, every failure is `replication_timeout`, whose outcome is unknown.
pub(crate) struct ShardRouter {
    pub transport: Arc<ShardTransport>,
    shards: Arc<ShardDirectory>,
    map_fetcher: MapFetcher,
    replica: Arc<Replica>,
    region: String,
}

impl ShardRouter {
    pub fn new(
        transport: Arc<ShardTransport>,
        shards: Arc<ShardDirectory>,
        replica: Arc<Replica>,
        region: String,
    ) -> Self {
        Self { transport, shards, map_fetcher: MapFetcher::default(), replica, region }
    }

    /// Returns the first answer of a member of `shard` that is neither 421 nor 503, or else the last
    /// 503. It tries the members in the order that a client of this region has for `assistant_hash`,
    /// so that both use the same cache, except that those which have stopped answering go last.
    ///
    /// It fails with `wrong_shard` if a 421 reveals that `shard` has been split.
    pub async fn send_to_shard(
        &self,
        shard: &ShardRecord,
        assistant_hash: usize,
        request: &Request,
        is_write: bool,
    ) -> Result<RemoteResponse, StoreError> {
        let order =
            compute_failover_order(&self.list_regions(&shard.members), None, assistant_hash);
        let mut candidates = Vec::from_iter(order.into_iter().map(|index| &shard.members[index]));
        let (mut refusal, mut answer_count) = (None, 0);
        let mut cause = String::from("it has no members");
        let deadline = Instant::now() + FAILOVER_TIMEOUT;
        while (answer_count < MIN_ANSWER_COUNT || Instant::now() < deadline)
            && let Some(connection) = self.open_connection(&mut candidates, &mut cause).await
        {
            let name = connection.member_name();
            match self.send_attempt(connection, request, is_write).await? {
                Attempt::Unanswered(failure) => cause = failure,
                Attempt::Answered(response) => {
                    answer_count += 1;
                    match response.head.status {
                        StatusCode::SERVICE_UNAVAILABLE => refusal = Some(response),
                        StatusCode::MISDIRECTED_REQUEST => {
                            Box::pin(self.check_not_split(shard, name)).await?;
                            cause = describe_failure(name, "it serves another range by now");
                        }
                        _ => return Ok(response),
                    }
                }
            }
        }
        refusal.ok_or_else(|| {
            let message = format!("no member of shard {} took the request; {cause}", shard.id);
            StoreError::new(ErrorCode::NoPeer, message)
        })
    }

    /// Updates the map from the member `name`, and fails if `shard` is no longer in it.
    async fn check_not_split(
        &self,
        shard: &ShardRecord,
        name: ReplicaName,
    ) -> Result<(), StoreError> {
        let member = shard.members.iter().find(|member| member.name == name);
        let member = member.expect("the request went to a member of the shard");
        if self.map_fetcher.discover_split(&self.shards, &self.transport, member, shard.id).await {
            let message = format!("shard {} has been split", shard.id);
            return Err(StoreError::new(ErrorCode::WrongShard, message));
        }
        Ok(())
    }

    /// Fails if the outcome of a write is unknown, or if this process has just been paused.
    pub async fn send_attempt(
        &self,
        connection: OpenConnection,
        request: &Request,
        is_write: bool,
    ) -> Result<Attempt, StoreError> {
        if is_write {
            // The client may have abandoned the write, which the member could not tell.
            self.replica.check_not_stalled()?;
        }
        let name = connection.member_name();
        let report_failure = |cause: &dyn Display, was_sent| {
            let failure = describe_failure(name, cause);
            if is_write && was_sent {
                let message = format!(
                    "the write was forwarded and may be committed; retry it with the same \
                     Idempotency-Key; {failure}"
                );
                return Err(StoreError::new(ErrorCode::ReplicationTimeout, message));
            }
            Ok(Attempt::Unanswered(failure))
        };
        let (head, body) = match connection.send_request(request).await {
            Ok(response) => response,
            Err(error) => {
                let cause = format!("its connection ended before a response ({error})");
                return report_failure(&cause, error.was_sent);
            }
        };
        let mut response = RemoteResponse { head, content: RemoteContent::Stream(body) };
        let is_small =
            response.get_content_length().is_some_and(|bytes| bytes <= STREAM_WINDOW_BYTES);
        if (is_small || is_write || !response.head.status.is_success())
            && let RemoteContent::Stream(body) = &mut response.content
        {
            match body.read_to_end().await {
                Ok(bytes) => response.content = RemoteContent::Complete(bytes),
                Err(error) => return report_failure(&error, true),
            }
        }
        Ok(Attempt::Answered(response))
    }

    /// Returns the connection of the first of `candidates` that answers, and removes that member and
    /// those that have failed. It stores the last failure in `cause`.
    async fn open_connection(
        &self,
        candidates: &mut Vec<&Member>,
        cause: &mut String,
    ) -> Option<OpenConnection> {
        let mut failed = SmallVec::<[_; 4]>::new();
        let mut remaining =
            candidates.iter().map(|member| (member.name, self.transport.get_connection(member)));
        let first_healthy = remaining.find(|pair| {
            let has_failed = pair.1.probe_failure();
            failed.extend(has_failed.then(|| pair.clone()));
            !has_failed
        });
        let connection = match first_healthy.as_ref().and_then(|pair| pair.1.try_open()) {
            Some(connection) => Some(connection),
            None => {
                let mut ordered = Vec::from_iter(remaining);
                ordered.sort_by_cached_key(|pair| pair.1.probe_failure());
                let ordered =
                    Vec::from_iter(first_healthy.into_iter().chain(ordered).chain(failed));
                Box::pin(wait_for_any_connection(ordered, |name, error| {
                    candidates.retain(|member| member.name != name);
                    *cause = describe_failure(name, error);
                }))
                .await
            }
        }?;
        candidates.retain(|member| member.name != connection.member_name());
        Some(connection)
    }

    /// Returns the ranges of `members`, which are sorted by region, starting with this region.
    fn list_regions(&self, members: &[Member]) -> SmallVec<[Range<usize>; 4]> {
        let mut start = 0;
        let mut regions: SmallVec<[_; 4]> = (members
            .chunk_by(|left, right| left.region == right.region))
        .map(|region| {
            start += region.len();
            start - region.len()..start
        })
        .collect();
        let earlier_count =
            regions.partition_point(|region| members[region.start].region < self.region);
        regions.rotate_left(earlier_count);
        regions
    }
}

/// Starts on each of `connections` in turn, after the previous one has failed or is late.
async fn wait_for_any_connection(
    connections: Vec<(ReplicaName, Arc<MemberConnection>)>,
    mut report_failure: impl FnMut(ReplicaName, anyhow::Error),
) -> Option<OpenConnection> {
    let (mut connections, mut pending) = (connections.into_iter(), FuturesUnordered::new());
    loop {
        if let Some((name, connection)) = connections.next() {
            pending.push(async move { (name, connection.wait_until_open().await) });
        }
        match timeout(CONNECT_STAGGER, pending.next()).await {
            Ok(Some((_, Ok(connection)))) => return Some(connection),
            Ok(Some((name, Err(error)))) => report_failure(name, error),
            Ok(None) => return None,
            Err(_) => {}
        }
    }
}

pub(crate) fn describe_failure(name: ReplicaName, cause: impl Display) -> String {
    format!("replica {name} failed, because {cause}")
}
