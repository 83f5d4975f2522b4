//! The busiest assistants and the slowest requests.

use http::{Method, StatusCode};
use recallstore_api::ActivityResponse;

use crate::call::dispatch_request;
use crate::error::parse_body;
use crate::request::Request;
use crate::{Client, Error};

impl Client {
    /// Returns the last minute's activity of all members of all shards. It needs an admin key.
    pub async fn get_cluster_activity(&self) -> Result<ActivityResponse, Error> {
        let request =
            Request::new(Method::GET, "/v1/cluster/activity".to_owned())?.mark_long_if(true);
        let body: bytes::Bytes = dispatch_request(self, &request).await?;
        parse_body(StatusCode::OK, &body).map_err(Error::Unavailable)
    }
}
