use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc::{self, Receiver};

use recallstore_testkit::{ClusterBuilder, ReplicaProcess, wait_until};
use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_recallstore");

pub fn build_pair() -> ClusterBuilder {
    ClusterBuilder::new(BINARY).with_topology(2, 1)
}

/// Builds a command that finds the cluster in `directory` and no setting of the caller.
pub fn build_command(program: &str, directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    for name in ["URL", "API_KEY", "TOKEN", "CA_CERT"] {
        command.env_remove(format!("RECALLSTORE_{name}"));
    }
    command.env("RECALLSTORE_DIR", directory).args(arguments);
    command
}

pub fn run_command(directory: &Path, arguments: &[&str]) -> CommandOutput {
    CommandOutput::capture(&mut build_command(BINARY, directory, arguments))
}

#[derive(Debug)]
pub struct CommandOutput {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl CommandOutput {
    pub fn capture(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { exit_code: output.status.code(), stdout, stderr }
    }

    #[track_caller]
    pub fn expect_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn expect_json(self) -> Value {
        self.expect_success().parse().unwrap()
    }

    #[track_caller]
    pub fn expect_failure(&self, exit_code: i32, message: &str) {
        assert!(self.exit_code == Some(exit_code) && self.stderr.contains(message), "{self:?}");
    }
}

/// Checks that `replicas` have clean audits with equal digests at one watermark.
#[track_caller]
pub fn assert_converged(replicas: &[&ReplicaProcess], row_count: usize) {
    let send_to_all = |method: &str, path: &str| {
        let requests = replicas.iter().map(|replica| replica.build_request(method, path));
        Vec::from_iter(requests.map(|request| request.send().expect_ok()))
    };
    let fetch_watermarks = || {
        let statuses = send_to_all("GET", "/v1/status?full_watermark=true");
        Vec::from_iter(statuses.iter().map(|status| status["watermark"].clone()))
    };
    let mut reports = Vec::new();
    // A hedged attempt or a merging update can be committed after the last acknowledgement.
    wait_until("the watermarks are equal before and after the audits", || {
        let watermarks = fetch_watermarks();
        if watermarks.iter().any(|watermark| *watermark != watermarks[0]) {
            return false;
        }
        reports = send_to_all("POST", "/v1/audit");
        fetch_watermarks() == watermarks
    });
    for report in &reports {
        assert!(report["ok"] == true && report["row_count"] == row_count, "{report}");
        assert_eq!(report["digest"], reports[0]["digest"]);
    }
}

/// Answers `request_count` bodiless requests with `body`. Returns the URL and the request heads.
pub fn start_mock_server(body: Value, request_count: usize) -> (String, Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().take(request_count).map(Result::unwrap) {
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let _ = sender.send(lines.take_while(|line| !line.is_empty()).collect());
            write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}").unwrap();
        }
    });
    (url, receiver)
}
