//! The client commands and the demo, as a user runs them.

use std::process::{Command, Output};

use recallstore_testkit::{Cluster, PortBlock};
use serde_json::Value;

use crate::support::start_pair;

const BINARY: &str = env!("CARGO_BIN_EXE_recallstore");

fn run_command(cluster: &Cluster, arguments: &[&str]) -> Output {
    let mut command = Command::new(BINARY);
    command.env_clear().env("RECALLSTORE_DIR", cluster.directory());
    command.args(arguments).output().unwrap()
}

#[track_caller]
fn read_stdout(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn commands_add_read_and_delete_a_memory() {
    let cluster = start_pair();
    let run_json = |arguments: &[&str]| -> Value {
        let output = run_command(&cluster, &[arguments, &["--json"]].concat());
        serde_json::from_str(&read_stdout(output)).unwrap()
    };
    let receipt =
        run_json(&["add", "a", "likes green tea", "--id", "x/1", "--metadata", r#"{"n":1}"#]);
    run_json(&["add", "a", "owns a bicycle"]);
    cluster.wait_until_converged();
    assert_eq!(run_json(&["get", "a", "x/1"])["text"], "likes green tea");
    assert_eq!(run_json(&["search", "a", "tea"])["results"][0]["id"], "x/1");
    assert_eq!(
        run_json(&["list", "a", "--filter", r#"{"n":1}"#])["memories"].as_array().unwrap().len(),
        1
    );
    assert_eq!(run_json(&["trace", "a", "x/1"])["current"]["op"], "put");
    assert_eq!(receipt["id"], "x/1");
    for command in ["status", "audit"] {
        assert!(read_stdout(run_command(&cluster, &[command])).contains("r1-2"));
    }
    run_json(&["delete", "a", "x/1"]);
    assert!(!run_command(&cluster, &["get", "a", "x/1"]).status.success());
}

#[test]
fn tables_escape_terminal_control_characters() {
    let cluster = start_pair();
    read_stdout(run_command(&cluster, &["add", "a", "red \x1b[31m text", "--id", "x"]));
    for arguments in
        [&["get", "a", "x"][..], &["list", "a"], &["search", "a", "red"], &["trace", "a", "x"]]
    {
        let table = read_stdout(run_command(&cluster, arguments));
        assert!(table.contains("[31m") && !table.contains('\x1b'), "{table:?}");
    }
}

#[test]
fn the_local_admin_key_is_not_sent_to_another_cluster() {
    let (local, other) = (start_pair(), start_pair());
    let output = run_command(&local, &["list", "a", "--url", &other.replicas()[0].url]);
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("RECALLSTORE_API_KEY"));
}

#[test]
fn the_demo_shows_a_turn_and_stops_its_cluster() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(12).unwrap());
    let mut demo = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/demo"));
    demo.env("RECALLSTORE_BINARY", BINARY).env("RECALLSTORE_DIR", directory.path().join("cluster"));
    let output =
        read_stdout(demo.args(["--base-port", &ports.base_port.to_string()]).output().unwrap());
    let first_result = output.lines().skip_while(|line| !line.starts_with("SCORE")).nth(1);
    assert!(
        first_result.unwrap().contains("window seat") && output.contains("Held by"),
        "{output}"
    );
    assert!(std::net::TcpStream::connect(("127.0.0.1", ports.base_port)).is_err());
}
