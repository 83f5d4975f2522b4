use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use recallstore_model::{DateTime, Timestamp};
use recallstore_testkit::{Cluster, ClusterBuilder, ReplicaProcess, Response, wait_until};
use serde_json::{Value, json};

use crate::support::*;

fn configure_pair() -> ClusterBuilder {
    build_pair().with_dimension(8).with_tuning("history_retention_seconds", 0)
}

/// Runs `line` in `working_directory`, so that it can name files without a path.
pub fn run_line(cluster: &Cluster, working_directory: &Path, line: &str) -> CommandOutput {
    let arguments: Vec<_> = line.split_whitespace().collect();
    let mut command = build_command(BINARY, cluster.directory(), &arguments);
    CommandOutput::capture(command.current_dir(working_directory))
}

/// Returns a stopped cluster that `restore cluster` has created with `options`.
pub fn restore_pair(working_directory: &Path, options: &str) -> Cluster {
    restore_cluster(build_pair(), working_directory, options)
}

/// Like `restore_pair`. `builder` must describe a pair for each shard of the backup.
pub fn restore_cluster(
    builder: ClusterBuilder,
    working_directory: &Path,
    options: &str,
) -> Cluster {
    // Of this cluster, only the ports and the root key are kept.
    let cluster = builder.create_stopped().unwrap();
    let root_hash = cluster["r1-1"].read_config()["admin_key_hash"].clone();
    fs::remove_dir_all(cluster.directory()).unwrap();
    let port = cluster["r1-1"].address.port();
    let topology = format!("--regions 2 --replicas-per-region 1 --base-port {port}");
    run_line(&cluster, working_directory, &format!("restore cluster {options} {topology}"))
        .expect_success();
    fs::write(cluster.directory().join("admin.key"), cluster.admin_key()).unwrap();
    for replica in cluster.replicas() {
        replica.edit_config(|config| config["admin_key_hash"] = root_hash.clone());
    }
    cluster
}

fn send_request(cluster: &Cluster, method: &str, path: &str) -> Response {
    cluster["r2-1"].build_request(method, path).send()
}

fn has_text_in_files(directory: &Path, text: &str) -> bool {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).any(|path| {
        let content = fs::read(&path).unwrap_or_default();
        path.is_dir() && has_text_in_files(&path, text)
            || String::from_utf8_lossy(&content).contains(text)
    })
}

#[test]
fn a_lost_cluster_returns_with_its_identities_and_without_later_deletions() {
    let (source, files) = (configure_pair().start().unwrap(), tempfile::tempdir().unwrap());
    let run_on_source = |line: &str| run_line(&source, files.path(), line);
    for line in [
        "add ada overwritten --id kept",
        "add ada current --id kept",
        "add ada confidential --id deleted --replica r2-1",
        "compact --wait",
        "add zoe confidential --id erased",
    ] {
        run_on_source(line).expect_success();
    }
    let keys = [(); 2].map(|()| run_on_source("keys create --role read --json").expect_json());
    source.wait_until_converged();
    let audit = send_request(&source, "POST", "/v1/audit").expect_ok();
    let memory = send_request(&source, "GET", "/v1/assistants/ada/memories/kept").expect_ok();
    let summary = run_on_source("backup create full --json").expect_json();
    assert_eq!((&summary["digest"], &summary["memory_count"]), (&audit["digest"], &json!(3)));
    assert_eq!(run_on_source("backup verify full --json").expect_json(), summary);

    let export = "backup export-deletions deletions --since full --json";
    // Compaction must keep a delete that a put has superseded.
    for line in ["delete ada deleted", "add ada rewritten --id deleted", "compact --wait"] {
        run_on_source(line).expect_success();
        source.wait_until_converged();
    }
    assert_eq!(run_on_source(export).expect_json()["deletion_count"], 1);
    run_on_source("delete zoe --all").expect_success();
    run_on_source(&format!("keys revoke {}", keys[0]["id"].as_str().unwrap())).expect_success();
    let receipt = run_on_source("add ada lost --id lost --json").expect_json();
    run_on_source("compact --wait").expect_success();
    assert_eq!(
        run_on_source(&format!("{export} --replica r2-1")).expect_json()["deletion_count"],
        3
    );
    for name in ["full", "deletions"] {
        assert_eq!(files.path().join(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    run_on_source("backup create later").expect_success();
    for (line, message) in [
        ("backup create full", "already exists"),
        ("backup export-deletions later --since full", "does not start with"),
        ("restore cluster full --dir new", "--keys revoke or --keys keep"),
        ("restore cluster full --keys keep", "already exists"),
        ("restore cluster full --keys keep --dir new --dimension 9", "--dimension 8"),
        ("restore cluster later --keys keep --deletions deletions --dir new", "another backup"),
    ] {
        run_on_source(line).expect_failure(1, message);
    }

    for (options, memory_statuses, key_statuses) in [
        ("--keys keep", [200, 200, 404], [200, 200]),
        ("--keys keep --deletions deletions", [404, 404, 404], [401, 200]),
        ("--keys revoke", [200, 200, 404], [401, 401]),
    ] {
        let restored = restore_pair(files.path(), &format!("full {options}"));
        restored.start_replicas().unwrap();
        let build_get =
            |path| restored["r2-1"].build_request("GET", &format!("/v1/assistants/{path}"));
        let paths = ["ada/memories/deleted", "zoe/memories/erased", "ada/memories/lost"];
        assert_eq!(paths.map(|path| build_get(path).send().status), memory_statuses);
        let get_status = |key: &Value| {
            let authorization = format!("Bearer {}", key["key"].as_str().unwrap());
            build_get("ada/memories/kept")
                .with_header("authorization", &authorization)
                .send()
                .status
        };
        assert_eq!(keys.each_ref().map(get_status), key_statuses);

        let read_with_token = |receipt: &Value| {
            let token = receipt["token"].as_str().unwrap();
            build_get("ada/memories/kept").with_header("recall-token", token).send()
        };
        let copy = read_with_token(&receipt).expect_ok();
        for field in ["text", "origin", "sequence", "vector_id", "etag", "created_at"] {
            assert!(copy[field] == memory[field] && !copy[field].is_null(), "{field}");
        }
        let later_receipt = run_on_source("add ada elsewhere --json").expect_json();
        assert_eq!(read_with_token(&later_receipt).json["error"]["code"], "invalid_token");

        let restored_audit = send_request(&restored, "POST", "/v1/audit").expect_ok();
        assert_eq!(restored_audit["ok"], true);
        assert_eq!(restored_audit == audit, options == "--keys keep");
        let run_on_restored = |line: &str| run_line(&restored, files.path(), line);
        let origin = &run_on_restored("add ada new --json").expect_json()["origin"];
        assert!(source["r1-1"].get_status()["watermark"][origin.as_str().unwrap()].is_null());
        run_on_restored("compact --wait").expect_success();
        assert_eq!(
            has_text_in_files(restored.directory(), "confidential"),
            memory_statuses[0] == 200
        );

        run_on_restored(export).expect_failure(1, "older than this cluster's restore");
        let config = restored["r1-1"].directory.join("replica.toml");
        run_on_restored(&format!("restore replica later --config {}", config.display()))
            .expect_failure(1, "was not taken from the cluster");
    }
}

#[test]
fn a_replica_is_restored_only_from_an_intact_backup_into_an_empty_directory() {
    // A replica that is alone in its region would become ready without its peer.
    let cluster = configure_pair().with_topology(1, 2).start().unwrap();
    let files = tempfile::tempdir().unwrap();
    let run_on_cluster = |line: &str| run_line(&cluster, files.path(), line);
    let replica = &cluster["r1-1"];
    // This frame spans several pages.
    let operations = vec![json!({"op": "add", "text": "x".repeat(60_000), "embedding": null}); 150];
    let batch = replica.build_request("POST", "/v1/assistants/ada/batch");
    batch.with_body(json!({"operations": operations})).send();
    assert_eq!(run_on_cluster("backup create full --json").expect_json()["memory_count"], 150);
    run_on_cluster("add ada later").expect_success();

    let config = replica.directory.join("replica.toml");
    let restore_replica =
        |name| run_on_cluster(&format!("restore replica {name} --config {}", config.display()));
    restore_replica("full").expect_failure(1, "in use by another process");
    replica.kill();
    restore_replica("full").expect_failure(1, "is not empty");
    replica.wipe_data();

    let intact = fs::read(files.path().join("full")).unwrap();
    let dimension_offset = memchr::memmem::find(&intact, br#""dimension":8"#).unwrap() + 12;
    let flipped = [0, 19, dimension_offset, intact.len() / 2, intact.len() - 1].map(|offset| {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1;
        bytes
    });
    let truncated = [0, 100, 1000, intact.len() - 16].map(|length| intact[..length].to_vec());
    for bytes in flipped.into_iter().chain(truncated) {
        fs::write(files.path().join("copy"), bytes).unwrap();
        run_on_cluster("backup verify copy").expect_failure(1, "copy");
        restore_replica("copy").expect_failure(1, "copy");
        run_on_cluster("restore cluster copy --dir new").expect_failure(1, "copy");
        assert!(!files.path().join("new").read_dir().is_ok_and(|entries| entries.count() > 0));
        assert!(!has_text_in_files(&replica.directory, "xxxxxxxx"));
    }

    cluster["r1-2"].restart();
    wait_until("r1-2 listens", || run_on_cluster("status").exit_code == Some(0));
    run_on_cluster("backup create survivor").expect_failure(3, "catching up");
    let survivor = run_on_cluster("backup create survivor --allow-stale --json").expect_json();

    restore_replica("full").expect_success();
    let filling_marker = replica.directory.join("data/log/filling");
    assert!(filling_marker.exists());
    replica.start();
    replica.wait_until_ready();
    wait_until("the filling marker is removed", || !filling_marker.exists());
    let audit = replica.build_request("POST", "/v1/audit").send().expect_ok();
    assert_eq!((&audit["digest"], &audit["row_count"]), (&survivor["digest"], &json!(151)));
    assert!(replica.get_status()["counters"]["received_frame_bytes"].as_u64().unwrap() < 10_000);
}

#[test]
fn a_backup_avoids_a_cut_off_replica_and_names_it() {
    let cluster = configure_pair().with_topology(3, 1).with_proxies().start().unwrap();
    let run_on_cluster = |line: &str| run_line(&cluster, cluster.directory(), line);
    for peer in ["r2-1", "r3-1"] {
        cluster.partition_links("r1-1", peer);
    }
    wait_until("all replicas have noticed the partition", || {
        let count_unreached =
            |name| cluster[name].get_status()["peers"].to_string().matches("unreachable").count();
        ["r1-1", "r2-1", "r3-1"].map(count_unreached) == [2, 1, 1]
    });
    run_on_cluster("add ada note --replica r2-1").expect_success();
    let output = run_on_cluster("backup create full --json");
    assert!(output.stderr.contains("cannot reach r1-1"), "{output:?}");
    assert_eq!(output.expect_json()["memory_count"], 1);
}

#[test]
fn a_restored_cluster_does_not_serve_until_it_has_the_restored_data() {
    let source = configure_pair().start().unwrap();
    for line in ["add ada note --id m", "backup create full"] {
        run_line(&source, source.directory(), line).expect_success();
    }
    let restored = restore_pair(source.directory(), "full");
    let set_data_directory = |name: &str| {
        restored["r1-1"].edit_config(|config| config["data_directory"] = name.into());
        restored["r1-1"].restart();
    };
    set_data_directory("empty");
    restored["r2-1"].start();
    wait_until("r2-1 is in contact with r1-1", || {
        let status = restored["r2-1"].build_request("GET", "/v1/status").try_send();
        status.is_ok_and(|status| status.json["peers"][0]["state"] != "unreachable")
    });
    // The command retries on both replicas for about a second.
    run_line(&restored, source.directory(), "get ada m").expect_failure(3, "catching up");

    set_data_directory("data");
    restored["r2-1"].wait_until_ready();
    send_request(&restored, "GET", "/v1/assistants/ada/memories/m").expect_ok();
}

#[test]
fn an_open_backup_is_unchanged_by_writes_and_closed_by_an_erasure() {
    let cluster = configure_pair().start().unwrap();
    let run_on_cluster =
        |line: &str| run_line(&cluster, cluster.directory(), line).expect_success();
    run_on_cluster("add ada confidential --replica r2-1");
    let open_backup = || send_request(&cluster, "POST", "/v1/backups").expect_ok()["id"].clone();
    let read_page =
        |id: &Value| send_request(&cluster, "GET", &format!("/v1/backups/{id}/pages/0"));
    let id = open_backup();
    // An erasure that replaces no segment leaves the backup open.
    run_on_cluster("compact --wait");
    let page = read_page(&id).text;
    assert!(page.contains("confidential"));

    run_on_cluster("delete ada --all");
    assert_eq!(read_page(&id).text, page);
    run_on_cluster("compact --wait");
    assert!(!has_text_in_files(cluster.directory(), "confidential"));
    let response = read_page(&id);
    assert_eq!(response.status, 404);
    assert!(response.text.contains("an erasure removed content"), "{}", response.text);

    let id = open_backup();
    let request = cluster["r2-1"].build_request("POST", "/v1/backups");
    let statuses = [(); 8].map(|()| request.clone().send_once().status);
    assert_eq!(statuses[6..], [200, 429]);
    send_request(&cluster, "POST", &format!("/v1/backups/{id}/close")).expect_ok();
    assert_eq!(read_page(&id).status, 404);
}

fn find_clock_file(replica: &ReplicaProcess) -> Option<PathBuf> {
    let entries = fs::read_dir(replica.directory.join("data/log")).unwrap();
    entries
        .map(|entry| entry.unwrap().path())
        .find(|path| path.extension() == Some("clock".as_ref()))
}

/// Like the log of an older format, a restored one can have future timestamps and no clock reading.
#[test]
fn a_cluster_whose_version_clock_is_ahead_is_restored_with_its_order_dates_and_sessions() {
    let (source, files) = (configure_pair().start().unwrap(), tempfile::tempdir().unwrap());
    let wall_time = Timestamp(0) + UNIX_EPOCH.elapsed().unwrap();
    let version_time = wall_time + Duration::from_hours(1000);
    for replica in source.replicas() {
        wait_until("the clocks are saved", || find_clock_file(replica).is_some());
        replica.kill();
        let path = find_clock_file(replica).unwrap();
        let name = format!("{:x}-{:x}-0.clock", version_time.0, wall_time.0);
        fs::rename(&path, path.with_file_name(name)).unwrap();
    }
    source.start_replicas().unwrap();
    let receipt = run_line(&source, files.path(), "add ada old --id m --json").expect_json();
    source.wait_until_converged();
    run_line(&source, files.path(), "backup create full").expect_success();

    let restored = restore_pair(files.path(), "full --keys keep");
    restored.start_replicas().unwrap();
    let (path, token) = ("/v1/assistants/ada/memories/m", receipt["token"].as_str().unwrap());
    let put = restored["r2-1"].build_request("PUT", path).with_body(json!({"text": "new"}));
    let response = put.with_header("recall-token", token).send();
    assert!(response.get_header("recall-time").unwrap().parse::<u64>().unwrap() > version_time.0);
    response.expect_ok();
    let memory = send_request(&restored, "GET", path).expect_ok();
    assert_eq!(memory["text"], "new");
    let date = DateTime::parse(memory["updated_at"].as_str().unwrap()).unwrap();
    let tolerance = Duration::from_hours(1);
    assert!(
        (DateTime::from(wall_time - tolerance)..(wall_time + tolerance).into()).contains(&date)
    );
}
