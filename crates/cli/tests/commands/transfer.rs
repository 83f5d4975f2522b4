use std::io::Write;
use std::process::{Child, Stdio};
use std::sync::Once;

use recallstore_testkit::{Cluster, wait_until};
use serde_json::{Value, json};

use crate::relay::run_through_relay;
use crate::support::*;

fn start_cluster() -> Cluster {
    build_pair().with_dimension(2).start().unwrap()
}

fn import_file(cluster: &Cluster, content: impl AsRef<[u8]>, options: &[&str]) -> CommandOutput {
    let path = cluster.directory().join("input.jsonl");
    std::fs::write(&path, content).unwrap();
    let arguments = [&["import", path.to_str().unwrap(), "--json"], options].concat();
    run_command(cluster.directory(), &arguments)
}

fn start_piped_import(cluster: &Cluster) -> Child {
    let mut command = build_command(BINARY, cluster.directory(), &["import", "-"]);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap()
}

fn export_text(cluster: &Cluster, options: &[&str]) -> String {
    cluster.wait_until_converged();
    run_command(cluster.directory(), &[&["export"], options].concat()).expect_success()
}

fn export_records(cluster: &Cluster, assistant: &str) -> Vec<Value> {
    let text = export_text(cluster, &["--assistant", assistant]);
    text.lines().map(|line| line.parse().unwrap()).collect()
}

/// The lines have no id, and each text occurs many times.
fn generate_lines(line_count: usize) -> Vec<String> {
    let format_line =
        |index| format!("{{\"assistant\":\"a\",\"text\":\"{:0200}\"}}\n", index % 100);
    (0..line_count).map(format_line).collect()
}

#[test]
fn export_then_import_gives_the_same_memories() {
    let (source, target) = (start_cluster(), start_cluster());
    let built_in = json!({"text": "tea", "embedding": recallstore_vector::embed_text("tea", 2)});
    let bodies = [
        "{\"text\": \"a\\nb\u{2028}\u{9b}\", \"metadata\": {\r\n\"n\": 18446744073709551615}}",
        r#"{"text": "", "embedding": null, "created_at": "1969-01-02T03:04:05.678901+01:00"}"#,
        r#"{"text": "c", "embedding": [7.038531e-26, -0.0]}"#,
        &built_in.to_string(),
    ];
    for (index, body) in bodies.iter().enumerate() {
        let path = format!("/v1/assistants/x%2Fy/memories/{index}");
        source["r1-1"].build_request("PUT", &path).with_body(body).send().expect_ok();
    }
    import_file(&source, generate_lines(2500).concat(), &[]).expect_success();

    let records = export_records(&source, "x/y");
    assert_eq!(records[0]["text"], "a\nb\u{2028}\u{9b}");
    assert_eq!(records[0]["metadata"], json!({"n": u64::MAX}));
    assert_eq!(records[1]["created_at"], "1969-01-02T02:04:05.678901Z");
    let embeddings: Vec<_> = records.iter().map(|record| record.get("embedding")).collect();
    assert_eq!(embeddings[..3], [None, Some(&Value::Null), Some(&json!([7.038531e-26, -0.0]))]);
    assert!(embeddings[3].is_some(), "a client's copy of a built-in embedding is the client's");
    assert_eq!(export_text(&source, &["--prefix", "x"]).lines().count(), 4);

    let expected = export_text(&source, &[]);
    assert_eq!(expected.lines().count(), 2504);
    for content in [&expected, &export_text(&source, &["--base64"])] {
        assert_eq!(import_file(&target, content, &[]).expect_json()["imported_count"], 2504);
        assert!(export_text(&target, &[]) == expected);
    }
}

#[test]
fn repeated_import_duplicates_nothing_after_a_kill_and_after_edits() {
    let (cluster, mut lines) = (start_cluster(), generate_lines(3000));
    let count_memories = || export_records(&cluster, "a").len();
    let mut child = start_piped_import(&cluster);
    child.stdin.as_ref().unwrap().write_all(lines[..500].concat().as_bytes()).unwrap();
    wait_until("the first lines are stored", || count_memories() == 500);
    child.kill().unwrap();
    child.wait().unwrap();

    lines.insert(2000, "\n{\"assistant\": \"a\"\n".to_owned());
    import_file(&cluster, lines.concat(), &[]).expect_failure(1, "line 2002: ");
    assert_eq!(count_memories(), 2000);
    import_file(&cluster, lines.concat(), &["--skip-invalid"]).expect_failure(1, "line 2002: ");
    assert_eq!(count_memories(), 3000);

    lines[2000] = lines[0].clone();
    lines.reverse();
    import_file(&cluster, lines.concat(), &[]).expect_success();
    assert_eq!(count_memories(), 3001);
}

#[test]
fn last_line_of_an_id_wins_while_a_replica_is_killed() {
    let cluster = build_pair().with_topology(1, 3).with_dimension(2).start().unwrap();
    let mut child = start_piped_import(&cluster);
    let mut stdin = child.stdin.take().unwrap();
    for version in 0..20 {
        for index in 0..300 {
            let [assistant, id, text] = [index % 3, index, version].map(|n: u32| n.to_string());
            let record = json!({"assistant": assistant, "id": id, "text": text});
            stdin.write_all(format!("{record}\n").as_bytes()).unwrap();
        }
        if version == 10 {
            wait_until("the import has begun", || !export_records(&cluster, "0").is_empty());
            cluster["r1-1"].kill();
        }
    }
    drop(stdin);
    assert!(child.wait().unwrap().success());
    let text = export_text(&cluster, &[]);
    assert_eq!((text.lines().count(), text.matches(r#""text":"19""#).count()), (300, 300));
}

#[test]
fn saved_forms_give_the_same_memories_and_invalid_lines_name_their_cause() {
    let cluster = start_cluster();
    let line = r#"{"assistant":"a","text":"é","metadata":{"x":1,"y":2},"embedding":[1,0]}"#;
    let rewritten = r#" {"embedding": "AACAPwAAAAA=", "metadata": {"y": 2, "x": 1}, "id": null,
        "text": "\u00e9", "assistant": "a"}"#;
    for content in [
        format!("{line}\n{line}\n"),
        format!("\u{feff}{line}\r\n\r\n \t\r\n\u{feff}{line}"),
        format!("{0}\n{0}\n", rewritten.replace('\n', "")),
    ] {
        assert_eq!(import_file(&cluster, content, &[]).expect_json()["imported_count"], 2);
    }
    assert_eq!(import_file(&cluster, "", &[]).expect_json()["imported_count"], 0);

    let add_field = |field: &str| format!(r#"{{"assistant": "a", "text": "x", {field}}}"#);
    let cases = [
        (format!("{line},"), "trailing characters at column"),
        (format!("[{line}]"), "must be a JSON object"),
        (r#"{"assistant": "a"}"#.to_owned(), "missing field `text`"),
        (r#"{"assistant": "", "text": "x"}"#.to_owned(), "assistant length"),
        (json!({"assistant": "a", "text": "x".repeat(65_537)}).to_string(), "text length"),
        (add_field(r#""tags": []"#), "unknown field `tags`"),
        (add_field(r#""id": 7.5"#), "field id "),
        (add_field(r#""id": """#), "id length"),
        (add_field(r#""metadata": []"#), "must be an object"),
        (add_field(r#""embedding": [1]"#), "the cluster has dimension 2"),
        (add_field(r#""created_at": "01/02/2024""#), "RFC 3339"),
    ];
    let content = cases.each_ref().map(|(line, _)| line.as_str()).join("\n");
    let output = import_file(&cluster, content, &["--skip-invalid"]);
    output.expect_failure(1, "invalid lines were skipped: 11");
    for ((number, (_, cause)), message) in (1..).zip(cases).zip(output.stderr.lines()) {
        let is_expected =
            message.starts_with(&format!("line {number}: ")) && message.contains(cause);
        assert!(is_expected, "{message}");
    }
    import_file(&cluster, b"\xff\xfe{\0", &[]).expect_failure(1, "line 1: record is not UTF-8");
    import_file(&cluster, "x".repeat(33 << 20), &[]).expect_failure(1, "line 1 has more than");
    assert_eq!(export_text(&cluster, &[]).lines().count(), 2);
}

#[test]
fn repeated_import_undoes_no_update_delete_or_erase_without_overwrite() {
    let cluster = start_cluster();
    let content = [("a", "kept"), ("a", "updated"), ("a", "deleted"), ("b", "erased")]
        .map(|(assistant, id)| json!({"assistant": assistant, "id": id, "text": "old"}).to_string())
        .join("\n");
    import_file(&cluster, &content, &[]).expect_success();
    let changes: [&[&str]; 3] = [
        &["update", "a", "updated", "--text", "new"],
        &["delete", "a", "deleted"],
        &["delete", "b", "--all"],
    ];
    for arguments in changes {
        run_command(cluster.directory(), arguments).expect_success();
    }
    let expected = export_text(&cluster, &[]);
    for is_compacted in [false, true] {
        if is_compacted {
            run_command(cluster.directory(), &["compact", "--wait"]).expect_success();
        }
        let output = import_file(&cluster, &content, &[]);
        for message in [
            r#"line 2: memory "updated" of assistant "a" has a different stored version"#,
            r#"line 3: memory "deleted" of assistant "a" was deleted"#,
            r#"line 4: memory "erased" of assistant "b" was erased"#,
        ] {
            output.expect_failure(1, message);
        }
        let report: Value = output.stdout.parse().unwrap();
        assert_eq!([&report["imported_count"], &report["skipped_count"]], [1, 3]);
        assert_eq!(export_text(&cluster, &[]), expected);
    }
    import_file(&cluster, &content, &["--overwrite"]).expect_success();
    assert_eq!(export_text(&cluster, &[]).matches(r#""text":"old""#).count(), 4);
}

#[test]
fn a_line_replaces_only_the_version_of_an_earlier_line() {
    let cluster = start_cluster();
    let import_texts = |texts: &[&str]| {
        let format_line =
            |text| format!("{}\n", json!({"assistant": "a", "id": "m", "text": text}));
        let output = import_file(&cluster, texts.iter().map(format_line).collect::<String>(), &[]);
        (output.exit_code.unwrap(), export_records(&cluster, "a")[0]["text"].take())
    };
    assert_eq!(import_texts(&["1", "2"]), (0, json!("2")));
    assert_eq!(import_texts(&["1", "2", "3", "2"]), (0, json!("2")));
    assert_eq!(import_texts(&["1", "2", "3", "4"]), (0, json!("4")));
    assert_eq!(import_texts(&["1", "2"]), (1, json!("4")));
    // The update has the content of an earlier line, but is not its version.
    run_command(cluster.directory(), &["update", "a", "m", "--text", "1"]).expect_success();
    cluster.wait_until_converged();
    assert_eq!(import_texts(&["1", "2"]), (1, json!("1")));
}

#[test]
fn a_merge_beyond_the_limits_can_be_updated_exported_and_imported() {
    let source = build_pair().with_topology(2, 2).with_dimension(2).with_proxies().start().unwrap();
    let update_memory = |replica: &str, mut changes: Value| {
        (changes["op"], changes["id"]) = (json!("update"), json!("m"));
        let request = source[replica].build_request("POST", "/v1/assistants/a/batch");
        request.with_body(json!({"operations": [changes]})).send()
    };
    import_file(&source, r#"{"assistant": "a", "id": "m", "text": "old"}"#, &[]).expect_success();
    source.wait_until_converged();
    source.partition_network(&["r1"]);
    // Each patch is within the limits on bytes and on patched keys, and their merge exceeds both.
    for replica in ["r1-1", "r2-1"] {
        let patch =
            Value::from_iter((0..1500).map(|key| (format!("{replica}-{key}"), "x".repeat(20))));
        update_memory(replica, json!({"metadata_patch": patch})).expect_ok();
    }
    source.heal_network();
    source.wait_until_converged();

    // Both updates store the merged metadata, and are then merged themselves.
    source.partition_network(&["r1"]);
    update_memory("r1-1", json!({"text": "new"})).expect_ok();
    update_memory("r2-1", json!({"metadata_patch": {"r1-1-0": null, "r1-1-1": "y"}})).expect_ok();
    source.heal_network();
    let record = export_records(&source, "a").remove(0);
    assert_eq!([&record["text"], &record["metadata"]["r1-1-1"]], ["new", "y"]);
    assert_eq!(record["metadata"].as_object().unwrap().len(), 2999);
    run_command(source.directory(), &["audit"]).expect_success();
    let growth = update_memory("r1-1", json!({"metadata_patch": {"r1-1-1": "yy"}}));
    assert!(growth.status == 400 && growth.text.contains("metadata size"), "{}", growth.text);
    update_memory("r1-1", json!({"metadata": record["metadata"]})).expect_ok();

    let (expected, target) = (export_text(&source, &[]), start_cluster());
    for options in [&[][..], &["--overwrite"]] {
        import_file(&target, &expected, options).expect_success();
        assert!(export_text(&target, &[]) == expected);
    }
}

#[test]
fn metadata_that_grows_by_the_escapes_of_an_export_is_imported() {
    let cluster = start_cluster();
    let metadata = json!({"a": "\u{7f}\u{2028}".repeat(16_000), "b": "\\u007f\n\u{1}"});
    let line = json!({"assistant": "a", "text": "", "metadata": metadata});
    import_file(&cluster, line.to_string(), &[]).expect_success();
    import_file(&cluster, export_text(&cluster, &[]), &["--overwrite"]).expect_success();
    assert!(export_records(&cluster, "a")[0]["metadata"] == metadata);
}

#[test]
fn export_has_exactly_one_id_of_a_memory_that_is_renamed_meanwhile() {
    // The assistant is larger than a page and than the buffers of the sockets.
    const MEMORY_COUNT: usize = 300;
    let cluster = start_cluster();
    let format_line = |assistant, id: &str, text: &str| {
        format!("{}\n", json!({"assistant": assistant, "id": id, "text": text, "embedding": null}))
    };
    let content: String = (0..MEMORY_COUNT)
        .map(|index| format_line("b", &format!("m{index}"), &"x".repeat(40_000)))
        .chain(["a", "b", "b\0", "c"].map(|assistant| format_line(assistant, "z", assistant)))
        .collect();
    import_file(&cluster, content, &[]).expect_success();

    // A lost connection or a purge ends the first snapshot, so the export must start again.
    for (old_id, new_id, interruption) in
        [("z", "a", None), ("a", "z", Some("disconnect")), ("z", "a", Some("purge"))]
    {
        let rename = Once::new();
        let output = run_through_relay(&cluster, &["export"], |_, received_bytes| {
            let mut should_forward = true;
            if received_bytes > 100_000 {
                rename.call_once(|| {
                    let operations =
                        json!([{"op": "delete", "id": old_id}, {"op": "put", "id": new_id, "text": "b"}]);
                    let request = cluster["r1-1"].build_request("POST", "/v1/assistants/b/batch");
                    request.with_body(json!({"operations": operations})).send().expect_ok();
                    should_forward = interruption != Some("disconnect");
                    if interruption == Some("purge") {
                        run_command(cluster.directory(), &["compact", "--wait"]).expect_success();
                    }
                });
            }
            should_forward
        });
        let text = output.expect_success();
        assert_eq!(
            (text.lines().count(), text.matches(r#""text":"b""#).count()),
            (MEMORY_COUNT + 4, 1)
        );
        let expected_id = if interruption.is_some() { new_id } else { old_id };
        assert!(
            rename.is_completed() && text.contains(&format!(r#""id":"{expected_id}","text":"b""#))
        );
    }
}
