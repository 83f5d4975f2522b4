//! The framed protocol has the limits of HTTP, and a faulty client affects only its own connection.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use recallstore_client::api::headers::{Header, Headers};
use recallstore_framed::{
    ClientFrame, MAX_FRAME_BYTES, MAX_INLINE_BODY_BYTES, PREFACE, STREAM_WINDOW_BYTES, ServerFrame,
    StreamId, append_frame, decode_frame,
};
use recallstore_testkit::{Cluster, DEFAULT_TIMEOUT, ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::support::*;

const TEXT_BYTES: usize = 64 << 10;
/// A response with this many memories of `TEXT_BYTES` is oversized, so a tenant can hold only one.
const LARGE_MEMORY_COUNT: usize = 220;
const NOTE: &str = r#"{"text": "note"}"#;

/// An owned copy of a `ServerFrame`.
#[derive(Debug, PartialEq)]
enum Event {
    Response { id: StreamId, status: u16, headers: Headers, body: Vec<u8>, is_last: bool },
    Data { id: StreamId, bytes: Vec<u8>, is_last: bool },
    Continue(StreamId),
    Refuse(StreamId),
    Abort(StreamId),
    Pong,
    Close { last_id: StreamId, reason: String },
}

struct RawClient {
    socket: TcpStream,
    headers: Headers,
    last_id: StreamId,
}

impl RawClient {
    fn connect(replica: &ReplicaProcess, api_key: &str) -> Self {
        let mut socket = TcpStream::connect(replica.address).unwrap();
        socket.set_read_timeout(Some(DEFAULT_TIMEOUT)).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.write_all(PREFACE).unwrap();
        let mut preface = [0; PREFACE.len()];
        socket.read_exact(&mut preface).unwrap();
        assert_eq!(preface, PREFACE);
        let mut headers = Headers::default();
        headers.insert(Header::Authorization, format!("Bearer {api_key}"));
        Self { socket, headers, last_id: 0 }
    }

    fn send_frame(&mut self, frame: ClientFrame<'_>) {
        self.socket.write_all(&encode_frame(frame)).unwrap();
    }

    fn encode_request(&mut self, route: &str, body: &str, deferred_byte_count: usize) -> Vec<u8> {
        let route = route.replacen(" A", " /v1/assistants/a", 1);
        let (method, target) = route.split_once(' ').unwrap();
        self.last_id += 1;
        let (id, headers, body) = (self.last_id, self.headers.as_encoded(), body.as_bytes());
        encode_frame(ClientFrame::Request {
            id,
            method,
            target,
            headers,
            body,
            deferred_byte_count,
        })
    }

    fn start_request(&mut self, route: &str, body: &str) -> StreamId {
        let frame = self.encode_request(route, body, 0);
        self.socket.write_all(&frame).unwrap();
        self.last_id
    }

    fn start_deferred_request(&mut self, route: &str, byte_count: usize) -> StreamId {
        let frame = self.encode_request(route, "", byte_count);
        self.socket.write_all(&frame).unwrap();
        self.last_id
    }

    /// Starts a write that stays open until `finish_write`.
    #[track_caller]
    fn start_open_write(&mut self) -> StreamId {
        let id = self.start_deferred_request("POST A/memories", NOTE.len());
        assert_eq!(self.read_event(), Event::Continue(id));
        id
    }

    #[track_caller]
    fn finish_write(&mut self, id: StreamId) -> (u16, Value) {
        self.send_frame(ClientFrame::Data { id, bytes: NOTE.as_bytes() });
        self.read_response(id)
    }

    #[track_caller]
    fn send_request(&mut self, route: &str, body: &str) -> (u16, Value) {
        let id = self.start_request(route, body);
        self.read_response(id)
    }

    /// The next frame must be the whole response to `expected_id`.
    #[track_caller]
    fn read_response(&mut self, expected_id: StreamId) -> (u16, Value) {
        match self.read_event() {
            Event::Response { id, status, body, is_last: true, .. } if id == expected_id => {
                (status, serde_json::from_slice(&body).unwrap_or_default())
            }
            event => panic!("expected response {expected_id}, but got {event:?}"),
        }
    }

    #[track_caller]
    fn read_event(&mut self) -> Event {
        self.try_read_event().unwrap()
    }

    fn try_read_event(&mut self) -> io::Result<Event> {
        let mut length = [0; 4];
        self.socket.read_exact(&mut length)?;
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        self.socket.read_exact(&mut bytes)?;
        Ok(match decode_frame(&bytes)? {
            ServerFrame::Response { id, status, headers, total_byte_count, body } => {
                let is_last = total_byte_count == Some(body.len());
                let headers = Headers::decode(headers).unwrap();
                Event::Response { id, status, headers, body: body.to_vec(), is_last }
            }
            ServerFrame::Data { id, bytes, is_last } => {
                Event::Data { id, bytes: bytes.to_vec(), is_last }
            }
            ServerFrame::Continue { id } => Event::Continue(id),
            ServerFrame::Refuse { id } => Event::Refuse(id),
            ServerFrame::Abort { id } => Event::Abort(id),
            ServerFrame::Pong => Event::Pong,
            ServerFrame::Close { last_id, reason } => {
                Event::Close { last_id, reason: reason.to_owned() }
            }
        })
    }

    /// Reads a response's body until `byte_count` bytes or its end have arrived.
    #[track_caller]
    fn read_body(&mut self, byte_count: usize) -> Vec<u8> {
        let (mut body, mut has_ended) = (Vec::new(), false);
        while body.len() < byte_count && !has_ended {
            let (Event::Response { status: 200, body: bytes, is_last, .. }
            | Event::Data { bytes, is_last, .. }) = self.read_event()
            else {
                panic!("the response has failed after {} bytes", body.len())
            };
            body.extend(bytes);
            has_ended = is_last;
        }
        body
    }

    #[track_caller]
    fn assert_closed(&mut self) {
        let kind = self.try_read_event().unwrap_err().kind();
        assert!(matches!(kind, io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset));
    }
}

fn encode_frame(frame: ClientFrame<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_frame(&mut bytes, &frame);
    bytes
}

/// The large memtable keeps the index backlog from refusing the writes that prepare a scenario.
fn start_small_pair() -> Cluster {
    let builder = configure_cluster(1, 2).with_tuning("memory_budget_mb", 16);
    builder.with_tuning("tail_bytes", 64 << 20).with_tuning("worker_threads", 2).start().unwrap()
}

fn connect_as_admin(cluster: &Cluster) -> RawClient {
    RawClient::connect(&cluster["r1-1"], cluster.admin_key())
}

fn add_large_memories(replica: &ReplicaProcess) {
    let operation = json!({"op": "add", "text": "x".repeat(TEXT_BYTES), "embedding": null});
    let operations: Value = vec![operation; LARGE_MEMORY_COUNT].into();
    replica.send_json("POST A/batch", json!({"operations": operations})).expect_ok();
}

fn count_memories(replica: &ReplicaProcess) -> Value {
    replica.send_json("POST A/count", "{}").expect_ok()["count"].take()
}

#[test]
fn a_batch_of_requests_gets_the_answers_and_headers_of_http() {
    let cluster = start_pair();
    cluster["r1-1"].put_text("m", "note");
    let routes = ["GET A/memories/m", "GET A/memories/absent", "DELETE /v1/status", "GET /ui/a.b"];
    let mut client = connect_as_admin(&cluster);
    // There are more than one poll executes, so the later ones get tasks.
    let batch = (0..120).flat_map(|index| client.encode_request(routes[index % 4], "", 0));
    let batch = Vec::from_iter(batch);
    client.socket.write_all(&batch).unwrap();
    let http_responses = routes.map(|route| cluster["r1-1"].send_empty(route));
    let mut answered_ids = Vec::from_iter((0..120).map(|_| {
        let Event::Response { id, status, headers, body, is_last: true } = client.read_event()
        else {
            panic!("a short response has one frame")
        };
        let (expected, json) = (&http_responses[(id as usize - 1) % 4], body);
        let json: Value = serde_json::from_slice(&json).unwrap();
        assert_eq!(status, expected.status);
        assert_eq!(
            [&json["text"], &json["error"]],
            [&expected.json["text"], &expected.json["error"]]
        );
        for header in [Header::EntityTag, Header::Allow, Header::Shard, Header::ContentType] {
            let name = header.to_http_name();
            assert_eq!(headers.get_text(header).as_deref(), expected.get_header(name.as_str()));
        }
        assert!(headers.contains(Header::RequestId));
        id
    }));
    answered_ids.sort_unstable();
    assert!(answered_ids.into_iter().eq(1..=120));
}

#[test]
fn a_malformed_frame_closes_only_its_connection_and_names_the_fault() {
    let cluster = start_pair();
    let mut bystander = connect_as_admin(&cluster);
    let open_write = bystander.start_open_write();
    let encode_request = |id, method, target, headers, body, deferred_byte_count| {
        encode_frame(ClientFrame::Request {
            id,
            method,
            target,
            headers,
            body,
            deferred_byte_count,
        })
    };
    let long_body = vec![b' '; MAX_INLINE_BODY_BYTES + 1];
    for (bytes, fault) in [
        ((MAX_FRAME_BYTES as u32 + 1).to_le_bytes().to_vec(), "the limit is"),
        (b"\0\0\0\0".to_vec(), "malformed"),
        (b"\x01\0\0\0\x63".to_vec(), "malformed"),
        (b"\x02\0\0\0\x04\0".to_vec(), "malformed"),
        (b"\x04\0\0\0\0\x02\x7fG".to_vec(), "malformed"),
        (encode_request(1, "GET", "/healthz", b"", b"", 0), "does not increase"),
        (encode_request(2, "G T", "/healthz", b"", b"", 0), "malformed method"),
        (encode_request(2, "GET", "x/v1/status", b"", b"", 0), "malformed method"),
        (encode_request(2, "GET", "/healthz", b"\x0d\x01\0\0\0\n", b"", 0), "malformed method"),
        (encode_request(2, "GET", "/healthz", b"\x0d\x09\0\0\0a", b"", 0), "malformed method"),
        (encode_request(2, "GET", "/healthz", b"", &long_body, 0), "must be deferred"),
        (encode_request(2, "GET", "/healthz", b"", b"{", 1), "must be deferred"),
        (encode_frame(ClientFrame::Data { id: 1, bytes: &[b' '; NOTE.len() + 1] }), "asked for"),
    ] {
        let mut client = connect_as_admin(&cluster);
        client.start_open_write();
        client.socket.write_all(&bytes).unwrap();
        let Event::Close { last_id: 1, reason } = client.read_event() else { panic!("{fault}") };
        assert!(reason.contains(fault), "{reason}");
        client.assert_closed();
    }
    let mut other_version = TcpStream::connect(cluster["r1-1"].address).unwrap();
    other_version.write_all(&[0xff; PREFACE.len()]).unwrap();
    assert_eq!(other_version.read(&mut [0]).unwrap(), 0);

    assert_eq!(bystander.finish_write(open_write).0, 200);
    assert_eq!(count_memories(&cluster["r1-1"]), 1);
}

#[test]
fn corrupt_requests_do_not_stop_the_replica() {
    let (cluster, mut rng) = (start_pair(), fastrand::Rng::with_seed(1));
    for _ in 0..400 {
        let mut client = connect_as_admin(&cluster);
        let mut bytes = [
            client.encode_request("POST A/search?full_watermark=true", r#"{"text": "note"}"#, 0),
            client.encode_request("POST A/list", "", usize::MAX),
            encode_frame(ClientFrame::Credit { id: 1, byte_count: usize::MAX }),
            encode_frame(ClientFrame::Cancel { id: 2 }),
        ]
        .concat();
        let index = rng.usize(..bytes.len());
        bytes[index] = rng.u8(..);
        client.socket.write_all(&bytes).unwrap();
        client.socket.shutdown(std::net::Shutdown::Write).unwrap();
        while client.try_read_event().is_ok() {}
    }
    assert_eq!(connect_as_admin(&cluster).send_request("POST A/memories", NOTE).0, 200);
}

#[test]
fn each_request_is_authorized_with_its_own_key() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let create_key = |request: Value| replica.send_json("POST /v1/keys", request).expect_ok();
    let scoped = create_key(json!({"role": "write", "prefix": "a"}));
    let limited = create_key(json!({"role": "read", "rate_limit": 1}));
    let mut client = RawClient::connect(replica, get_string(&scoped, "key"));
    assert_eq!(client.send_request("POST A/memories", NOTE).0, 200);
    assert_eq!(client.send_request("POST /v1/assistants/b/memories", NOTE).0, 403);
    assert_eq!(client.send_request("POST /peer/gossip", "").0, 404);

    let open_write = client.start_open_write();
    replica.build_revocation(get_string(&scoped, "id")).send().expect_ok();
    assert_eq!(client.finish_write(open_write).0, 401);
    assert_eq!(client.send_request("POST A/count", "").0, 401);

    client.headers.insert(Header::Authorization, format!("Bearer {}", get_string(&limited, "key")));
    assert_eq!(client.send_request("POST A/count", "").1["count"], 1);
    wait_until("the rate limit applies", || client.send_request("POST A/count", "").0 == 429);
    client.headers.remove(Header::Authorization);
    assert_eq!(client.send_request("POST A/count", "").0, 401);
}

#[test]
fn heads_and_bodies_have_the_limits_of_http() {
    let cluster = start_pair();
    let mut client = connect_as_admin(&cluster);
    assert_eq!(client.send_request(&format!("GET /{}", "x".repeat(32 << 10)), "").0, 431);
    for (route, byte_count) in [("POST A/batch", (32 << 20) + 1), ("GET /healthz", (8 << 10) + 1)] {
        let id = client.start_deferred_request(route, byte_count);
        assert_eq!(client.read_response(id).1["error"]["code"], "body_too_large");
    }

    let body = format!("{NOTE}{}", " ".repeat((32 << 20) - NOTE.len()));
    let id = client.start_deferred_request("POST A/memories", body.len());
    assert_eq!(client.read_event(), Event::Continue(id));
    for bytes in body.as_bytes().chunks(64 << 10) {
        client.send_frame(ClientFrame::Data { id, bytes });
    }
    assert_eq!(client.read_response(id).0, 200);
}

#[test]
fn a_connection_has_128_streams_and_a_cancellation_frees_one() {
    let cluster = start_pair();
    let count_cancelled = || {
        let metrics = cluster["r1-1"].send_empty("GET /metrics").text;
        let is_match = |line: &&str| {
            line.contains("_total{") && line.contains(r#""add""#) && line.contains("cancelled")
        };
        metrics.lines().find(is_match).and_then(|line| line.rsplit_once(' ')?.1.parse().ok())
    };
    let mut client = connect_as_admin(&cluster);
    let open_writes = [(); 128].map(|()| client.start_open_write());
    let excess = client.start_request("POST A/memories", NOTE);
    assert_eq!(client.read_event(), Event::Refuse(excess));

    client.send_frame(ClientFrame::Cancel { id: open_writes[0] });
    client.send_frame(ClientFrame::Data { id: open_writes[0], bytes: NOTE.as_bytes() });
    assert_eq!(client.send_request("POST A/count", "").1["count"], 0);
    wait_until("the request is cancelled", || count_cancelled() == Some(1));
    assert_eq!(client.finish_write(open_writes[1]).0, 200);
    drop(client);
    wait_until("the other requests are cancelled", || count_cancelled() == Some(127));
    assert_eq!(count_memories(&cluster["r1-1"]), 1);
}

#[test]
fn a_tenant_gets_its_share_of_streams_and_then_a_refusal() {
    let cluster = start_small_pair();
    let replica = &cluster["r1-1"];
    let other_key = replica.send_json("POST /v1/keys", json!({"role": "write", "prefix": "a"}));
    // Half of the 2,176 streams that the budget allows, and the first stream of each connection.
    let mut clients = [(); 17].map(|()| connect_as_admin(&cluster));
    for client in &mut clients {
        (0..65).for_each(|_| _ = client.start_open_write());
    }
    let (status, body) = clients[0].send_request("POST A/memories", NOTE);
    assert_eq!((status, &body["error"]["code"]), (429, &json!("overloaded")));
    // A repeated write must not be reported as refused by the replica that may hold it.
    clients[0].headers.insert(Header::IdempotencyKey, "repeated");
    let repeat = clients[0].start_request("POST A/memories", NOTE);
    assert_eq!(clients[0].read_event(), Event::Refuse(repeat));

    let mut other = RawClient::connect(replica, get_string(&other_key.expect_ok(), "key"));
    let open_writes = [(); 2].map(|()| other.start_open_write());
    assert_eq!(open_writes.map(|id| other.finish_write(id).0), [200; 2]);
    assert_eq!(count_memories(replica), 2);
}

#[test]
fn a_long_response_waits_for_credit_while_others_pass_it() {
    let cluster = start_small_pair();
    add_large_memories(&cluster["r1-1"]);
    let mut client = connect_as_admin(&cluster);
    let list = json!({"limit": LARGE_MEMORY_COUNT}).to_string();
    let id = client.start_request("POST A/list", &list);
    let mut body = client.read_body(STREAM_WINDOW_BYTES);
    assert_eq!(body.len(), STREAM_WINDOW_BYTES);
    assert_eq!(client.send_request("POST A/count", "").1["count"], LARGE_MEMORY_COUNT);

    // The client does not read meanwhile, so the socket fills and the next answer has to queue.
    client.send_frame(ClientFrame::Credit { id, byte_count: usize::MAX });
    body.extend(client.read_body(1));
    client.start_request("GET /healthz", "");
    let mut bytes_before_answer = None;
    loop {
        match client.read_event() {
            Event::Response { status: 200, .. } => bytes_before_answer = Some(body.len()),
            Event::Data { bytes, is_last, .. } => {
                body.extend(bytes);
                if is_last {
                    break;
                }
            }
            event => panic!("{event:?}"),
        }
    }
    assert!(bytes_before_answer.is_some());
    let page: Value = serde_json::from_slice(&body).unwrap();
    let expected = json!(vec!["x".repeat(TEXT_BYTES); LARGE_MEMORY_COUNT]);
    assert!(collect_field(&page["memories"], "text") == expected);
}

#[test]
fn an_unread_response_is_aborted_when_another_request_needs_its_memory() {
    let cluster = start_small_pair();
    add_large_memories(&cluster["r1-1"]);
    let list = json!({"limit": LARGE_MEMORY_COUNT}).to_string();
    let mut stalled = connect_as_admin(&cluster);
    let id = stalled.start_request("POST A/list", &list);
    stalled.read_body(STREAM_WINDOW_BYTES);
    cluster["r1-1"].send_json("POST A/list", &list).expect_ok();

    stalled.send_frame(ClientFrame::Credit { id, byte_count: usize::MAX });
    let mut events = std::iter::repeat_with(|| stalled.read_event());
    let last_event = events.find(|event| !matches!(event, Event::Data { is_last: false, .. }));
    assert_eq!(last_event, Some(Event::Abort(id)));
    assert_eq!(stalled.send_request("GET /healthz", "").0, 200);
}

#[test]
fn a_client_that_reads_nothing_is_no_longer_read() {
    let cluster = start_pair();
    for is_ping in [true, false] {
        let mut client = connect_as_admin(&cluster);
        client.socket.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        let encode_batch = |client: &mut RawClient| {
            let encode_one = |_| match is_ping {
                true => encode_frame(ClientFrame::Ping),
                false => client.encode_request("GET /openapi.json", "", 0),
            };
            Vec::from_iter((0..10_000).flat_map(encode_one))
        };
        let mut sent_bytes = 0;
        while let batch = encode_batch(&mut client)
            && client.socket.write_all(&batch).is_ok()
        {
            sent_bytes += batch.len();
            assert!(sent_bytes < 256 << 20, "only the kernel's buffers may hold unanswered frames");
        }
        assert_eq!(connect_as_admin(&cluster).send_request("GET /healthz", "").0, 200);
    }
}

#[test]
fn a_stopping_replica_answers_its_open_requests_and_executes_no_later_one() {
    let cluster = start_pair();
    let mut client = connect_as_admin(&cluster);
    let open_write = client.start_open_write();
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(cluster["r1-1"].terminate().success()));
        assert!(matches!(client.read_event(), Event::Close { last_id: 1, .. }));
        client.start_request("POST A/memories", NOTE);
        assert_eq!(client.finish_write(open_write).0, 200);
        client.assert_closed();
    });
    assert_eq!(count_memories(&cluster["r1-2"]), 1);
}

#[test]
fn idle_and_stalled_connections_are_closed() {
    let builder = configure_cluster(1, 2).with_tuning("connection_timeout_seconds", 2);
    let cluster = builder.start().unwrap();
    let mut unfinished_preface = TcpStream::connect(cluster["r1-1"].address).unwrap();
    unfinished_preface.write_all(&PREFACE[..5]).unwrap();
    let clients = ["", "GET /healthz", "POST A/memories"].map(|route| {
        let mut client = connect_as_admin(&cluster);
        if !route.is_empty() {
            client.start_deferred_request(route, usize::from(route.starts_with("POST")));
        }
        client
    });
    for mut client in clients {
        let mut events = std::iter::repeat_with(|| client.read_event());
        events.find(|event| matches!(event, Event::Close { .. }));
        client.assert_closed();
    }
    unfinished_preface.set_read_timeout(Some(DEFAULT_TIMEOUT)).unwrap();
    assert_eq!(unfinished_preface.read(&mut [0]).unwrap(), 0);
}

#[test]
fn excess_connections_evict_the_oldest_idle_one() {
    recallstore_server::reserve_file_descriptors();
    let cluster = start_small_pair();
    let mut busy = connect_as_admin(&cluster);
    let open_write = busy.start_open_write();
    let open_idle = |_| {
        let mut client = connect_as_admin(&cluster);
        assert_eq!(client.send_request("GET /healthz", "").0, 200);
        client
    };
    let mut oldest = open_idle(0);
    // After its grace period, an evicted connection must still learn which requests were executed.
    std::thread::sleep(Duration::from_millis(500));
    // The memory budget allows 544 connections.
    let _others = Vec::from_iter((0..600).map(open_idle));
    assert!(matches!(oldest.read_event(), Event::Close { last_id: 1, .. }));
    oldest.assert_closed();
    assert_eq!(busy.finish_write(open_write).0, 200);
}
