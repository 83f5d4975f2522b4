//! Requests and assertions that the scenarios share.

use std::fs;
use std::path::Path;

use recallstore_testkit::{Cluster, ClusterBuilder, ReplicaProcess, Request, Response, wait_until};
use serde_json::{Value, json};

pub fn configure_cluster(region_count: usize, replicas_per_region: usize) -> ClusterBuilder {
    ClusterBuilder::new(env!("CARGO_BIN_EXE_recallstore"))
        .with_topology(region_count, replicas_per_region)
        .with_tuning("memory_budget_mb", 256)
}

/// Starts `r1-1` and `r1-2`.
pub fn start_pair() -> Cluster {
    configure_cluster(1, 2).start().unwrap()
}

/// A `route` is a method and a path, in which a leading `A` stands for `/v1/assistants/a`.
pub trait ReplicaRequests {
    fn build_route(&self, route: &str) -> Request;

    #[track_caller]
    fn send_empty(&self, route: &str) -> Response {
        self.build_route(route).send()
    }

    #[track_caller]
    fn send_json(&self, route: &str, body: impl ToString) -> Response {
        self.build_route(route).with_body(body).send()
    }

    fn build_put(&self, id: &str, text: &str) -> Request {
        self.build_route(&format!("PUT A/memories/{id}")).with_body(json!({"text": text}))
    }

    #[track_caller]
    fn put_text(&self, id: &str, text: &str) -> Value {
        self.build_put(id, text).send().expect_ok()
    }

    /// Builds a batch that puts the memories `PREFIX-0`, `PREFIX-1`, ...
    fn build_batch(&self, prefix: &str, memory_count: usize) -> Request {
        let build_put = |index| {
            let text = format!("note {index} about topic {}", index % 7);
            json!({"op": "put", "id": format!("{prefix}-{index}"), "text": text, "metadata": {"index": index}})
        };
        let operations: Value = (0..memory_count).map(build_put).collect();
        self.build_route("POST A/batch").with_body(json!({"operations": operations}))
    }

    #[track_caller]
    fn put_batch(&self, prefix: &str, memory_count: usize) -> Response {
        self.build_batch(prefix, memory_count).send()
    }

    fn build_erase(&self, assistant: &str) -> Request {
        self.build_route(&format!("POST /v1/assistants/{assistant}/erase"))
            .with_body(json!({"assistant": assistant}))
    }

    fn build_revocation(&self, key_id: &str) -> Request {
        self.build_route(&format!("POST /v1/keys/{key_id}/revoke")).with_body(json!({"id": key_id}))
    }

    /// Returns `None` for a 404.
    #[track_caller]
    fn get_text(&self, id: &str) -> Option<String> {
        let response = self.send_empty(&format!("GET A/memories/{id}"));
        (response.status != 404).then(|| get_string(&response.expect_ok(), "text").to_owned())
    }
}

impl ReplicaRequests for ReplicaProcess {
    fn build_route(&self, route: &str) -> Request {
        let route = route.replacen(" A", " /v1/assistants/a", 1);
        let (method, path) = route.split_once(' ').unwrap();
        self.build_request(method, path)
    }
}

#[track_caller]
pub fn get_string<'a>(object: &'a Value, key: &str) -> &'a str {
    object[key].as_str().unwrap_or_else(|| panic!("{object} has no string {key}"))
}

/// Concatenates all files under `path`. The scan restarts if a file is removed or renamed
/// meanwhile, because its content may have moved to a file that the scan has not listed.
pub fn read_files(path: &Path) -> Vec<u8> {
    let mut content = Vec::new();
    wait_until("a scan reads every file that it lists", || {
        content.clear();
        append_files(path, &mut content).is_ok()
    });
    content
}

fn append_files(path: &Path, content: &mut Vec<u8>) -> std::io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| append_files(&entry?.path(), content))
    } else {
        fs::read(path).map(|bytes| content.extend(bytes))
    }
}

/// Returns the array of each element's `key`.
#[track_caller]
pub fn collect_field(array: &Value, key: &str) -> Value {
    array.as_array().unwrap().iter().map(|element| element[key].clone()).collect()
}

/// Checks the whole error form, and that the message contains `fragment`.
#[track_caller]
pub fn assert_error(response: &Response, status: u16, code: &str, fragment: &str) {
    let error = &response.json["error"];
    assert_eq!(
        (response.status, error["code"].as_str()),
        (status, Some(code)),
        "{}",
        response.text
    );
    assert!(get_string(error, "message").contains(fragment), "{error} lacks {fragment:?}");
    assert!(response.text.len() < 4096, "the error has {} bytes", response.text.len());
    assert_eq!(error["outcome"], if status == 504 { "unknown" } else { "refused" });
    assert_eq!(error["retryable"], matches!(status, 421 | 429 | 503 | 504));
    assert_eq!(response.get_header("retry-after").is_some(), matches!(status, 429 | 503));
}

#[track_caller]
pub fn wait_until_unreachable(replica: &ReplicaProcess, peer_count: usize) {
    wait_until(&format!("{} cannot reach {peer_count} peers", replica.name), || {
        let status = replica.get_status();
        let peers = status["peers"].as_array().unwrap().iter();
        peers.filter(|peer| peer["state"] == "unreachable").count() == peer_count
    });
}

/// Returns the results of a vector, a filtered and a hybrid search over the memories of `put_batch`.
#[track_caller]
pub fn run_searches(replica: &ReplicaProcess) -> [Value; 3] {
    let cases =
        [(json!({}), None), (json!({"index": {"$gte": 3}}), None), (json!({}), Some("topic 5"))];
    cases.map(|(filter, keywords)| {
        let query =
            json!({"text": "note about topic 3", "keywords": keywords, "k": 200, "filter": filter});
        let response = replica.build_route("POST A/search").with_body(query).send_once();
        response.expect_ok()["results"].take()
    })
}

/// Checks that the running replicas converge to clean, equal audits and identical search answers.
#[track_caller]
pub fn assert_converged(cluster: &Cluster, row_count: usize) {
    let mut answers = Vec::new();
    // A purge can write merging updates at any time, which change origins and sequences.
    wait_until("no replica commits an entry during the audits and searches", || {
        cluster.wait_until_converged();
        answers = Vec::from_iter(cluster.iter_running().map(|replica| {
            let audit = replica.send_empty("POST /v1/audit").expect_ok();
            assert!(
                audit["ok"] == true && audit["violations"] == json!([]),
                "{}: {audit}",
                replica.name
            );
            assert_eq!(audit["row_count"], row_count, "{}", replica.name);
            (audit, run_searches(replica))
        }));
        let watermark = &answers[0].0["watermark"];
        cluster.iter_running().zip(&answers).all(|(replica, (audit, _))| {
            audit["watermark"] == *watermark && replica.get_status()["watermark"] == *watermark
        })
    });
    for (replica, actual) in cluster.iter_running().zip(&answers) {
        assert_eq!(actual, &answers[0], "{}", replica.name);
    }
}
