use std::collections::BTreeSet;

use super::*;
use crate::http::route::list_allowed_methods;

/// Returns the requests that the router accepts and `paths` does not describe.
///
/// A `match` cannot be enumerated, so this probes it: it extends each prefix of a described path by
/// up to three of the string literals in the router's slice patterns.
fn find_undescribed_routes(paths: &Value) -> BTreeSet<String> {
    let patterns = include_str!("../route.rs").lines().filter(|line| line.contains(", ["));
    let literals = patterns.flat_map(|line| line.split('"').skip(1).step_by(2));
    let mut segments: BTreeSet<_> =
        literals.filter(|text| text.starts_with(char::is_lowercase)).collect();
    segments.insert("{parameter}");

    let templates = paths.as_object().unwrap();
    let mut candidates = BTreeSet::new();
    for template in templates.keys() {
        let ends = template.match_indices('/').map(|(index, _)| index).chain([template.len()]);
        candidates.extend(ends.map(|end| template[..end].to_owned()));
    }
    let mut undescribed = BTreeSet::new();
    let mut pending: Vec<_> = candidates.into_iter().map(|path| (path, 3)).collect();
    while let Some((path, remaining_depth)) = pending.pop() {
        let methods = list_allowed_methods(&path);
        for method in methods.split_terminator(", ") {
            // HEAD is implied by GET.
            let key = method.replace("HEAD", "GET").to_lowercase();
            let mut described = templates.iter().filter(|(_, item)| item.get(&key).is_some());
            if !described.any(|(template, _)| matches_template(&path, template)) {
                undescribed.insert(format!("{method} {path}"));
            }
        }
        if remaining_depth > 0 {
            let extend_path = |segment| (format!("{path}/{segment}"), remaining_depth - 1);
            pending.extend(segments.iter().map(extend_path));
        }
    }
    undescribed
}

fn matches_template(path: &str, template: &str) -> bool {
    let mut pairs = path.split('/').zip(template.split('/'));
    path.split('/').count() == template.split('/').count()
        && pairs.all(|(actual, expected)| actual == expected || expected.starts_with('{'))
}

#[test]
fn every_route_is_described() {
    let undescribed = find_undescribed_routes(&build_document(4)["paths"]);
    assert!(undescribed.is_empty(), "add these to operations.rs: {undescribed:?}");
}

#[test]
fn missing_path_and_missing_method_are_detected() {
    let mut paths = build_document(4)["paths"].take();
    paths.as_object_mut().unwrap().remove("/v1/index/rebuild");
    paths["/v1/assistants/{assistant}/memories/{id}"].as_object_mut().unwrap().remove("patch");
    let undescribed = find_undescribed_routes(&paths);
    assert!(undescribed.contains("POST /v1/index/rebuild"));
    assert!(undescribed.contains("PATCH /v1/assistants/{assistant}/memories/{id}"));
}
