//! One tenant's slow, large or stalled requests leave the others their share of every resource.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use recallstore_server::reserve_file_descriptors;
use recallstore_testkit::{
    Cluster, DEFAULT_TIMEOUT, ReplicaProcess, Response, try_wait_until, wait_until,
};
use serde_json::{Value, json};

use crate::support::*;

const TEXT_BYTES: usize = 64 << 10;
/// A response with this many memories of `TEXT_BYTES` is oversized, so a tenant can hold only one.
const LARGE_MEMORY_COUNT: usize = 220;
/// Exceeds the connections that the memory budget allows.
const EXCESS_CONNECTION_COUNT: usize = 700;
const HEALTH_REQUEST: &str = "GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n";

/// The large tail keeps the index backlog from refusing the writes that prepare a scenario.
fn start_small_pair() -> Cluster {
    let builder = configure_cluster(1, 2).with_tuning("memory_budget_mb", 16);
    builder.with_tuning("tail_bytes", 64 << 20).with_tuning("worker_threads", 1).start().unwrap()
}

/// Sends requests with a key for the prefix `name`, in which `A` stands for the assistant `name`.
struct TenantClient<'a> {
    replica: &'a ReplicaProcess,
    name: &'static str,
    authorization: String,
}

impl<'a> TenantClient<'a> {
    fn new(replica: &'a ReplicaProcess, name: &'static str) -> Self {
        let request = json!({"role": "write", "prefix": name});
        let created = replica.send_json("POST /v1/keys", request).expect_ok();
        Self { replica, name, authorization: format!("Bearer {}", get_string(&created, "key")) }
    }

    fn expand_route(&self, route: &str) -> String {
        route.replacen(" A", &format!(" /v1/assistants/{}", self.name), 1)
    }

    fn send_json(&self, route: &str, body: impl ToString) -> Response {
        let request = self.replica.build_route(&self.expand_route(route)).with_body(body);
        request.with_header("authorization", &self.authorization).send_once()
    }

    /// Sends a batch that applies `operation` to the ids from 0 to `memory_count`.
    fn send_batch(&self, operation: &Value, memory_count: usize) -> Response {
        let mut operations = vec![operation.clone(); memory_count];
        for (index, operation) in operations.iter_mut().enumerate() {
            operation["id"] = index.to_string().into();
        }
        self.send_json("POST A/batch", json!({"operations": operations}))
    }

    fn put_large_memories(&self, memory_count: usize) {
        let text = generate_text(0, TEXT_BYTES);
        let operation = json!({"op": "put", "text": text, "embedding": null});
        self.send_batch(&operation, memory_count).expect_ok();
    }

    /// Sends the head of a request whose body has `body_bytes`.
    fn send_head(&self, route: &str, body_bytes: usize) -> TcpStream {
        let head = format!(
            "{} HTTP/1.1\r\nHost: h\r\nAuthorization: {}\r\nContent-Length: {body_bytes}\r\n\r\n",
            self.expand_route(route),
            self.authorization
        );
        open_connection(self.replica.address, head.as_bytes())
    }

    /// Sends a request without reading its response.
    fn start_request(&self, route: &str, body: &Value) -> TcpStream {
        let body = body.to_string();
        let mut stream = self.send_head(route, body.len());
        stream.write_all(body.as_bytes()).unwrap();
        stream
    }
}

/// Returns random text of two letters, in which a substring search has many partial matches.
fn generate_text(seed: u64, byte_count: usize) -> String {
    let mut rng = fastrand::Rng::with_seed(seed);
    (0..byte_count).map(|_| rng.char('a'..='b')).collect()
}

fn open_connection(address: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(DEFAULT_TIMEOUT)).unwrap();
    stream.write_all(bytes).unwrap();
    stream
}

/// Whether the server has neither answered nor closed the connection.
fn is_pending(stream: &TcpStream) -> bool {
    stream.set_nonblocking(true).unwrap();
    let result = stream.peek(&mut [0]);
    stream.set_nonblocking(false).unwrap();
    result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Returns the status of the next response, and whether all of its body arrived.
fn read_response(stream: &TcpStream) -> (u16, bool) {
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map(Result::unwrap);
    let head: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let is_complete = reader.read_exact(&mut vec![0; length.parse().unwrap()]).is_ok();
    (head[0].split(' ').nth(1).unwrap().parse().unwrap(), is_complete)
}

fn read_cpu_seconds(replica: &ReplicaProcess) -> f64 {
    let metrics = replica.send_empty("GET /metrics").text;
    let value = metrics.lines().find_map(|line| line.strip_prefix("process_cpu_seconds_total "));
    value.unwrap().parse().unwrap()
}

#[test]
fn slow_deletes_and_prefix_scans_leave_threads_to_other_tenants() {
    let cluster = start_small_pair();
    let [busy, other] = ["busy", "other"].map(|name| TenantClient::new(&cluster["r1-1"], name));
    busy.put_large_memories(LARGE_MEMORY_COUNT);
    other.send_json("PUT A/memories/m", json!({"text": "note", "metadata": {"a": 1}})).expect_ok();

    let conditions = (1..1000).map(|seed| json!({"$text": {"$contains": generate_text(seed, 40)}}));
    let filter = json!({"$or": Value::from_iter(conditions)});
    let delete = json!({"filter": filter});
    let scan = json!({"filter": filter, "assistant_prefix": "busy"});
    let mut slow = Vec::from_iter((0..16).map(|_| busy.start_request("POST A/delete", &delete)));
    slow.extend((0..4).map(|_| busy.start_request("POST /v1/list", &scan)));
    let start_seconds = read_cpu_seconds(busy.replica);
    wait_until("the slow requests run", || read_cpu_seconds(busy.replica) > start_seconds + 0.5);

    let query = json!({"text": "note", "assistant_prefix": "other"});
    assert_eq!(other.send_json("POST /v1/search", query).expect_ok()["results"][0]["id"], "m");
    other.send_json("GET A/memories/m/trace", "").expect_ok();
    let deletion = other.send_json("POST A/delete", json!({"filter": {"a": 1}})).expect_ok();
    assert_eq!(deletion["deleted_count"], 1);
    assert!(slow.iter().all(is_pending), "the other tenant waited for a slow request");
}

#[test]
fn stalled_uploads_leave_memory_to_other_tenants_and_are_refused() {
    let cluster = start_small_pair();
    let [busy, other] = ["busy", "other"].map(|name| TenantClient::new(&cluster["r1-1"], name));
    let body = vec![b' '; (32 << 20) - 1];
    let uploads = [(); 4].map(|()| {
        let mut stream = busy.send_head("POST A/batch", body.len() + 1);
        // The server does not read the bodies that wait for memory.
        stream.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
        _ = stream.write_all(&body);
        stream
    });
    other.put_large_memories(16);
    other.put_large_memories(LARGE_MEMORY_COUNT);
    assert_eq!(read_response(&uploads[0]), (429, true));
}

#[test]
fn an_unread_response_holds_its_tenants_memory_until_it_is_aborted() {
    let cluster = start_small_pair();
    let [busy, other] = ["busy", "other"].map(|name| TenantClient::new(&cluster["r1-1"], name));
    let list = json!({"limit": LARGE_MEMORY_COUNT});
    let [busy_unread, other_unread] = [&busy, &other].map(|tenant| {
        tenant.put_large_memories(LARGE_MEMORY_COUNT);
        let stream = tenant.start_request("POST A/list", &list);
        stream.peek(&mut [0]).unwrap();
        stream
    });
    let waiting = busy.start_request("POST A/list", &list);
    busy.send_json("GET A/memories/0", "").expect_ok();

    assert_eq!(read_response(&waiting), (200, true));
    assert_eq!(read_response(&busy_unread), (200, false));
    assert_eq!(read_response(&other_unread), (200, true));
}

#[test]
fn an_update_of_large_memories_counts_what_it_reads() {
    let cluster = start_small_pair();
    let tenant = TenantClient::new(&cluster["r1-1"], "a");
    tenant.put_large_memories(LARGE_MEMORY_COUNT);
    let unread = tenant.start_request("POST A/list", &json!({"limit": LARGE_MEMORY_COUNT}));
    unread.peek(&mut [0]).unwrap();

    let update = json!({"op": "update", "metadata": {"a": 1}});
    tenant.send_batch(&update, LARGE_MEMORY_COUNT).expect_ok();
    assert_eq!(read_response(&unread), (200, false), "the update needed no memory");

    let list = json!({"limit": 1000, "filter": {"a": 1}});
    let request = tenant.replica.build_route("POST A/list").with_body(list).with_http2();
    let expected = json!(vec![generate_text(0, TEXT_BYTES); LARGE_MEMORY_COUNT]);
    assert!(collect_field(&request.send().expect_ok()["memories"], "text") == expected);
}

#[test]
fn excess_connections_evict_only_those_of_the_tenant_with_the_most() {
    reserve_file_descriptors();
    let cluster = start_small_pair();
    let replica = &cluster["r1-1"];
    let [busy, other] = ["busy", "other"].map(|name| TenantClient::new(replica, name));
    let mut oldest = other.send_head("GET /v1/status", 0);
    assert_eq!(read_response(&oldest), (200, true));

    let openers: [&dyn Fn() -> TcpStream; 3] = [
        &|| open_connection(replica.address, b""),
        &|| open_connection(replica.address, b"GET /healthz HTTP/1.1\r\nUnfinished: "),
        &|| busy.send_head("POST A/memories", 100),
    ];
    for open_stalled in openers {
        let stalled = Vec::from_iter((0..EXCESS_CONNECTION_COUNT).map(|_| open_stalled()));
        wait_until("a stalled connection is closed", || !stalled.iter().all(is_pending));
        let probe = open_connection(replica.address, HEALTH_REQUEST.as_bytes());
        assert_eq!(read_response(&probe), (200, true));
        oldest.write_all(HEALTH_REQUEST.as_bytes()).unwrap();
        assert_eq!(read_response(&oldest), (200, true));
        assert!(is_pending(stalled.last().unwrap()));
    }
}

#[test]
fn idle_connections_are_evicted_instead_of_an_export() {
    reserve_file_descriptors();
    let cluster = start_small_pair();
    let tenant = TenantClient::new(&cluster["r1-1"], "a");
    tenant.put_large_memories(LARGE_MEMORY_COUNT);
    let export = tenant.start_request("POST /v1/export", &json!({"assistant_prefix": "a"}));
    export.peek(&mut [0]).unwrap();

    let idle = Vec::from_iter((0..EXCESS_CONNECTION_COUNT).map(|_| {
        let stream = tenant.send_head("GET /healthz", 0);
        assert_eq!(read_response(&stream), (200, true));
        stream
    }));
    assert!(!is_pending(&idle[0]));
    // A chunked body ends with a chunk of length 0.
    assert!(BufReader::new(export).lines().any(|line| line.unwrap() == "0"));
}

#[test]
fn idle_connections_to_the_peer_port_do_not_exclude_a_peer() {
    reserve_file_descriptors();
    let cluster = start_pair();
    cluster["r1-1"].kill();
    // Waiting for the handshake timeouts of all these would take over 40 s.
    let idle =
        Vec::from_iter((0..3600).map(|_| open_connection(cluster["r1-2"].peer_address, b"")));
    cluster["r1-1"].start();
    let is_ready = || Ok(cluster["r1-1"].is_ready());
    try_wait_until("r1-1 has reached its peer", Duration::from_secs(30), is_ready).unwrap();
    drop(idle);
}

#[test]
fn a_request_head_is_limited_before_authentication() {
    let cluster = start_pair();
    let head = format!("{:x<32768}", "GET /healthz HTTP/1.1\r\nUnfinished: ");
    let stream = open_connection(cluster["r1-1"].address, head.as_bytes());
    assert_eq!(read_response(&stream), (431, true));
}

#[test]
fn unread_http2_streams_without_a_key_are_refused_beyond_their_share() {
    /// The preface, and a SETTINGS frame with a stream window of 0, which blocks every response.
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\0";
    const HEALTH_HEADER_BLOCK: &[u8] = b"\x82\x86\x04\x08/healthz";
    const STREAM_COUNT: u32 = 100;
    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const END_STREAM_AND_HEADERS: u8 = 5;
    const REFUSED_STREAM: [u8; 4] = [0, 0, 0, 7];

    let cluster = start_small_pair();
    let mut requests = PREFACE.to_vec();
    for stream_index in 0..STREAM_COUNT {
        requests.extend([0, 0, HEALTH_HEADER_BLOCK.len() as u8, HEADERS, END_STREAM_AND_HEADERS]);
        requests.extend((2 * stream_index + 1).to_be_bytes());
        requests.extend(HEALTH_HEADER_BLOCK);
    }
    let connections = [(); 12].map(|()| {
        let mut stream = open_connection(cluster["r1-1"].address, &requests);
        let (mut answered_count, mut refused_count) = (0, 0);
        while answered_count + refused_count < STREAM_COUNT {
            let mut header = [0; 9];
            stream.read_exact(&mut header).unwrap();
            let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
            stream.read_exact(&mut payload).unwrap();
            answered_count += u32::from(header[3] == HEADERS);
            refused_count += u32::from(header[3] == RST_STREAM && payload == REFUSED_STREAM);
        }
        (stream, answered_count)
    });
    // Half of the 2,176 streams that the budget allows, and the first stream of each connection.
    assert_eq!(connections.each_ref().map(|(_, count)| *count)[9..], [100, 99, 1]);
    cluster["r1-1"].build_put("m", "note").with_http2().send_once().expect_ok();
}

/// A proxy reports a reset stream as 500, which leaves the outcome of a write unknown.
#[test]
fn concurrent_http2_writes_succeed_up_to_their_share_and_then_get_a_refusal() {
    let cluster = start_small_pair();
    let (address, key) = (cluster["r1-1"].address, cluster.admin_key());
    let send_writes = async {
        let mut writes = Vec::new();
        for _ in 0..12 {
            let stream = tokio::net::TcpStream::connect(address).await?;
            let (mut sender, mut connection) = h2::client::handshake(stream).await?;
            let mut pings = connection.ping_pong().unwrap();
            tokio::spawn(connection);
            for _ in 0..100 {
                let request =
                    http::Request::post(format!("http://{address}/v1/assistants/a/memories"));
                let request = request.header("authorization", format!("Bearer {key}")).body(())?;
                sender = sender.ready().await?;
                writes.push(sender.send_request(request, false)?);
            }
            // A ping can overtake queued requests, but the next one cannot.
            for _ in 0..2 {
                pings.ping(h2::Ping::opaque()).await?;
            }
        }
        // Half of the 2,176 streams that the budget allows are now waiting for their bodies.
        let (excess_response, _upload) = writes.pop().unwrap();
        assert_eq!(excess_response.await?.status(), 429);
        writes.truncate(600);
        for (_, upload) in &mut writes {
            upload.send_data(r#"{"text": "note"}"#.into(), true)?;
        }
        for (response, _) in writes {
            assert_eq!(response.await?.status(), 200);
        }
        anyhow::Ok(())
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime
        .block_on(async { tokio::time::timeout(DEFAULT_TIMEOUT, send_writes).await })
        .unwrap()
        .unwrap();
}
