//! Finds the endpoint of a request in the table.

use std::collections::BTreeMap;
use std::iter;
use std::sync::LazyLock;

use itertools::Itertools;
use recallstore_model::{ErrorCode, StoreError};

use super::path_values::PathValues;
use super::query::substitute_segment;
use super::table::{ENDPOINTS, Endpoint};
use super::{Route, build_unknown_path_error};
use crate::http::ApiResult;

/// The order of the methods in an `Allow` header.
const METHODS: [&str; 6] = ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE"];

static ROUTER: LazyLock<matchit::Router<Vec<&'static Endpoint>>> = LazyLock::new(|| {
    let mut endpoints = BTreeMap::<String, Vec<_>>::new();
    for endpoint in ENDPOINTS {
        for template in list_templates(endpoint.template) {
            endpoints.entry(template).or_default().push(endpoint);
        }
    }
    let mut router = matchit::Router::new();
    for (template, endpoints) in endpoints {
        router.insert(template, endpoints).expect("no two templates conflict");
    }
    router
});

/// Returns `template` with each subset of its parameters left empty, because matchit matches no
/// empty value. An empty id is invalid, and `not_found` would say that the memory is absent.
fn list_templates(template: &str) -> Vec<String> {
    let list_forms =
        |segment| iter::once(segment).chain(str::starts_with(segment, '{').then_some(""));
    let paths = template.split('/').map(list_forms).multi_cartesian_product();
    paths.map(|segments| segments.join("/")).collect()
}

pub(in crate::http) fn parse_route(method: &str, path: &str, query: &str) -> ApiResult<Route> {
    let found = ROUTER.at(path).ok().and_then(|found| {
        let endpoint = found.value.iter().find(|endpoint| endpoint.methods.contains(&method))?;
        Some((endpoint.parse)(&PathValues(found.params)))
    });
    let mut route = found.unwrap_or_else(|| Err(build_route_error(method, path)))?;
    if !query.is_empty() {
        for (name, segment) in route.list_name_segments() {
            substitute_segment(name, segment, query)?;
        }
    }
    Ok(route)
}

/// Returns the value of the `Allow` header for `path`.
pub(in crate::http) fn list_allowed_methods(path: &str) -> String {
    let endpoints = ROUTER.at(path).map_or(&[][..], |found| found.value);
    let is_allowed = |method: &&str| endpoints.iter().any(|each| each.methods.contains(method));
    Vec::from_iter(METHODS.into_iter().filter(is_allowed)).join(", ")
}

fn build_route_error(method: &str, path: &str) -> StoreError {
    let allowed = list_allowed_methods(path);
    let message = match find_replacement(method, path) {
        Some(replacement) => {
            format!("{method} {path} is not supported; use POST {path}{replacement}")
        }
        None if allowed.is_empty() => return build_unknown_path_error(path),
        None => format!("method is {method}, but path {path:?} allows only {allowed:?}"),
    };
    StoreError::new(ErrorCode::MethodNotAllowed, message)
}

/// Returns the path suffix and the body of the `POST` that does what a `DELETE` of `path` suggests.
fn find_replacement(method: &str, path: &str) -> Option<&'static str> {
    match Vec::from_iter(path.split('/').skip(1))[..] {
        _ if method != "DELETE" => None,
        ["v1", "assistants", _] => Some(r#"/erase with the body {"assistant": NAME}"#),
        ["v1", "keys", _] => Some(r#"/revoke with the body {"id": ID}"#),
        ["v1", "cluster", "members", _] => {
            Some(r#"/remove with the body {"name": NAME, "mode": MODE}"#)
        }
        ["v1", "cluster", "audit"] => Some("/cancel"),
        ["v1", "backups", _] => Some("/close"),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::route::ReadRoute;

    #[test]
    fn empty_segments_reach_their_route_as_empty_values() {
        for (path, expected) in [
            ("/v1/assistants//memories/m", ["", "m"]),
            ("/v1/assistants/a/memories/", ["a", ""]),
            ("/v1/assistants//memories/", ["", ""]),
            ("/v1/assistants/%7Ba%7D/memories/{b}", ["{a}", "{b}"]),
        ] {
            let Ok(Route::Read(ReadRoute::Get { assistant, id })) = parse_route("GET", path, "")
            else {
                panic!("{path} is not a get");
            };
            assert_eq!([assistant, id], expected);
        }
    }

    /// The OpenAPI document, and the tests that list routes from it, have only the first method.
    #[test]
    fn an_endpoint_has_no_second_method_but_head() {
        for Endpoint { methods, template, .. } in ENDPOINTS {
            assert!(matches!(methods, [_] | ["GET", "HEAD"]), "{template} has {methods:?}");
        }
    }

    #[test]
    fn a_normalized_path_reaches_no_other_write() {
        for Endpoint { methods, template, .. } in ENDPOINTS {
            match methods[0] {
                "GET" => {}
                "POST" => assert!(!template.ends_with('}'), "{template} ends in a parameter"),
                _ => assert_eq!(*template, "/v1/assistants/{assistant}/memories/{id}"),
            }
        }
    }
}
