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
fn local_certificate_authority_is_trusted_for_members() {
    let cluster = build_pair().create_stopped().unwrap();
    let url = cluster["r1-1"].url.replace("http", "https");
    cluster["r1-1"].set_member_field(0, "url", &url);
    cluster["r1-1"].start();
    recallstore_testkit::wait_until("the status is readable over TLS", || {
        run_command(cluster.directory(), &["status", "--url", &url]).exit_code == Some(0)
    });
}
