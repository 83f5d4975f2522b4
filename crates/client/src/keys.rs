//! The operations on API keys, which need the admin role.

use http::Method;
use recallstore_api::{CreateKeyRequest, CreateKeyResponse, KeyReceipt, KeysResponse};
use recallstore_model::KeyId;

use crate::request::{Request, encode_component};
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
        let path = format!("/v1/keys?limit=1000&cursor={}", encode_component(cursor.unwrap_or("")));
        self.send_request(Request::new(Method::GET, path)?.mark_long_if(true)).await
    }

    pub async fn revoke_key(
        &self,
        id: KeyId,
        options: WriteOptions<'_>,
    ) -> Result<KeyReceipt, Error> {
        let request = Request::new(Method::DELETE, format!("/v1/keys/{id}"))?;
        self.send_request(request.mark_long_if(true).into_write(options)?).await
    }
}
