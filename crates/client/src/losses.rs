//! The operations on lost entries.

use http::Method;
use recallstore_api::{AcceptLossesRequest, LossesResponse, OkResponse};

use crate::request::Request;
use crate::{Client, Error, WriteOptions};

impl Client {
    /// Returns the first 1,000 losses that no operator has accepted.
    pub async fn list_losses(&self) -> Result<LossesResponse, Error> {
        self.send_member_request(Request::new(Method::GET, "/v1/losses".to_owned())?).await
    }

    /// Ends the reports of up to 1,000 losses on all members. A repeat has no further effect.
    pub async fn accept_losses(&self, ids: Vec<String>) -> Result<(), Error> {
        let request = Request::new(Method::POST, "/v1/losses/accept".to_owned())?
            .with_body(&AcceptLossesRequest { ids })?
            .into_write(WriteOptions::default())?;
        self.send_member_request::<OkResponse>(request).await.map(drop)
    }
}
