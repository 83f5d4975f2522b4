use serde_json::json;

use crate::support::*;

#[test]
fn memory_is_added_found_in_another_region_traced_and_deleted() {
    let cluster = build_pair().start().unwrap();
    let run_json = |arguments: &[&str]| {
        run_command(cluster.directory(), &[arguments, &["--json"]].concat()).expect_json()
    };
    run_json(&["add", "a/b", "Drinks tea", "--id", "tea", "--durability", "region"]);
    let receipt = run_json(&["add", "a/b", "Prefers a window seat", "--metadata", r#"{"n": 1}"#]);
    let [id, token] = ["id", "token"].map(|field| receipt[field].as_str().unwrap());

    let search = run_json(&["search", "a/b", "seat", "--replica", "r2-1", "--token", token]);
    assert_eq!((&search["replica"], &search["results"][0]["id"]), (&json!("r2-1"), &json!(id)));
    let search = run_json(&["search", "a", "--text", "tea", "--prefix", "--filter", r#"{"n": 1}"#]);
    assert_eq!(search["results"][0]["id"], id);
    let search = run_json(&[
        "search",
        "a/b",
        "teas",
        "--text",
        "tea",
        "--vector-weight",
        "1",
        "--token",
        token,
    ]);
    let best = &search["results"][0];
    assert_eq!((&best["id"], &best["score"]), (&json!("tea"), &best["vector_score"]));
    let run_text = |arguments: &[&str]| {
        run_command(cluster.directory(), &[arguments, &["--token", token]].concat())
            .expect_success()
    };
    assert_eq!(
        run_text(&["delete", "a/b", "--filter", r#"{"$id": "tea"}"#, "--dry-run"]),
        "Would delete 1 memories\n"
    );
    assert_eq!(run_text(&["count"]), "2\n");
    assert_eq!(run_text(&["count", "a"]), "0\n");
    assert_eq!(run_text(&["count", "a", "--prefix", "--filter", r#"{"n": 1}"#]), "1\n");
    assert_eq!(run_json(&["get", "a/b", id])["metadata"], json!({"n": 1}));
    assert_eq!(run_json(&["trace", "a/b", id])["current"]["op"], "add");
    assert_eq!(run_json(&["list"])["assistants"], json!(["a/b"]));
    let page = run_json(&["list", "a/b", "--limit", "1", "--order", "newest"]);
    let cursor = page["next_cursor"].as_str().unwrap();
    let page = run_json(&["list", "a/b", "--order", "newest", "--cursor", cursor]);
    assert_eq!(page["memories"].as_array().unwrap().len(), 1);

    run_json(&["delete", "a/b", id, "--token", token]);
    run_command(cluster.directory(), &["get", "a/b", id]).expect_failure(1, "has no memory");
}

#[test]
fn update_keeps_the_other_fields_of_a_memory_with_any_name() {
    let cluster = build_pair().start().unwrap();
    for (assistant, id) in [(".", ".."), ("a/../b", "x y+&?#%2F"), ("-", "-")] {
        let run_on_memory = |command, options: &[&str]| {
            let arguments = [command, assistant, id, "--json", "--replica", "r1-1"];
            run_command(cluster.directory(), &[&arguments, options].concat())
        };
        let add = ["add", assistant, "old", "--id", id, "--metadata", r#"{"a": 1, "b": 2}"#];
        run_command(cluster.directory(), &add).expect_success();
        let receipt = run_on_memory("update", &["--text", "new"]).expect_json();
        run_on_memory("update", &["--metadata-patch", r#"{"b": null, "c": 3}"#]).expect_success();
        let outdated = ["--text", "refused", "--if-match", receipt["etag"].as_str().unwrap()];
        run_on_memory("update", &outdated).expect_failure(1, "If-Match");
        let memory = run_on_memory("get", &[]).expect_json();
        let actual = ["assistant", "id", "text", "metadata"].map(|name| &memory[name]);
        assert_eq!(json!(actual), json!([assistant, id, "new", {"a": 1, "c": 3}]));
    }
}

#[test]
fn expiry_is_set_kept_and_cleared() {
    let cluster = build_pair().start().unwrap();
    let run_on_memory = |command, options: &[&str]| {
        let arguments = [command, "ada", "drink", "--replica", "r1-1"];
        run_command(cluster.directory(), &[&arguments, options].concat())
    };
    let time = "2100-01-01T00:00:00Z";
    let add = ["add", "ada", "tea", "--id", "drink", "--expires-at", time];
    run_command(cluster.directory(), &add).expect_success();
    run_on_memory("update", &["--text", "green tea"]).expect_success();
    assert!(run_on_memory("get", &[]).expect_success().contains(time));
    run_on_memory("update", &["--expires-at", "tomorrow"]).expect_failure(2, "--expires-at");
    run_on_memory("update", &["--expires-at", "never"]).expect_success();
    assert!(run_on_memory("get", &["--json"]).expect_json()["expires_at"].is_null());
    run_on_memory("update", &["--expires-at", "2020-01-01T00:00:00Z"]).expect_success();
    run_on_memory("get", &[]).expect_failure(1, "drink");
    assert!(run_on_memory("trace", &[]).expect_success().contains("2020-01-01T00:00:00Z"));
}

#[test]
fn delete_needs_an_explicit_selection() {
    let cluster = build_pair().with_dimension(2).start().unwrap();
    let run_pinned = |arguments: &[&str]| {
        run_command(cluster.directory(), &[arguments, &["--json", "--replica", "r1-1"]].concat())
    };
    run_pinned(&["add", "a", "x", "--embedding", "[1, 0]", "--metadata", r#"{"n": 1}"#])
        .expect_json();
    run_pinned(&["add", "a", "y", "--no-embedding"]).expect_json();
    run_pinned(&["delete", "a"]).expect_failure(2, "--all");
    run_pinned(&["delete", "a", ""]).expect_failure(1, "id length");
    let response = run_pinned(&["delete", "a", "--filter", r#"{"n": 1}"#]).expect_json();
    assert_eq!(response["deleted_count"], 1);
    assert_eq!(run_pinned(&["list", "a"]).expect_json()["memories"][0]["text"], "y");
    assert_eq!(run_pinned(&["delete", "mistyped", "--all"]).expect_json()["erased_count"], 0);
    assert_eq!(run_pinned(&["delete", "a", "--all"]).expect_json()["erased_count"], 1);
    assert_eq!(run_pinned(&["list", "a"]).expect_json()["memories"], json!([]));
}

#[test]
fn output_has_no_control_characters_and_tolerates_a_closed_pipe() {
    let cluster = build_pair().start().unwrap();
    let (directory, text) = (cluster.directory(), "red\x1b[31m\u{9b}\r\x07");
    let metadata = json!({ text: text }).to_string();
    let commands: [&[&str]; 7] = [
        &["add", text, text, "--id", text, "--metadata", &metadata],
        &["get", text, text],
        &["get", text, text, "--json"],
        &["search", text, text],
        &["list", text],
        &["list"],
        &["trace", text, text],
    ];
    for arguments in commands {
        let stdout = run_command(directory, arguments).expect_success();
        assert!(stdout.contains(r"red\u"), "{stdout:?}");
        assert!(!stdout.replace('\n', "").contains(char::is_control), "{stdout:?}");

        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = build_command(BINARY, directory, arguments);
        CommandOutput::capture(command.stdout(writer)).expect_success();
    }
}

#[test]
fn exit_code_tells_a_wrong_request_from_a_retryable_failure() {
    let cluster = build_pair().create_stopped().unwrap();
    let directory = cluster.directory();
    run_command(&directory.join("absent"), &["list"]).expect_failure(1, "cluster up");
    run_command(directory, &["list", "--replica", "r9"]).expect_failure(1, "one of r1-1, r2-1");
    run_command(directory, &["add", "a", "x", "--metadata", "{"]).expect_failure(2, "--metadata");
    run_command(directory, &["add", "a", "x"]).expect_failure(3, "cannot connect");

    cluster.replicas().iter().for_each(|replica| replica.start());
    cluster.wait_until_connected();
    run_command(directory, &["add", "a", "x", "--embedding", "[1]"]).expect_failure(1, "384");
}
