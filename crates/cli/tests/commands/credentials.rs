use serde_json::json;

use crate::support::*;

#[test]
fn admin_key_is_sent_only_to_members() {
    let cluster = build_pair().start().unwrap();
    let (directory, member_url) = (cluster.directory(), &cluster["r2-1"].url);
    let (foreign_url, requests) = start_mock_server(json!({}), 1);
    run_command(directory, &["status", "--url", member_url]).expect_success();
    for urls in [&foreign_url, &format!("{member_url},{foreign_url}")] {
        run_command(directory, &["status", "--url", urls]).expect_failure(1, "RECALLSTORE_API_KEY");
    }

    let mut command = build_command(BINARY, directory, &["status", "--url", &foreign_url]);
    CommandOutput::capture(command.env("RECALLSTORE_API_KEY", "other-key"));
    assert!(requests.try_recv().unwrap().contains("Bearer other-key"));
}

#[test]
fn wrong_or_empty_admin_key_is_named_as_the_cause() {
    let cluster = build_pair().start().unwrap();
    let run_status = |key| {
        std::fs::write(cluster.directory().join("admin.key"), key).unwrap();
        run_command(cluster.directory(), &["status"])
    };
    let output = run_status("wrong");
    assert_eq!(output.stdout.matches("refused").count(), 2, "{output:?}");
    run_status("\n").expect_failure(1, "admin.key is empty");
}

#[test]
fn local_certificate_authority_is_trusted_for_members() {
    let cluster = build_pair().create_stopped().unwrap();
    let url = cluster["r1-1"].url.replace("http", "https");
    cluster["r1-1"].set_member_field(0, "url", &url);
    cluster["r1-1"].start();
    recallstore_testkit::wait_until("the status is readable over TLS", || {
        run_command(cluster.directory(), &["status", "--url", &url]).exit_code == Some(0)
    });
}

#[test]
fn git_ignores_the_secrets_and_the_data() {
    let cluster = build_pair().start().unwrap();
    std::fs::write(cluster.directory().join("notes.txt"), "").unwrap();
    let run_git = |arguments: &[&str]| {
        let mut command = std::process::Command::new("git");
        CommandOutput::capture(command.current_dir(cluster.directory()).args(arguments))
            .expect_success()
    };
    run_git(&["init"]);
    assert_eq!(run_git(&["ls-files", "--others", "--exclude-standard"]), "notes.txt\n");
}

#[cfg(target_os = "linux")]
#[test]
fn a_replica_disables_core_dumps() {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::{
        Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit, setrlimit,
    };

    let maximum = getrlimit(Resource::Core).maximum;
    setrlimit(Resource::Core, Rlimit { current: maximum, maximum }).unwrap();
    let cluster = build_pair().start().unwrap();
    let process_id = cluster["r1-1"].get_process_id().unwrap();
    let limits = std::fs::read_to_string(format!("/proc/{process_id}/limits")).unwrap();
    let (_, values) = limits.split_once("Max core file size").unwrap();
    assert_eq!(values.split_whitespace().next(), Some("0"));

    // Raising the limit stands for a `core_pattern` with a pipe, for which the kernel ignores it.
    let process_id = Pid::from_raw(process_id as i32).unwrap();
    prlimit(Some(process_id), Resource::Core, Rlimit { current: maximum, maximum }).unwrap();
    kill_process(process_id, Signal::ABORT).unwrap();
    let status = cluster["r1-1"].wait_for_exit();
    assert_eq!((status.signal(), status.core_dumped()), (Some(Signal::ABORT.as_raw()), false));
}
