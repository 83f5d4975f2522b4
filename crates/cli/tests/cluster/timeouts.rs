//! Slow and idle client connections are closed, and active ones are not.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use recallstore_testkit::wait_until;
use serde_json::{Value, json};

use crate::support::*;

const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
const HEALTH_REQUEST: &str = "GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n";
const HTTP2_PREFACE: &str = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

fn is_health_request_answered(mut stream: &TcpStream) -> bool {
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
    stream.write_all(HEALTH_REQUEST.as_bytes()).is_ok()
        && lines.any(|line| line == r#"{"ok":true}"#)
}

#[test]
fn stalled_connections_are_closed_while_an_active_one_stays_open() {
    let cluster = configure_cluster(1, 2).start().unwrap();
    let replica = &cluster["r1-1"];
    // The list of these exceeds what the socket buffers of a client that never reads can hold.
    let operation = json!({"op": "add", "text": "x".repeat(64 << 10), "embedding": null});
    let operations: Value = vec![operation; 192].into();
    replica.send_json("POST A/batch", json!({"operations": operations})).expect_ok();
    replica.set_tuning("connection_timeout_seconds", Some(CONNECTION_TIMEOUT.as_secs()));
    replica.restart();
    replica.wait_until_ready();

    let open_connection = |text: &str| {
        let mut stream = TcpStream::connect(replica.address).unwrap();
        stream.write_all(text.as_bytes()).unwrap();
        stream
    };
    let head = format!(
        "POST /v1/assistants/a/list HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {}\r\n",
        cluster.admin_key()
    );
    let mut sent_at = Instant::now();
    let mut active = open_connection("");
    let mut silent = Vec::from(["", HEALTH_REQUEST, HTTP2_PREFACE].map(open_connection));
    silent.iter().for_each(|stream| stream.set_nonblocking(true).unwrap());
    let mut trickling = vec![
        open_connection("GET /healthz HTTP/1.1\r\nSlow: "),
        open_connection(&format!("{HEALTH_REQUEST}GET /healthz HTTP/1.1\r\nSlow: ")),
        open_connection(&format!("{head}Content-Length: 100000\r\n\r\n")),
        open_connection(&format!("{head}Content-Length: 14\r\n\r\n{{\"limit\": 200}}")),
    ];
    wait_until("all stalled connections are closed", || {
        let previous_sent_at = std::mem::replace(&mut sent_at, Instant::now());
        if !is_health_request_answered(&active) {
            // The connection was not active if this thread was suspended for the whole timeout.
            let was_idle = previous_sent_at.elapsed() >= CONNECTION_TIMEOUT;
            assert!(was_idle, "the active connection was closed");
            sent_at = Instant::now();
            active = open_connection("");
        }
        silent.retain_mut(|stream| stream.read_to_end(&mut Vec::new()).is_err());
        trickling.retain_mut(|stream| stream.write_all(b" ").is_ok());
        silent.is_empty() && trickling.is_empty()
    });
}
