//! A request in the form that all of its attempts share.

use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Uri, header};
use http_body_util::Full;
use recallstore_api::headers;
use recallstore_model::EntityTag;
use recallstore_model::limits::{MAX_BODY_BYTES, check_range};
use serde::Serialize;

use crate::Error;
use crate::health::RequestClass;
use crate::retry::Attempt;

const LONG_REQUEST_BODY_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Durability {
    /// On the origin and on one other replica.
    #[default]
    Replica,
    /// On the origin and on a replica in another region.
    Region,
}

/// The condition of an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precondition {
    Exists,
    /// The memory is unchanged since the response that had this `etag`.
    Matches(EntityTag),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct WriteOptions<'a> {
    /// Identifies the write across calls. By default each call draws a random key.
    pub idempotency_key: Option<&'a str>,
    pub durability: Durability,
}

pub(crate) struct Request {
    method: Method,
    uri: Uri,
    body: Bytes,
    pub class: RequestClass,
    /// Selects the replica within a region. Zero unless the request is for one assistant.
    pub assistant_hash: usize,
    pub token: Option<HeaderValue>,
    /// Receives the token of a 404, which is a read of the memory's tombstone.
    pub session_token: Option<crate::SessionToken>,
    idempotency_key: Option<HeaderValue>,
    durability: Option<HeaderValue>,
    if_match: Option<HeaderValue>,
}

impl Request {
    pub fn new(method: Method, path: String) -> Result<Self, Error> {
        let byte_count = path.len();
        let uri = Uri::try_from(path).map_err(|error| {
            Error::InvalidArgument(format!("request path of {byte_count} bytes: {error}"))
        })?;
        Ok(Self {
            method,
            uri,
            body: Bytes::new(),
            class: RequestClass::Read,
            assistant_hash: 0,
            token: None,
            session_token: None,
            idempotency_key: None,
            durability: None,
            if_match: None,
        })
    }

    pub fn for_status() -> Self {
        Self::new(Method::GET, "/v1/status".to_owned()).expect("the path is valid")
    }

    pub fn with_body(mut self, body: &impl Serialize) -> Result<Self, Error> {
        // Enough for a usual memory with its embedding.
        let mut json = Vec::with_capacity(3 << 10);
        serde_json::to_writer(&mut json, body).expect("API types always serialize");
        // A server that refuses a body in mid-transfer closes the connection, which looks like an
        // unknown outcome.
        check_range("body length in bytes", json.len(), 0, MAX_BODY_BYTES)
            .map_err(Error::from_limit)?;
        let is_long = json.len() > LONG_REQUEST_BODY_BYTES;
        self.body = json.into();
        Ok(self.mark_long_if(is_long))
    }

    pub fn mark_long_if(mut self, is_long: bool) -> Self {
        if is_long {
            self.class = RequestClass::Long;
        }
        self
    }

    pub fn with_precondition(mut self, precondition: Precondition) -> Self {
        self.if_match = Some(match precondition {
            Precondition::Exists => HeaderValue::from_static("*"),
            Precondition::Matches(tag) => {
                format!("\"{tag}\"").try_into().expect("an entity tag is hexadecimal")
            }
        });
        self
    }

    pub fn into_write(mut self, options: WriteOptions<'_>) -> Result<Self, Error> {
        let key = options.idempotency_key.map_or_else(generate_idempotency_key, str::to_owned);
        self.idempotency_key = Some(HeaderValue::from_str(&key).map_err(|_| {
            Error::InvalidArgument(format!("idempotency key {key:?} has a control character"))
        })?);
        if self.class == RequestClass::Read {
            self.class = RequestClass::Write;
        }
        let is_cross_region = options.durability == Durability::Region;
        self.durability = is_cross_region.then(|| HeaderValue::from_static("region"));
        Ok(self.mark_long_if(is_cross_region))
    }

    pub fn is_write(&self) -> bool {
        self.idempotency_key.is_some()
    }

    pub fn to_http_request(
        &self,
        authorization: &HeaderValue,
        attempt: Option<Attempt>,
    ) -> http::Request<Full<Bytes>> {
        const JSON: HeaderValue = HeaderValue::from_static("application/json");
        let after = attempt.and_then(|attempt| Some(attempt.after?.0.into()));
        let not_after = attempt.map(|attempt| attempt.not_after.0.into());
        let replay_after = attempt.and_then(|attempt| Some(attempt.replay_after?.0.into()));
        let optional_headers = [
            (header::AUTHORIZATION, Some(authorization.clone())),
            (header::CONTENT_TYPE, (!self.body.is_empty()).then_some(JSON)),
            (header::IF_MATCH, self.if_match.clone()),
            (HeaderName::from_static(headers::TOKEN), self.token.clone()),
            (HeaderName::from_static(headers::IDEMPOTENCY_KEY), self.idempotency_key.clone()),
            (HeaderName::from_static(headers::DURABILITY), self.durability.clone()),
            (HeaderName::from_static(headers::AFTER), after),
            (HeaderName::from_static(headers::NOT_AFTER), not_after),
            (HeaderName::from_static(headers::REPLAY_AFTER), replay_after),
        ];
        let mut header_map = HeaderMap::with_capacity(optional_headers.len() + 1);
        header_map
            .extend(optional_headers.into_iter().filter_map(|(name, value)| Some((name, value?))));

        let mut request = http::Request::new(Full::new(self.body.clone()));
        *request.method_mut() = self.method.clone();
        *request.uri_mut() = self.uri.clone();
        *request.headers_mut() = header_map;
        request
    }
}

/// Returns 128 random bits. An add's id derives from its key, so keys must never collide.
fn generate_idempotency_key() -> String {
    // A generator with state in this process would repeat its keys after a fork.
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).expect("the operating system provides random numbers");
    format!("{:032x}", u128::from_le_bytes(bytes))
}
