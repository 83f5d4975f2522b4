//! Membership changes and a rolling restart, while sessions write and read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use recallstore_client::api::MemoryBody;
use recallstore_client::{Client, ClientOptions, WriteOptions};
use recallstore_testkit::{Cluster, ClusterBuilder, ReplicaProcess, wait_until};
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::support::{BINARY, assert_converged, run_command};

/// One session for each replica. Each writes there, and reads the write on the next replica.
struct Load {
    is_stopped: Arc<AtomicBool>,
    sessions: Vec<(Arc<AtomicUsize>, JoinHandle<()>)>,
    runtime: Runtime,
}

impl Load {
    fn start(cluster: &Cluster, replicas: &[&ReplicaProcess]) -> Self {
        let (runtime, is_stopped) = (Runtime::new().unwrap(), Arc::<AtomicBool>::default());
        let urls = replicas.iter().map(|replica| &replica.url);
        let client = Client::new(urls, cluster.admin_key(), ClientOptions::default()).unwrap();
        let start_session = |index| {
            let writer = client.with_preferred_replica(index).create_session();
            let reader = client
                .with_preferred_replica((index + 1) % replicas.len())
                .resume_session(writer.token().clone());
            let (write_count, is_stopped) = (Arc::<AtomicUsize>::default(), is_stopped.clone());
            let counter = write_count.clone();
            let task = runtime.spawn(async move {
                while !is_stopped.load(Ordering::Relaxed) {
                    let memory = MemoryBody {
                        text: format!("note {index} {counter:?}"),
                        ..MemoryBody::default()
                    };
                    let receipt =
                        writer.add_memory("a", &memory, WriteOptions::default()).await.unwrap();
                    let stored =
                        reader.get_memory("a", &receipt.id.unwrap()).await.unwrap().unwrap();
                    assert_eq!(stored.memory.text, memory.text);
                    counter.fetch_add(1, Ordering::Relaxed);
                }
            });
            (write_count, task)
        };
        let sessions = (0..replicas.len()).map(start_session).collect();
        Self { is_stopped, sessions, runtime }
    }

    fn wait_for_progress(&self) {
        for (write_count, task) in &self.sessions {
            let expected = write_count.load(Ordering::Relaxed) + 3;
            wait_until("each session has written again", || {
                assert!(!task.is_finished(), "a request failed");
                write_count.load(Ordering::Relaxed) >= expected
            });
        }
    }

    /// Returns the number of acknowledged writes.
    fn stop(self) -> usize {
        self.is_stopped.store(true, Ordering::Relaxed);
        let join_session = |(write_count, task): (Arc<AtomicUsize>, JoinHandle<()>)| {
            self.runtime.block_on(task).unwrap();
            write_count.load(Ordering::Relaxed)
        };
        self.sessions.into_iter().map(join_session).sum()
    }
}

fn wait_until_connected(replicas: &[&ReplicaProcess]) {
    for replica in replicas {
        replica.wait_until_ready();
        wait_until("all peers are ready", || {
            let peers = replica.get_status()["peers"].take();
            let states = peers.as_array().unwrap().iter().map(|peer| &peer["state"]);
            states.eq(vec!["ready"; replicas.len() - 1])
        });
    }
}

#[test]
fn replacing_members_and_restarting_all_in_turn_fails_no_request() {
    let builder = ClusterBuilder::new(BINARY).with_topology(1, 3).with_dimension(8);
    let cluster = builder.start().unwrap();
    let run_line = |line: &str| run_command(cluster.directory(), &Vec::from_iter(line.split(' ')));
    let [first, drained, dead] = ["r1-1", "r1-2", "r1-3"].map(|name| &cluster[name]);
    let original_config = first.read_config();
    let load = Load::start(&cluster, &[first, drained, dead]);
    load.wait_for_progress();

    // One name sorts before `r1-1` and one after it, because the lower name dials.
    let [same_region, new_region] = [("r1-0", "r1"), ("r2-1", "r2")].map(|(name, region)| {
        for _ in 0..2 {
            run_line(&format!("cluster add {name} --region {region}")).expect_success();
        }
        let replica = builder.load_replica(&cluster, name).unwrap();
        replica.start();
        replica
    });
    wait_until_connected(&[first, drained, dead, &same_region, &new_region]);
    run_line("cluster add r2-1 --region r3").expect_failure(1, "already exists");
    run_line("cluster remove r1-2 --mode force").expect_failure(1, "it is in contact");
    run_line("cluster remove r1-2").expect_success();
    let refusal = drained.build_request("GET", "/v1/assistants").send_once();
    assert!(refusal.status == 503 && refusal.text.contains("was removed"), "{}", refusal.text);

    dead.kill();
    let members = [first, &same_region, &new_region];
    wait_until("no member is in contact with r1-3", || {
        run_line("cluster remove r1-3 --mode unreachable").exit_code == Some(0)
    });
    std::fs::rename(
        dead.directory.join("replica.toml.removed"),
        dead.directory.join("replica.toml"),
    )
    .unwrap();
    dead.start();
    wait_until("r1-3 is refused", || {
        dead.read_output().contains("reports that this replica was removed")
    });
    assert!(!dead.is_ready());
    [drained, dead].into_iter().for_each(ReplicaProcess::kill);
    run_line("cluster add r1-3 --region r1").expect_failure(1, "never reused");
    let listing = run_line("cluster members --json --replica r2-1").expect_json();
    assert_eq!(listing["removed"], json!(["r1-2", "r1-3"]));
    assert_eq!(listing["members"][2]["url"], new_region.url);
    wait_until_connected(&members);
    let write_count = load.stop();

    let load = Load::start(&cluster, &members);
    for replica in members {
        load.wait_for_progress();
        assert!(replica.terminate().success());
        load.wait_for_progress();
        replica.start();
        replica.wait_until_ready();
    }
    // An empty disk, and a configuration that lists only removed peers.
    first.wipe_data();
    first.edit_config(|config| *config = original_config);
    first.start();
    wait_until_connected(&members);
    assert_converged(&members, write_count + load.stop());
}

#[test]
fn a_new_member_lists_a_removed_one_until_the_command_confirms_its_removal() {
    let builder = ClusterBuilder::new(BINARY).with_topology(1, 3).with_dimension(8);
    let cluster = builder.start().unwrap();
    let run_line = |line: &str| run_command(cluster.directory(), &Vec::from_iter(line.split(' ')));
    // The files do not change, as after a `cluster remove` with an unknown outcome.
    let removal = cluster["r1-1"].build_request("POST", "/v1/cluster/members/r1-3/remove");
    removal.with_body(r#"{"name": "r1-3"}"#).send().expect_ok();
    let removed_port = cluster["r1-3"].address.port();
    run_line(&format!("cluster add r1-4 --region r1 --replica r1-1 --port {removed_port}"))
        .expect_failure(1, "recallstore cluster remove r1-3");
    run_line("cluster add r1-4 --region r1 --replica r1-1").expect_success();
    let added = builder.load_replica(&cluster, "r1-4").unwrap();
    let is_listed = || added.read_config()["members"].to_string().contains("r1-3");
    assert!(is_listed());

    added.start();
    wait_until_connected(&[&cluster["r1-1"], &cluster["r1-2"], &added]);
    run_line("cluster remove r1-3 --replica r1-4").expect_success();
    assert!(!is_listed());
}

#[test]
fn a_refused_change_leaves_no_file_and_no_member() {
    let cluster = crate::support::build_pair().start().unwrap();
    let taken_port = cluster["r1-1"].address.port();
    for (line, message) in [
        ("cluster remove r1-1", "fewer than two other members"),
        ("cluster remove r9-9", "there is no member r9-9"),
        ("cluster add r1- --region r1", "not a DNS label"),
        (&format!("cluster add r1-2 --region r1 --port {taken_port}"), "belongs to member r1-1"),
    ] {
        run_command(cluster.directory(), &Vec::from_iter(line.split(' ')))
            .expect_failure(1, message);
    }
    // After a replacement of the CA, no member would accept a certificate from `ca.key`.
    let other = crate::support::build_pair().create_stopped().unwrap();
    for name in ["ca.crt", "r1-1/ca.crt"] {
        std::fs::copy(other.directory().join("ca.crt"), cluster.directory().join(name)).unwrap();
    }
    run_command(cluster.directory(), &["cluster", "add", "r1-2", "--region", "r1"])
        .expect_failure(1, "does not contain the generated CA");
    assert!(!cluster.directory().join("r1-2").exists());
    wait_until_connected(&[&cluster["r1-1"], &cluster["r2-1"]]);
}

#[test]
fn a_restored_cluster_ignores_the_changes_in_its_backup() {
    let (source, files) = (
        ClusterBuilder::new(BINARY).with_topology(3, 1).start().unwrap(),
        tempfile::tempdir().unwrap(),
    );
    run_command(source.directory(), &["add", "ada", "note", "--replica", "r3-1"]).expect_success();
    source.wait_until_converged();
    run_command(source.directory(), &["cluster", "remove", "r2-1"]).expect_success();
    let path = files.path().join("full");
    run_command(source.directory(), &["backup", "create", path.to_str().unwrap()]).expect_success();
    let restored = crate::backup::restore_pair(files.path(), "full");
    restored.start_replicas().unwrap();
    let listing =
        run_command(restored.directory(), &["cluster", "members", "--json"]).expect_json();
    assert_eq!((&listing["members"][1]["name"], &listing["removed"]), (&json!("r2-1"), &json!([])));
    wait_until("responses omit the origin of the former member r3-1", || {
        let response = restored["r1-1"].build_request("GET", "/v1/assistants").send().expect_ok();
        !response["watermark"].to_string().contains("r3-1")
    });
}
