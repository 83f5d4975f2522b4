//! Keyword searches give the same scores in every copy of the data.

use serde_json::Value;

use crate::backup::restore_pair;
use crate::support::*;

#[test]
fn scores_survive_a_backup_and_an_export() {
    let (source, files) = (build_pair().start().unwrap(), tempfile::tempdir().unwrap());
    let run_line = |cluster: &recallstore_testkit::Cluster, line: &str| {
        let arguments = Vec::from_iter(line.split('|'));
        let mut command = build_command(BINARY, cluster.directory(), &arguments);
        CommandOutput::capture(command.current_dir(files.path())).expect_success()
    };
    for line in [
        "add|ada|Old tea|--id|replaced",
        "add|ada|Drinks green tea at the window|--id|replaced",
        "add|ada|Tea, and more tea|--id|plain|--no-embedding",
        "add|ada|Deleted tea|--id|deleted",
        "add|ada|Prefers a window seat|--id|seat",
        "delete|ada|deleted",
    ] {
        run_line(&source, line);
        source.wait_until_converged();
    }
    let list_scores = |cluster| {
        let output = run_line(cluster, "search|ada|tea windows|--text|green tea|--json");
        let response: Value = serde_json::from_str(&output).unwrap();
        let select_fields =
            |result: &Value| ["id", "score", "bm25_score"].map(|name| result[name].clone());
        Vec::from_iter(response["results"].as_array().unwrap().iter().map(select_fields))
    };
    let expected = list_scores(&source);
    assert_eq!(Vec::from_iter(expected.iter().map(|[id, ..]| id)), ["replaced", "plain", "seat"]);

    run_line(&source, "backup|create|copy");
    let restored = restore_pair(files.path(), "copy");
    restored.start_replicas().unwrap();
    restored.wait_until_converged();
    assert_eq!(list_scores(&restored), expected);

    std::fs::write(files.path().join("export.jsonl"), run_line(&source, "export")).unwrap();
    let imported = build_pair().start().unwrap();
    run_line(&imported, "import|export.jsonl");
    imported.wait_until_converged();
    assert_eq!(list_scores(&imported), expected);
}
