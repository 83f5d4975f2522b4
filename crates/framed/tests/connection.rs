//! What a request learns from a scripted server, above all whether it may have been executed.

use std::io::ErrorKind;

use bytes::Bytes;
use recallstore_api::headers::Headers;
use recallstore_api::message::{Request, RequestHead};
use recallstore_framed::{
    CHUNK_BYTES, ClientFrame, Connection, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES, SendError,
    ServerFrame, append_frame, decode_frame,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::task::{JoinHandle, yield_now};

struct ScriptedServer {
    socket: DuplexStream,
    frame: Vec<u8>,
}

impl ScriptedServer {
    fn start(buffer_bytes: usize) -> (Self, Connection) {
        let (socket, client_socket) = tokio::io::duplex(buffer_bytes);
        let (connection, driver) = Connection::new(client_socket);
        tokio::spawn(driver);
        (Self { socket, frame: Vec::new() }, connection)
    }

    async fn read_frame(&mut self) -> ClientFrame<'_> {
        self.frame = vec![0; self.socket.read_u32_le().await.unwrap() as usize];
        self.socket.read_exact(&mut self.frame).await.unwrap();
        decode_frame(&self.frame).unwrap()
    }

    async fn send_frame(&mut self, frame: ServerFrame<'_>) {
        let mut bytes = Vec::new();
        append_frame(&mut bytes, &frame);
        self.socket.write_all(&bytes).await.unwrap();
    }
}

fn build_request(target_bytes: usize, body_bytes: usize) -> Request {
    let (method, target) = (http::Method::POST, "/".repeat(target_bytes));
    let head = RequestHead { method, target, headers: Headers::default() };
    Request { head, body: vec![7; body_bytes].into() }
}

fn build_response(id: u64, total_byte_count: Option<usize>, body: &[u8]) -> ServerFrame<'_> {
    ServerFrame::Response { id, status: 200, headers: &[], total_byte_count, body }
}

/// The request has its id when this returns.
async fn spawn_request(
    connection: &Connection,
    body_bytes: usize,
) -> JoinHandle<Result<Bytes, SendError>> {
    let connection = connection.clone();
    let task = tokio::spawn(async move {
        connection.send_request(&build_request(1, body_bytes)).await?.1.read_to_end().await
    });
    yield_now().await;
    task
}

async fn get_was_sent(task: JoinHandle<Result<Bytes, SendError>>) -> bool {
    task.await.unwrap().unwrap_err().was_sent
}

#[tokio::test]
async fn only_a_request_that_has_reached_the_socket_is_in_doubt() {
    let (mut server, connection) = ScriptedServer::start(100);
    let written = spawn_request(&connection, 1000).await;
    server.socket.read_u8().await.unwrap();
    let queued = spawn_request(&connection, 0).await;
    drop(server);
    assert!(get_was_sent(written).await);
    assert!(!get_was_sent(queued).await);
    assert!(!connection.is_open() && !connection.send_ping().await);
    assert!(!get_was_sent(spawn_request(&connection, 0).await).await);
}

#[tokio::test]
async fn a_refusal_and_a_close_show_that_a_request_was_not_executed() {
    let (mut server, connection) = ScriptedServer::start(1 << 16);
    let mut tasks = Vec::new();
    for _ in 1..=5 {
        tasks.push(spawn_request(&connection, 0).await);
        server.read_frame().await;
    }
    for frame in [
        ServerFrame::Refuse { id: 1 },
        ServerFrame::Close { last_id: 4, reason: "" },
        build_response(2, Some(9), b"partial"),
        ServerFrame::Abort { id: 2 },
        build_response(3, Some(5), b"whole"),
    ] {
        server.send_frame(frame).await;
    }
    drop(server);
    let mut results = Vec::new();
    for task in tasks {
        results.push(task.await.unwrap().map_err(|error| error.was_sent));
    }
    assert_eq!(results, [Err(false), Err(true), Ok("whole".into()), Err(true), Err(false)]);
}

#[tokio::test]
async fn a_malformed_response_leaves_its_request_in_doubt() {
    let build_invalid = |status, headers| ServerFrame::Response {
        id: 1,
        status,
        headers,
        total_byte_count: None,
        body: &[],
    };
    let early_data = ServerFrame::Data { id: 1, bytes: b"a", is_last: true };
    for frame in [build_invalid(1, b""), build_invalid(200, b"\x01"), early_data] {
        let (mut server, connection) = ScriptedServer::start(1 << 16);
        let task = spawn_request(&connection, 0).await;
        server.read_frame().await;
        server.send_frame(frame).await;
        assert!(get_was_sent(task).await && !connection.is_open());
    }
}

#[tokio::test]
async fn a_long_body_waits_for_continue_and_lets_other_requests_pass() {
    let (mut server, connection) = ScriptedServer::start(1 << 10);
    let _long = spawn_request(&connection, 1 << 20).await;
    let frame = server.read_frame().await;
    assert!(matches!(frame, ClientFrame::Request { body: [], deferred_byte_count: 0x100000, .. }));
    server.send_frame(ServerFrame::Continue { id: 1 }).await;
    let _short = spawn_request(&connection, 10).await;
    let (mut body_bytes, mut bytes_before_short) = (0, usize::MAX);
    while body_bytes < 1 << 20 {
        match server.read_frame().await {
            ClientFrame::Data { id: 1, bytes } => body_bytes += bytes.len(),
            ClientFrame::Request { id: 2, .. } => bytes_before_short = body_bytes,
            frame => panic!("{frame:?}"),
        }
    }
    assert!(bytes_before_short <= 2 * CHUNK_BYTES);
}

#[tokio::test]
async fn reading_returns_credit_and_dropping_cancels_and_then_closes() {
    let (mut server, connection) = ScriptedServer::start(1 << 16);
    let task = spawn_request(&connection, 0).await;
    server.read_frame().await;
    server.send_frame(build_response(1, None, b"")).await;
    for _ in 0..STREAM_WINDOW_BYTES / CHUNK_BYTES {
        let bytes = &[0; CHUNK_BYTES];
        server.send_frame(ServerFrame::Data { id: 1, bytes, is_last: false }).await;
    }
    let mut credit_bytes = 0;
    while credit_bytes < STREAM_WINDOW_BYTES {
        let ClientFrame::Credit { id: 1, byte_count } = server.read_frame().await else { panic!() };
        credit_bytes += byte_count;
    }
    assert_eq!(credit_bytes, STREAM_WINDOW_BYTES);
    task.abort();
    assert_eq!(server.read_frame().await, ClientFrame::Cancel { id: 1 });
    drop(connection);
    assert_eq!(server.socket.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn a_head_that_exceeds_a_frame_gets_431_and_keeps_the_connection() {
    let (_server, connection) = ScriptedServer::start(1 << 16);
    let request = build_request(MAX_FRAME_BYTES, 0);
    let (head, mut body) = connection.clone().send_request(&request).await.unwrap();
    assert_eq!((head.status.as_u16(), body.read_to_end().await.unwrap().len()), (431, 0));
    assert!(connection.is_open());
}
