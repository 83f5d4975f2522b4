//! The body of a successful response, either complete or still on its connection.

use bytes::Bytes;

use crate::Failure;
use crate::client::Cluster;
use crate::connection::ResponseBody;

/// A body of which nothing has been read.
pub(crate) struct OpenBody {
    pub endpoint_index: usize,
    pub frames: ResponseBody,
}

/// What an attempt returns. A failure before it has done so leads to a failover.
pub(crate) trait FromBody: Sized + Send + 'static {
    fn from_body(
        cluster: &Cluster,
        body: OpenBody,
    ) -> impl Future<Output = Result<Self, Failure>> + Send;
}

impl FromBody for Bytes {
    async fn from_body(cluster: &Cluster, body: OpenBody) -> Result<Self, Failure> {
        cluster.endpoints[body.endpoint_index].pool.read_body(body.frames).await
    }
}

impl FromBody for OpenBody {
    async fn from_body(_: &Cluster, body: OpenBody) -> Result<Self, Failure> {
        Ok(body)
    }
}
