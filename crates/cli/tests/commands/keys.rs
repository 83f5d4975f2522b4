use serde_json::json;

use crate::support::*;

#[test]
fn keys_are_created_listed_and_revoked_and_the_root_key_is_replaced() {
    let cluster = build_pair().start().unwrap();
    let run_as_root = |arguments: &[&str]| run_command(cluster.directory(), arguments);
    let run_with_key = |key: &str, arguments: &[&str]| {
        let mut command = build_command(BINARY, cluster.directory(), arguments);
        CommandOutput::capture(command.env("RECALLSTORE_API_KEY", key))
    };
    let created =
        run_as_root(&["keys", "create", "--role", "write", "--assistant", "ada", "--json"])
            .expect_json();
    let [id, writer] = ["id", "key"].map(|name| created[name].as_str().unwrap());
    let options = [
        "keys",
        "create",
        "--role",
        "read",
        "--prefix",
        "a",
        "--rate-limit",
        "50",
        "--name",
        "\x1b[2Jbot",
    ];
    let reader = run_as_root(&options).expect_success();

    run_with_key(writer, &["add", "ada", "green tea", "--replica", "r2-1"]).expect_success();
    run_with_key(writer, &["add", "zoe", "note"]).expect_failure(1, "limited to assistant \"ada\"");
    assert!(
        run_with_key(&reader, &["search", "ada", "tea"]).expect_success().contains("green tea")
    );
    run_with_key(&reader, &["keys", "list"]).expect_failure(1, "needs role admin");

    let mistake = run_as_root(&["keys", "revoke", writer]);
    mistake.expect_failure(1, "24 hexadecimal digits");
    assert!(!mistake.stderr.contains(writer));
    assert_eq!(
        run_as_root(&["keys", "revoke", id, "--json"]).expect_json()["pending_replicas"],
        json!([])
    );
    run_with_key(writer, &["list", "ada", "--replica", "r2-1"]).expect_failure(1, "was revoked");
    let table = run_as_root(&["keys", "list"]).expect_success();
    let rows: Vec<Vec<_>> = table.lines().map(|line| line.split_whitespace().collect()).collect();
    assert_eq!(rows[1][..6], [id, "revoked", "write", "assistant", "ada", "none"]);
    assert_eq!(rows[2][1..6], ["active", "read", "prefix", "a", "50/s"]);
    assert_eq!(rows[2][7], r"\u{1b}[2Jbot");

    let root = run_as_root(&["keys", "generate-root"]);
    let hash = root.stderr.split('"').nth(1).unwrap();
    cluster["r1-1"].edit_config(|config| config["admin_key_hash"] = hash.into());
    cluster["r1-1"].restart();
    cluster["r1-1"].wait_until_ready();
    run_as_root(&["list", "--replica", "r1-1"]).expect_failure(1, "not a key of this cluster");
    for key in [&root.stdout, &reader] {
        run_with_key(key, &["list", "--replica", "r1-1"]).expect_success();
    }
}
