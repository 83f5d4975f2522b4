//! The body of a successful response, either complete or still on its connection.

use std::sync::Arc;

use bytes::Bytes;

use crate::Failure;
use crate::connection::ResponseBody;
use crate::endpoint::Endpoint;

/// A body of which nothing has been read.
pub(crate) struct OpenBody {
    pub endpoint: Arc<Endpoint>,
    pub frames: ResponseBody,
}

/// What an attempt returns. A failure before it has done so leads to a failover.
pub(crate) trait FromBody: Sized + Send + 'static {
    fn from_body(body: OpenBody) -> impl Future<Output = Result<Self, Failure>> + Send;
}

impl FromBody for Bytes {
    async fn from_body(body: OpenBody) -> Result<Self, Failure> {
        body.endpoint.pool.read_body(body.frames).await
    }
}

impl FromBody for OpenBody {
    async fn from_body(body: OpenBody) -> Result<Self, Failure> {
        Ok(body)
    }
}
