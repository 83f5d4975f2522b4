//! The list of operations. A new route needs one entry here, which a test enforces.

use recallstore_api::*;

use super::Document;

pub(super) fn add_operations(document: &mut Document) {
    add_writes(document);
    add_reads(document);
    add_keys(document);
    add_backups(document);
    add_members(document);
    add_administration(document);
}

const ASSISTANT: &str = "/v1/assistants/{assistant}";
const MEMORY: &str = "/v1/assistants/{assistant}/memories/{id}";

fn add_writes(document: &mut Document) {
    document
        .add_operation("POST", &format!("{ASSISTANT}/memories"), "add_memory")
        .with_summary("Store a memory under a generated id")
        .with_request::<MemoryBody>()
        .with_response::<Receipt>()
        .with_entity_tag();
    for (method, suffix, name) in
        [("PUT", "", "put_memory"), ("POST", "/put", "put_memory_by_post")]
    {
        document
            .add_operation(method, &format!("{MEMORY}{suffix}"), name)
            .with_summary("Create or replace a memory, or with If-Match update it")
            .with_request::<MemoryBody>()
            .with_response::<Receipt>()
            .with_entity_tag()
            .with_errors(&[412, 422]);
    }
    document
        .add_operation("PATCH", MEMORY, "patch_memory")
        .with_summary("Replace the given fields of a memory")
        .with_request::<MemoryPatch>()
        .with_response::<Receipt>()
        .with_entity_tag()
        .with_errors(&[412, 422, 428]);
    document
        .add_operation("DELETE", MEMORY, "delete_memory")
        .with_summary("Delete a memory, also if it is absent")
        .with_response::<Receipt>()
        .with_entity_tag();
    document
        .add_operation("POST", &format!("{ASSISTANT}/batch"), "write_batch")
        .with_summary("Apply operations atomically, in order")
        .with_request::<BatchRequest>()
        .with_response::<BatchResponse>()
        .with_errors(&[412, 422]);
    document
        .add_operation("POST", &format!("{ASSISTANT}/import"), "import_memories")
        .with_summary("Create the memories whose ids were never written")
        .with_request::<ImportRequest>()
        .with_response::<ImportResponse>();
    document
        .add_operation("POST", &format!("{ASSISTANT}/delete"), "delete_matching")
        .with_summary("Delete up to 10,000 matches of a filter atomically")
        .with_request::<DeleteMatchingRequest>()
        .with_response::<DeleteMatchingResponse>();
    document
        .add_operation("POST", &format!("{ASSISTANT}/erase"), "erase_assistant")
        .with_summary("Erase all that was written earlier, in any region")
        .with_request::<EraseRequest>()
        .with_response::<Receipt>();
}

fn add_reads(document: &mut Document) {
    document
        .add_operation("GET", MEMORY, "get_memory")
        .with_summary("Get a memory")
        .with_response::<GetResponse>()
        .with_entity_tag();
    document
        .add_operation("GET", &format!("{MEMORY}/trace"), "trace_memory")
        .with_summary("Get a memory's log entries and the replicas that hold it")
        .with_response::<TraceResponse>();
    document
        .add_operation("POST", &format!("{ASSISTANT}/search"), "search_memories")
        .with_summary("Rank an assistant's memories by keywords, by a vector or by both")
        .with_request::<SearchRequest>()
        .with_response::<SearchResponse>()
        .with_errors(&[422]);
    document
        .add_operation("POST", &format!("{ASSISTANT}/list"), "list_memories")
        .with_summary("List a page of an assistant's memories")
        .with_optional_request::<ListRequest>()
        .with_response::<ListResponse>();
    document
        .add_operation("POST", "/v1/search", "search_across_assistants")
        .with_summary("Rank the memories of several assistants")
        .with_request_schema(schema::build_reference("WideSearchRequest"))
        .with_response::<SearchResponse>()
        .with_errors(&[422]);
    document
        .add_operation("POST", "/v1/list", "list_across_assistants")
        .with_summary("List a page of the memories of several assistants")
        .with_request_schema(schema::build_reference("WideListRequest"))
        .with_response::<ListResponse>();
    document
        .add_operation("POST", &format!("{ASSISTANT}/count"), "count_memories")
        .with_summary("Count an assistant's memories")
        .with_optional_request::<CountRequest>()
        .with_response::<CountResponse>();
    document
        .add_operation("POST", "/v1/count", "count_across_assistants")
        .with_summary("Count the memories of several assistants")
        .with_request_schema(schema::build_reference("WideCountRequest"))
        .with_response::<CountResponse>();
    document
        .add_operation("GET", "/v1/assistants", "list_assistants")
        .with_summary("List a page of the assistants that have a live memory")
        .with_response::<AssistantsResponse>();
    document
        .add_operation("POST", "/v1/export", "export_memories")
        .with_summary("Stream whole assistants from one snapshot, after a header line")
        .with_request::<ExportRequest>()
        .with_untyped_response("application/x-ndjson");
    document
        .add_operation("GET", "/v1/conflicts", "list_conflicts")
        .with_summary("List a page of the writes that lost to a concurrent write")
        .with_response::<ConflictsResponse>();
}

fn add_keys(document: &mut Document) {
    document
        .add_operation("POST", "/v1/keys", "create_key")
        .with_summary("Create an API key")
        .with_request::<CreateKeyRequest>()
        .with_response::<CreateKeyResponse>();
    document
        .add_operation("GET", "/v1/keys", "list_keys")
        .with_summary("List a page of the keys, revoked ones included")
        .with_response::<KeysResponse>();
    document
        .add_operation("POST", "/v1/keys/{key_id}/revoke", "revoke_key")
        .with_summary("Revoke a key")
        .with_request::<RevokeKeyRequest>()
        .with_response::<KeyReceipt>();
}

fn add_backups(document: &mut Document) {
    document
        .add_operation("POST", "/v1/backups", "open_backup")
        .with_summary("Pin the replica's log at its current watermark")
        .with_optional_request::<OpenBackupRequest>()
        .with_response::<OpenBackupResponse>();
    document
        .add_operation("GET", "/v1/backups/{backup_id}/pages/{page_index}", "read_backup_page")
        .with_summary("Read up to 4 MiB of a pinned log")
        .with_untyped_response("application/octet-stream");
    document
        .add_operation("POST", "/v1/backups/{backup_id}/close", "close_backup")
        .with_summary("Release a pinned log, also if it is not open")
        .with_response::<OkResponse>();
}

fn add_members(document: &mut Document) {
    document
        .add_operation("GET", "/v1/cluster/members", "list_members")
        .with_summary("List the members, and the names that were removed")
        .with_response::<MembersResponse>();
    document
        .add_operation("POST", "/v1/cluster/members", "add_member")
        .with_summary("Add a replica, in an existing or a new region")
        .with_request::<Member>()
        .with_response::<MemberReceipt>()
        .with_errors(&[412, 504]);
    document
        .add_operation("POST", "/v1/cluster/members/{name}/remove", "remove_member")
        .with_summary("Remove a replica permanently")
        .with_request::<RemoveMemberRequest>()
        .with_response::<MemberReceipt>()
        .with_errors(&[412, 504]);
}

fn add_administration(document: &mut Document) {
    document
        .add_operation("GET", "/v1/log/{origin}", "read_log")
        .with_summary("Read a page of an origin's log entries")
        .with_response::<LogResponse>();
    document
        .add_operation("GET", "/v1/status", "get_status")
        .with_summary("Get the state of the replica and of its peers")
        .with_response::<StatusResponse>();
    document
        .add_operation("GET", "/v1/activity", "get_activity")
        .with_summary("Get the replica's busiest assistants and slowest requests")
        .with_response::<ActivityResponse>();
    document
        .add_operation("GET", "/v1/cluster/activity", "get_cluster_activity")
        .with_summary("Get the merged activity of all members of all shards")
        .with_response::<ActivityResponse>();
    document
        .add_operation("GET", "/v1/shards", "list_shards")
        .with_summary("List the shards that overlap the key's scope, with their members")
        .with_response::<ShardsResponse>();
    document
        .add_operation("POST", "/v1/shards/{shard_id}/split", "split_shard")
        .with_summary("Divide a shard and its members between two children")
        .with_request::<SplitRequest>()
        .with_response::<SplitResponse>()
        .with_errors(&[404, 412, 504]);
    document
        .add_operation("POST", "/v1/audit", "run_audit")
        .with_summary("Check that the rows, the index and the log agree")
        .with_response::<AuditResponse>();
    document
        .add_operation("POST", "/v1/index/rebuild", "start_rebuild")
        .with_summary("Start an online rebuild of the index")
        .with_response::<OkResponse>();
    document
        .add_operation("POST", "/v1/compact", "start_compaction")
        .with_summary("Start erasing deleted and overwritten content")
        .with_response::<OkResponse>();
    document
        .add_operation("GET", "/v1/losses", "list_losses")
        .with_summary("List the entries of which no member has an intact copy")
        .with_response::<LossesResponse>();
    document
        .add_operation("POST", "/v1/losses/accept", "accept_losses")
        .with_summary("Stop reporting losses in the status, the audit and the metrics")
        .with_request::<AcceptLossesRequest>()
        .with_response::<OkResponse>()
        .with_errors(&[404, 504]);
    document
        .add_operation("GET", "/v1/cluster", "get_cluster")
        .with_summary("Get the state of every member")
        .with_response::<ClusterResponse>()
        .with_errors(&[404, 421]);
    document
        .add_operation("POST", "/v1/cluster/audit", "start_cluster_audit")
        .with_summary("Start comparing the memories of all members, unless an audit is running")
        .with_optional_request::<ClusterAuditRequest>()
        .with_response::<ClusterAuditResponse>();
    document
        .add_operation("GET", "/v1/cluster/audit", "get_cluster_audit")
        .with_summary("Get the report of this replica's latest cluster audit")
        .with_response::<ClusterAuditResponse>()
        .with_errors(&[404]);
    document
        .add_operation("POST", "/v1/cluster/audit/cancel", "cancel_cluster_audit")
        .with_summary("Cancel the running cluster audit. Its report remains")
        .with_response::<ClusterAuditResponse>()
        .with_errors(&[404]);
    document
        .add_operation("GET", "/metrics", "get_metrics")
        .with_summary("Get the metrics for Prometheus")
        .with_untyped_response("text/plain");
    document
        .add_operation("GET", "/ui", "get_console")
        .with_summary("Get the console")
        .with_untyped_response("text/html");
    document
        .add_operation("GET", "/ui/{file}", "get_console_file")
        .with_summary("Get a file of the console")
        .with_untyped_response("*/*");
    document
        .add_operation("GET", "/healthz", "check_health")
        .with_summary("Check that the process listens")
        .with_response::<OkResponse>();
    document
        .add_operation("GET", "/readyz", "check_readiness")
        .with_summary("Check that the replica has caught up")
        .with_response::<OkResponse>()
        .with_errors(&[503]);
    document
        .add_operation("GET", "/openapi.json", "get_openapi_document")
        .with_summary("Get this document")
        .with_untyped_response("application/json");
}
