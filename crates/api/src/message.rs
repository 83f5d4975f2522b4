//! Requests and the heads of responses, independent of the protocol that carries them.

use bytes::Bytes;
use http::{Method, StatusCode};

use crate::headers::Headers;

#[derive(Clone, Debug)]
pub struct RequestHead {
    pub method: Method,
    /// The percent-encoded path, and then the query after a `?`.
    pub target: String,
    pub headers: Headers,
}

impl RequestHead {
    pub fn from_http(head: &http::request::Parts) -> Self {
        let target = head.uri.path_and_query().map_or("", |target| target.as_str());
        Self {
            method: head.method.clone(),
            target: target.to_owned(),
            headers: Headers::from_http(&head.headers),
        }
    }

    /// Returns the path and the query.
    pub fn split_target(&self) -> (&str, &str) {
        self.target.split_once('?').unwrap_or((&self.target, ""))
    }
}

/// A request whose whole body is in memory.
#[derive(Clone, Debug)]
pub struct Request {
    pub head: RequestHead,
    pub body: Bytes,
}

#[derive(Clone, Debug)]
pub struct ResponseHead {
    pub status: StatusCode,
    pub headers: Headers,
}

impl ResponseHead {
    pub fn from_http(head: &http::response::Parts) -> Self {
        Self { status: head.status, headers: Headers::from_http(&head.headers) }
    }
}
