//! What every protocol does with a request: it identifies the caller, counts the request against
//! its connection and its tenant, and runs the handler.

use std::sync::Arc;

use http::StatusCode;
use recallstore_api::headers::Headers;
use recallstore_api::message::{RequestHead, ResponseHead};
use recallstore_model::{ErrorCode, StoreError};

use super::authentication::Caller;
use super::repeats::may_repeat_write;
use super::response::{Response, build_response};
use super::response_body::ResponseBody;
use super::upload::Upload;
use super::{Api, ApiResult};
use crate::admission::fair_semaphore::FairPermit;
use crate::admission::tenant::Tenant;
use crate::runtime::connection_table::{ConnectionState, OpenRequest};
use crate::runtime::poll_pacing::count_request;
use crate::runtime::queue_delay::record_arrival;
use crate::sharding::transport::ShardPeer;

/// The limit on a client's target and headers together.
pub(super) const MAX_HEAD_BYTES: usize = 32 << 10;
/// The limit on the concurrent requests of one client connection.
pub(super) const MAX_CONCURRENT_STREAMS: usize = 128;

/// One request, from its arrival until its response has a body.
pub(super) struct Exchange {
    api: &'static Api,
    caller: ApiResult<Caller>,
    tenant: Tenant,
    stream_permit: Option<FairPermit>,
    open_request: OpenRequest,
    /// Whether the tenant has no stream left, so that the request gets only a refusal.
    pub is_beyond_share: bool,
}

impl Exchange {
    /// `needs_stream` is false if the connection's slot covers the request. Returns `None` if the
    /// protocol must refuse the stream without a response.
    pub fn start(
        api: &'static Api,
        connection: &Arc<ConnectionState>,
        headers: &Headers,
        needs_stream: bool,
    ) -> Option<Self> {
        let mut caller = api.authenticator.identify_caller(headers);
        let tenant = caller
            .as_ref()
            .map_or(Tenant::ANONYMOUS, |caller| Tenant::from_key_scope(caller.scope()));
        record_arrival(tenant);
        count_request();
        let open_request = connection.start_request(tenant);
        let mut stream_permit =
            needs_stream.then(|| api.runtime.pools.streams.try_acquire(tenant, 1)).flatten();
        let is_beyond_share = needs_stream && stream_permit.is_none();
        if is_beyond_share {
            if caller.is_err() || may_repeat_write(headers) {
                return None;
            }
            // Proxies report a reset as 500, which would leave a write's outcome unknown.
            let message = "the key has too many concurrent requests on shared connections";
            caller = Err(StoreError::new(ErrorCode::Overloaded, message));
            stream_permit = Some(api.runtime.pools.stream_refusals.try_acquire(tenant, 1)?);
        }
        Some(Self { api, caller, tenant, stream_permit, open_request, is_beyond_share })
    }

    /// `peer` is the other replica if the request arrived on the peer port.
    pub async fn answer_request(
        self,
        head: &RequestHead,
        upload: Upload,
        peer: Option<ShardPeer>,
    ) -> (ResponseHead, ResponseBody) {
        let (Response { head, content, .. }, memory) =
            self.api.handle_request(head, upload, self.caller, self.tenant, peer).await;
        let connection = self.open_request.connection();
        (head, ResponseBody::new(content, memory, self.stream_permit, connection))
    }

    /// Returns the response to a request whose head exceeds its limit.
    pub fn refuse_head(self) -> (ResponseHead, ResponseBody) {
        let Response { mut head, content, .. } = build_response("");
        head.status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
        (head, ResponseBody::new(content, None, self.stream_permit, self.open_request.connection()))
    }
}
