//! A request in the form that all of its attempts share.

use bytes::Bytes;
use http::{HeaderValue, Method};
use parking_lot::Mutex;
use recallstore_api::AssistantSelection;
use recallstore_api::headers::{Header, Headers};
use recallstore_api::message::{self, RequestHead};
use recallstore_model::limits::{MAX_BODY_BYTES, check_range};
use recallstore_model::{EntityTag, Timestamp};
use serde::Serialize;

use crate::attempts::{Attempt, WriteAttempts};
use crate::health::RequestClass;
use crate::shard_router::RoutingKey;
use crate::token::{RequestToken, append_token_field};
use crate::unresolved::WriteSet;
use crate::{Error, Failure};

const LONG_REQUEST_BODY_BYTES: usize = 64 << 10;
/// A longer token goes into the body if the route allows that. All headers may have 32 KiB.
const MAX_TOKEN_HEADER_BYTES: usize = 16 << 10;
/// The `http` crate accepts no longer URI.
const MAX_TARGET_BYTES: usize = u16::MAX as usize - 1;
/// Enough for an API key, a usual token and an idempotency key.
const HEADER_CAPACITY_BYTES: usize = 512;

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
    /// Identifies the write across calls. By default each call generates a timestamped key.
    pub idempotency_key: Option<&'a str>,
    pub durability: Durability,
}

pub(crate) struct Request {
    method: Method,
    target: String,
    pub body: Bytes,
    pub class: RequestClass,
    pub routing_key: RoutingKey,
    /// Selects the replica within a region.
    pub assistant_hash: usize,
    pub token: RequestToken,
    /// Whether the route accepts a `token` field, and `body` has none.
    pub accepts_token_field: bool,
    /// Whether the caller can parse the binary form of the response.
    pub accepts_binary: bool,
    /// Receives the token of a 404, which is a read of the memory's tombstone.
    pub session_token: Option<crate::SessionToken>,
    /// `None` for a read.
    pub attempts: Option<Mutex<WriteAttempts>>,
    /// Whether a response without `Recall-Time` counts as a failure.
    pub requires_time: bool,
    /// Whether the key's time must come from a `Recall-Time` that was requested during the call.
    pub requires_new_time_sample: bool,
    pub write_set: WriteSet,
    /// Without it, each replica generates an id.
    pub request_id: Option<HeaderValue>,
    durability: Option<HeaderValue>,
    if_match: Option<HeaderValue>,
}

impl Request {
    pub fn new(method: Method, target: String) -> Result<Self, Error> {
        check_range("request path length in bytes", target.len(), 1, MAX_TARGET_BYTES)
            .map_err(Error::from_limit)?;
        Ok(Self {
            method,
            target,
            body: Bytes::new(),
            class: RequestClass::Read,
            routing_key: RoutingKey::None,
            assistant_hash: 0,
            token: RequestToken::default(),
            accepts_token_field: false,
            accepts_binary: false,
            session_token: None,
            attempts: None,
            requires_time: false,
            requires_new_time_sample: false,
            write_set: WriteSet::default(),
            request_id: None,
            durability: None,
            if_match: None,
        })
    }

    pub fn for_status() -> Self {
        Self::new(Method::GET, "/v1/status".to_owned()).expect("the path is valid")
    }

    pub fn for_time() -> Self {
        Self { requires_time: true, ..Self::for_status() }
    }

    pub fn with_routing_key(self, routing_key: RoutingKey) -> Self {
        Self { assistant_hash: routing_key.compute_hash(), routing_key, ..self }
    }

    /// For a search, list, count or export of several assistants. The arguments are its body's fields.
    pub fn with_scan_fields(
        self,
        assistants: Option<&AssistantSelection>,
        assistant_prefix: Option<&str>,
        token: Option<&str>,
    ) -> Self {
        let routing_key = match (assistants, assistant_prefix) {
            (None, Some(prefix)) => RoutingKey::Prefix(prefix.to_owned()),
            (Some(AssistantSelection::Named(names)), None) if names.len() == 1 => {
                RoutingKey::Assistant(names[0].clone())
            }
            _ => RoutingKey::None,
        };
        let has_selection = assistants.is_some() || assistant_prefix.is_some();
        let accepts_token_field = has_selection && token.is_none();
        Self { accepts_token_field, ..self.with_routing_key(routing_key) }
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

    /// For a write whose receipt would not show that its timestamp precedes an earlier write.
    pub fn require_new_time_sample(self) -> Self {
        Self { requires_new_time_sample: true, ..self }
    }

    pub fn with_write_set(self, write_set: WriteSet) -> Self {
        Self { write_set, ..self }
    }

    /// Returns the same write, with its key, timestamp and token, for another call.
    pub fn to_repeat(&self) -> Self {
        Self {
            method: self.method.clone(),
            target: self.target.clone(),
            body: Bytes::copy_from_slice(&self.body),
            routing_key: self.routing_key.clone(),
            token: self.token.to_repeat(),
            session_token: self.session_token.clone(),
            attempts: (self.attempts.as_ref()).map(|attempts| attempts.lock().to_repeat().into()),
            write_set: self.write_set.clone(),
            request_id: self.request_id.clone(),
            // A cut-off region could not confirm a copy in another region.
            durability: None,
            if_match: self.if_match.clone(),
            ..*self
        }
    }

    pub fn get_key(&self) -> String {
        self.attempts.as_ref().map(|attempts| attempts.lock().get_key()).unwrap_or_default()
    }

    pub fn get_key_timestamp(&self) -> Timestamp {
        self.attempts.as_ref().map(|attempts| attempts.lock().timestamp).unwrap_or_default()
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
        let parse_key = |key| {
            HeaderValue::from_str(key).map_err(|_| {
                Error::InvalidArgument(format!("idempotency key {key:?} has a control character"))
            })
        };
        let key = options.idempotency_key.map(parse_key).transpose()?;
        let attempts = WriteAttempts::new(key);
        let is_opaque = attempts.is_opaque;
        self.attempts = Some(Mutex::new(attempts));
        if self.class == RequestClass::Read {
            self.class = RequestClass::Write;
        }
        let is_cross_region = options.durability == Durability::Region;
        self.durability = is_cross_region.then(|| HeaderValue::from_static("region"));
        // The attempts of an opaque key have different ETags, so a short stall must not hedge it.
        Ok(self.mark_long_if(is_cross_region || is_opaque))
    }

    pub fn is_in_doubt(&self) -> bool {
        self.attempts.as_ref().is_some_and(|attempts| attempts.lock().is_in_doubt())
    }

    pub fn can_replace_key(&self) -> bool {
        self.attempts.as_ref().is_some_and(|attempts| attempts.lock().can_replace_key())
    }

    /// Returns the error of a call that ends with `cause`.
    pub fn build_error(&self, cause: Failure) -> Error {
        match &self.attempts {
            Some(attempts) if self.is_in_doubt() => {
                let idempotency_key = attempts.lock().get_key();
                Error::Unknown(crate::UnknownOutcome { idempotency_key, cause })
            }
            _ => Error::from_definite_failure(cause),
        }
    }

    pub fn to_message(
        &self,
        authorization: &HeaderValue,
        attempt: Option<Attempt>,
    ) -> message::Request {
        let mut headers = Headers::with_capacity(HEADER_CAPACITY_BYTES);
        headers.insert(Header::Authorization, authorization);
        self.if_match.as_ref().inspect(|value| headers.insert(Header::IfMatch, value));
        self.durability.as_ref().inspect(|value| headers.insert(Header::Durability, value));
        self.request_id.as_ref().inspect(|value| headers.insert(Header::RequestId, value));
        if let Some(attempt) = attempt {
            headers.insert(Header::IdempotencyKey, &attempt.key);
            attempt.key_time.inspect(|time| headers.insert_integer(Header::KeyTime, time.0));
            if attempt.is_first {
                headers.insert(Header::FirstAttempt, "true");
            }
        }
        let mut body = self.body.clone();
        match self.token.get_selected() {
            Some(token) if self.accepts_token_field && token.len() > MAX_TOKEN_HEADER_BYTES => {
                body = append_token_field(&body, &token);
            }
            Some(token) => headers.insert(Header::Token, token),
            None => {}
        }
        let (method, target) = (self.method.clone(), self.target.clone());
        message::Request { head: RequestHead { method, target, headers }, body }
    }
}
