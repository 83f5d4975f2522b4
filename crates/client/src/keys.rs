//! The operations on API keys, which need the admin role.

use http::Method;
use recallstore_api::{
    CreateKeyRequest, CreateKeyResponse, KeyReceipt, KeysResponse, RevokeKeyRequest,
};
use recallstore_model::KeyId;

use crate::request::Request;
use crate::target::Target;
use crate::{Error, Session, WriteOptions};

impl Session {
    /// All attempts of one call return the same key.
    pub async fn create_key(
        &self,
        key: &CreateKeyRequest,
        options: WriteOptions<'_>,
    ) -> Result<CreateKeyResponse, Error> {
        let request = Request::new(Method::POST, "/v1/keys".to_owned())?.with_body(key)?;
        self.send_request(request.mark_long_if(true).into_write(options)?).await
    }

    /// Returns a page of the keys within the caller's scope, revoked ones included.
    pub async fn list_keys(&self, cursor: Option<&str>) -> Result<KeysResponse, Error> {
        let target = Target::new("/v1/keys")
            .with_parameter("limit", "1000")
            .with_parameter("cursor", cursor.unwrap_or_default());
        self.send_request(Request::new(Method::GET, target.into())?.mark_long_if(true)).await
    }

    pub async fn revoke_key(
        &self,
        id: KeyId,
        options: WriteOptions<'_>,
    ) -> Result<KeyReceipt, Error> {
        let request = Request::new(Method::POST, format!("/v1/keys/{id}/revoke"))?
            .with_body(&RevokeKeyRequest { id: id.to_string() })?
            .require_new_time_sample();
        self.send_request(request.mark_long_if(true).into_write(options)?).await
    }
}
