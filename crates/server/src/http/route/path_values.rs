//! The values of the parameters in a request's path.

use std::str::FromStr;

use super::query::{decode_text, parse_value};
use super::{ReadRoute, Route, WriteRoute};
use crate::http::ApiResult;

pub(in crate::http) struct PathValues<'a>(pub(super) matchit::Params<'static, 'a>);

impl PathValues<'_> {
    /// Returns the segment for `{name}` without decoding it. The router omits an empty segment.
    pub fn get_value(&self, name: &str) -> &str {
        self.0.get(name).unwrap_or_default()
    }

    pub fn decode_value(&self, name: &str) -> ApiResult<String> {
        decode_text(name, self.get_value(name))
    }

    pub fn parse_integer<T: FromStr>(&self, name: &str) -> ApiResult<T> {
        parse_value(name, self.get_value(name), "an unsigned integer")
    }

    pub fn build_write(&self, route: WriteRoute) -> ApiResult<Route> {
        Ok(Route::Write { assistant: self.decode_value("assistant")?, route })
    }

    pub fn build_read(&self, build: fn(Option<String>) -> ReadRoute) -> ApiResult<Route> {
        Ok(Route::Read(build(Some(self.decode_value("assistant")?))))
    }

    pub fn build_memory_read(&self, build: fn(String, String) -> ReadRoute) -> ApiResult<Route> {
        Ok(Route::Read(build(self.decode_value("assistant")?, self.decode_value("id")?)))
    }
}
