use std::io::{BufRead, BufReader, Lines, PipeReader};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, ExitStatus};

use recallstore_testkit::{Cluster, ClusterBuilder, wait_until};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

/// A running `cluster up`, or another command that runs until something happens.
pub struct Supervisor {
    child: Child,
    output: Lines<BufReader<PipeReader>>,
}

impl Supervisor {
    pub fn start(directory: &Path) -> Self {
        Self::start_command(directory, &["cluster", "up"])
    }

    pub fn start_command(directory: &Path, arguments: &[&str]) -> Self {
        let (reader, writer) = std::io::pipe().unwrap();
        let mut command = build_command(BINARY, directory, arguments);
        let child = command.stdout(writer.try_clone().unwrap()).stderr(writer).spawn().unwrap();
        Self { child, output: BufReader::new(reader).lines() }
    }

    pub fn wait_for_line(&mut self, prefix: &str) -> String {
        let mut lines = self.output.by_ref().map(Result::unwrap).inspect(|line| println!("{line}"));
        lines.find(|line| line.starts_with(prefix)).expect("the command exited")
    }

    pub fn wait_for_exit(mut self) -> ExitStatus {
        self.output.by_ref().for_each(|line| println!("{}", line.unwrap()));
        self.child.wait().unwrap()
    }

    pub fn stop(self) {
        kill_process(Pid::from_child(&self.child), Signal::TERM).unwrap();
        assert!(self.wait_for_exit().success());
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn has_listening_replica(cluster: &Cluster) -> bool {
    cluster.replicas().iter().any(|replica| TcpStream::connect(replica.peer_address).is_ok())
}

#[test]
fn no_replica_outlives_the_command() {
    let cluster = build_pair().create_stopped().unwrap();
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let mut supervisor = Supervisor::start(cluster.directory());
        supervisor.wait_for_line("The cluster is ready");
        kill_process(Pid::from_child(&supervisor.child), signal).unwrap();
        if signal == Signal::KILL {
            wait_until("the replicas exit", || !has_listening_replica(&cluster));
        } else {
            assert!(supervisor.child.wait().unwrap().success());
            assert!(!has_listening_replica(&cluster));
        }
    }
}

#[test]
fn killed_replica_is_reported_and_the_others_keep_serving_after_sighup() {
    let cluster = build_pair().with_topology(1, 3).create_stopped().unwrap();
    let mut supervisor = Supervisor::start(cluster.directory());
    let row = supervisor.wait_for_line("r1-1");
    kill_process(Pid::from_child(&supervisor.child), Signal::HUP).unwrap();
    let process_id = row.split_whitespace().nth(2).unwrap().parse().unwrap();
    kill_process(Pid::from_raw(process_id).unwrap(), Signal::KILL).unwrap();
    supervisor.wait_for_line("replica r1-1 exited");
    run_command(cluster.directory(), &["add", "a", "x"]).expect_success();
    assert!(supervisor.child.try_wait().unwrap().is_none());
}

#[test]
fn port_in_use_is_reported_and_stops_the_other_replicas() {
    // Each case has its own ports, because another test's child process can briefly hold a listener
    // that this test has closed.
    let clusters = [(); 2].map(|()| build_pair().create_stopped().unwrap());
    let addresses = [clusters[0]["r2-1"].address, clusters[1]["r2-1"].peer_address];
    for (cluster, address) in clusters.iter().zip(addresses) {
        let _listener = TcpListener::bind(address).unwrap();
        let output = run_command(cluster.directory(), &["cluster", "up"]);
        for message in ["r2-1 failed to start", &address.to_string(), "in use"] {
            output.expect_failure(1, message);
        }
        assert!(TcpStream::connect(cluster["r1-1"].address).is_err());
    }
}

#[test]
fn options_that_contradict_the_directory_are_rejected() {
    let cluster = build_pair().create_stopped().unwrap();
    let directory = cluster.directory();
    for option in ["--regions", "--replicas-per-region", "--base-port", "--dimension", "--hosts"] {
        let output = run_command(directory, &["cluster", "up", option, "5"]);
        output.expect_failure(1, &format!("was created with {option}"));
    }
    run_command(directory, &["cluster", "init"]).expect_failure(1, "already exists");
}

#[test]
fn demo_shows_a_turn_and_stops_its_cluster_on_the_first_run_and_the_second() {
    // It only reserves the ports.
    let cluster = ClusterBuilder::new(BINARY).create_stopped().unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/demo");
    let base_port = cluster["r1-1"].address.port().to_string();
    let directory = cluster.directory().join("demo cluster");
    for _ in 0..2 {
        let mut command = build_command(script, &directory, &["--base-port", &base_port]);
        let output = CommandOutput::capture(command.env("RECALLSTORE_BINARY", BINARY));
        let stdout = output.expect_success();
        let top_result = stdout.lines().skip_while(|line| !line.starts_with("SCORE")).nth(1);
        assert!(top_result.unwrap().contains("window seat"), "{stdout}");
        assert!(stdout.contains("Held by at least"), "{stdout}");
        assert!(!has_listening_replica(&cluster));
    }
}
