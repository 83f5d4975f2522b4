//! The table of all endpoints, from which both the router and the OpenAPI document are built.
//!
//! Proxies and HTTP libraries resolve `..` in a path, so a request whose path ends in an id can
//! arrive with any path. `PUT`, `PATCH` and `DELETE` therefore have only the route of one memory,
//! and every `POST` route ends in a fixed segment, which such a normalization leaves unchanged.

use recallstore_api::*;

use super::path_values::PathValues;
use super::{BackupRoute, ClusterRoute, KeyRoute, MemberRoute, ReadRoute, Route, WriteRoute};
use crate::http::ApiResult;
use crate::http::handlers::console::ConsoleFile;
use crate::http::openapi::operation::Operation;

pub(in crate::http) struct Endpoint {
    /// The document describes only the first.
    pub methods: &'static [&'static str],
    /// The path, with `{name}` for each segment that is a parameter.
    pub template: &'static str,
    /// The `operationId` in the document.
    pub id: &'static str,
    pub summary: &'static str,
    pub parse: fn(&PathValues<'_>) -> ApiResult<Route>,
    /// Adds the bodies, and the errors that do not follow from the kind of route.
    pub describe: for<'o, 'd> fn(&'o mut Operation<'d>) -> &'o mut Operation<'d>,
}

pub(in crate::http) static ENDPOINTS: &[Endpoint] = &[
    Endpoint {
        methods: &["POST"],
        template: "/v1/assistants/{assistant}/memories",
        id: "add_memory",
        summary: "Store a memory under a generated id",
        parse: |path| path.build_write(WriteRoute::Add),
        describe: |op| op.with_request::<MemoryBody>().with_response::<Receipt>().with_entity_tag(),
    },
    Endpoint {
        methods: &["PUT"],
        template: "/v1/assistants/{assistant}/memories/{id}",
        id: "put_memory",
        summary: "Create or replace a memory, or with If-Match update it",
        parse: |path| path.build_write(WriteRoute::Put { id: path.decode_value("id")? }),
        describe: |op| {
            op.with_request::<MemoryBody>()
                .with_response::<Receipt>()
                .with_entity_tag()
                .with_errors(&[412, 422])
        },
    },
    // A proxy may repeat a `PUT` on another replica, but not a `POST`.
    Endpoint {
        methods: &["POST"],
        template: "/v1/assistants/{assistant}/memories/{id}/put",
        id: "put_memory_by_post",
        summary: "Create or replace a memory, or with If-Match update it",
        parse: |path| path.build_write(WriteRoute::Put { id: path.decode_value("id")? }),
        describe: |op| {
            op.with_request::<MemoryBody>()
                .with_response::<Receipt>()
                .with_entity_tag()
                .with_errors(&[412, 422])
        },
    },
    Endpoint {
        methods: &["PATCH"],
        template: "/v1/assistants/{assistant}/memories/{id}",
        id: "patch_memory",
        summary: "Replace the given fields of a memory",
        parse: |path| path.build_write(WriteRoute::Patch { id: path.decode_value("id")? }),
        describe: |op| {
            op.with_request::<MemoryPatch>()
                .with_response::<Receipt>()
                .with_entity_tag()
                .with_errors(&[412, 422, 428])
        },
    },
    Endpoint {
        methods: &["DELETE"],
        template: "/v1/assistants/{assistant}/memories/{id}",
        id: "delete_memory",
        summary: "Delete a memory, also if it is absent",
        parse: |path| path.build_write(WriteRoute::Delete { id: path.decode_value("id")? }),
        describe: |op| op.with_response::<Receipt>().with_entity_tag(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/assistants/{assistant}/batch",
        id: "write_batch",
        summary: "Apply operations atomically, in order",
        parse: |path| path.build_write(WriteRoute::Batch),
        describe: |op| {
            op.with_request::<BatchRequest>()
                .with_response::<BatchResponse>()
                .with_errors(&[412, 422])
        },
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/assistants/{assistant}/import",
        id: "import_memories",
        summary: "Create the memories whose ids were never written",
        parse: |path| path.build_write(WriteRoute::Import),
        describe: |op| op.with_request::<ImportRequest>().with_response::<ImportResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/assistants/{assistant}/delete",
        id: "delete_matching",
        summary: "Delete up to 10,000 matches of a filter atomically",
        parse: |path| path.build_write(WriteRoute::DeleteMatching),
        describe: |op| {
            op.with_request::<DeleteMatchingRequest>().with_response::<DeleteMatchingResponse>()
        },
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/assistants/{assistant}/erase",
        id: "erase_assistant",
        summary: "Erase all that was written earlier, in any region",
        parse: |path| path.build_write(WriteRoute::Erase),
        describe: |op| op.with_request::<EraseRequest>().with_response::<Receipt>(),
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/assistants/{assistant}/memories/{id}",
        id: "get_memory",
        summary: "Get a memory",
        parse: |path| path.build_memory_read(|assistant, id| ReadRoute::Get { assistant, id }),
        describe: |op| op.with_response::<GetResponse>().with_entity_tag(),
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/assistants/{assistant}/memories/{id}/trace",
        id: "trace_memory",
        summary: "Get a memory's log entries and the replicas that hold it",
        parse: |path| path.build_memory_read(|assistant, id| ReadRoute::Trace { assistant, id }),
        describe: |op| op.with_response::<TraceResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/assistants/{assistant}/search",
        id: "search_memories",
        summary: "Rank an assistant's memories by keywords, by a vector or by both",
        parse: |path| path.build_read(|assistant| ReadRoute::Search { assistant }),
        describe: |op| {
            op.with_request::<SearchRequest>().with_response::<SearchResponse>().with_errors(&[422])
        },
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/assistants/{assistant}/list",
        id: "list_memories",
        summary: "List a page of an assistant's memories",
        parse: |path| path.build_read(|assistant| ReadRoute::List { assistant }),
        describe: |op| op.with_optional_request::<ListRequest>().with_response::<ListResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/search",
        id: "search_across_assistants",
        summary: "Rank the memories of several assistants",
        parse: |_| Ok(Route::Read(ReadRoute::Search { assistant: None })),
        describe: |op| {
            op.with_request_schema(schema::build_reference("WideSearchRequest"))
                .with_response::<SearchResponse>()
                .with_errors(&[422])
        },
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/list",
        id: "list_across_assistants",
        summary: "List a page of the memories of several assistants",
        parse: |_| Ok(Route::Read(ReadRoute::List { assistant: None })),
        describe: |op| {
            op.with_request_schema(schema::build_reference("WideListRequest"))
                .with_response::<ListResponse>()
        },
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/assistants/{assistant}/count",
        id: "count_memories",
        summary: "Count an assistant's memories",
        parse: |path| path.build_read(|assistant| ReadRoute::Count { assistant }),
        describe: |op| op.with_optional_request::<CountRequest>().with_response::<CountResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/count",
        id: "count_across_assistants",
        summary: "Count the memories of several assistants",
        parse: |_| Ok(Route::Read(ReadRoute::Count { assistant: None })),
        describe: |op| {
            op.with_request_schema(schema::build_reference("WideCountRequest"))
                .with_response::<CountResponse>()
        },
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/assistants",
        id: "list_assistants",
        summary: "List a page of the assistants that have a live memory",
        parse: |_| Ok(Route::Read(ReadRoute::Assistants)),
        describe: |op| op.with_response::<AssistantsResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/export",
        id: "export_memories",
        summary: "Stream whole assistants from one snapshot, after a header line",
        parse: |_| Ok(Route::Read(ReadRoute::Export)),
        describe: |op| {
            op.with_request::<ExportRequest>().with_untyped_response("application/x-ndjson")
        },
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/conflicts",
        id: "list_conflicts",
        summary: "List a page of the writes that lost to a concurrent write",
        parse: |_| Ok(Route::Read(ReadRoute::Conflicts)),
        describe: |op| op.with_response::<ConflictsResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/keys",
        id: "create_key",
        summary: "Create an API key",
        parse: |_| Ok(Route::Keys(KeyRoute::Create)),
        describe: |op| op.with_request::<CreateKeyRequest>().with_response::<CreateKeyResponse>(),
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/keys",
        id: "list_keys",
        summary: "List a page of the keys, revoked ones included",
        parse: |_| Ok(Route::Keys(KeyRoute::List)),
        describe: |op| op.with_response::<KeysResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/keys/{key_id}/revoke",
        id: "revoke_key",
        summary: "Revoke a key",
        parse: |path| Ok(Route::Keys(KeyRoute::Revoke { id: path.get_value("key_id").parse()? })),
        describe: |op| op.with_request::<RevokeKeyRequest>().with_response::<KeyReceipt>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/backups",
        id: "open_backup",
        summary: "Pin the replica's log at its current watermark",
        parse: |_| Ok(Route::Backup(BackupRoute::Open)),
        describe: |op| {
            op.with_optional_request::<OpenBackupRequest>().with_response::<OpenBackupResponse>()
        },
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/backups/{backup_id}/pages/{page_index}",
        id: "read_backup_page",
        summary: "Read up to 4 MiB of a pinned log",
        parse: |path| {
            let (id, index) = (path.parse_integer("backup_id")?, path.parse_integer("page_index")?);
            Ok(Route::Backup(BackupRoute::ReadPage { id, index }))
        },
        describe: |op| op.with_untyped_response("application/octet-stream"),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/backups/{backup_id}/close",
        id: "close_backup",
        summary: "Release a pinned log, also if it is not open",
        parse: |path| {
            Ok(Route::Backup(BackupRoute::Close { id: path.parse_integer("backup_id")? }))
        },
        describe: |op| op.with_response::<OkResponse>(),
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/cluster/members",
        id: "list_members",
        summary: "List the members, and the names that were removed",
        parse: |_| Ok(Route::Members(MemberRoute::List)),
        describe: |op| op.with_response::<MembersResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/cluster/members",
        id: "add_member",
        summary: "Add a replica, in an existing or a new region",
        parse: |_| Ok(Route::Members(MemberRoute::Add)),
        describe: |op| {
            op.with_request::<Member>().with_response::<MemberReceipt>().with_errors(&[412, 504])
        },
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/cluster/members/{name}/remove",
        id: "remove_member",
        summary: "Remove a replica permanently",
        parse: |path| {
            Ok(Route::Members(MemberRoute::Remove { name: path.get_value("name").parse()? }))
        },
        describe: |op| {
            op.with_request::<RemoveMemberRequest>()
                .with_response::<MemberReceipt>()
                .with_errors(&[412, 504])
        },
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/log/{origin}",
        id: "read_log",
        summary: "Read a page of an origin's log entries",
        parse: |path| Ok(Route::Log(path.decode_value("origin")?.parse()?)),
        describe: |op| op.with_response::<LogResponse>(),
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/status",
        id: "get_status",
        summary: "Get the state of the replica and of its peers",
        parse: |_| Ok(Route::Status),
        describe: |op| op.with_response::<StatusResponse>(),
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/activity",
        id: "get_activity",
        summary: "Get the replica's busiest assistants and slowest requests",
        parse: |_| Ok(Route::Activity),
        describe: |op| op.with_response::<ActivityResponse>(),
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/cluster/activity",
        id: "get_cluster_activity",
        summary: "Get the merged activity of all members of all shards",
        parse: |_| Ok(Route::ClusterActivity),
        describe: |op| op.with_response::<ActivityResponse>(),
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/shards",
        id: "list_shards",
        summary: "List the shards that overlap the key's scope, with their members",
        parse: |_| Ok(Route::Shards),
        describe: |op| op.with_response::<ShardsResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/shards/{shard_id}/split",
        id: "split_shard",
        summary: "Divide a shard and its members between two children",
        parse: |path| Ok(Route::Split(path.get_value("shard_id").parse()?)),
        describe: |op| {
            op.with_request::<SplitRequest>()
                .with_response::<SplitResponse>()
                .with_errors(&[404, 412, 504])
        },
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/audit",
        id: "run_audit",
        summary: "Check that the rows, the index and the log agree",
        parse: |_| Ok(Route::Audit),
        describe: |op| op.with_response::<AuditResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/index/rebuild",
        id: "start_rebuild",
        summary: "Start an online rebuild of the index",
        parse: |_| Ok(Route::Rebuild),
        describe: |op| op.with_response::<OkResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/compact",
        id: "start_compaction",
        summary: "Start erasing deleted and overwritten content",
        parse: |_| Ok(Route::Compact),
        describe: |op| op.with_response::<OkResponse>(),
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/losses",
        id: "list_losses",
        summary: "List the entries of which no member has an intact copy",
        parse: |_| Ok(Route::ListLosses),
        describe: |op| op.with_response::<LossesResponse>(),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/losses/accept",
        id: "accept_losses",
        summary: "Stop reporting losses in the status, the audit and the metrics",
        parse: |_| Ok(Route::AcceptLosses),
        describe: |op| {
            op.with_request::<AcceptLossesRequest>()
                .with_response::<OkResponse>()
                .with_errors(&[404, 504])
        },
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/cluster",
        id: "get_cluster",
        summary: "Get the state of every member",
        parse: |_| Ok(Route::Cluster(ClusterRoute::Overview)),
        describe: |op| op.with_response::<ClusterResponse>().with_errors(&[404, 421]),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/cluster/audit",
        id: "start_cluster_audit",
        summary: "Start comparing the memories of all members, unless an audit is running",
        parse: |_| Ok(Route::Cluster(ClusterRoute::StartAudit)),
        describe: |op| {
            op.with_optional_request::<ClusterAuditRequest>()
                .with_response::<ClusterAuditResponse>()
        },
    },
    Endpoint {
        methods: &["GET"],
        template: "/v1/cluster/audit",
        id: "get_cluster_audit",
        summary: "Get the report of this replica's latest cluster audit",
        parse: |_| Ok(Route::Cluster(ClusterRoute::GetAudit)),
        describe: |op| op.with_response::<ClusterAuditResponse>().with_errors(&[404]),
    },
    Endpoint {
        methods: &["POST"],
        template: "/v1/cluster/audit/cancel",
        id: "cancel_cluster_audit",
        summary: "Cancel the running cluster audit. Its report remains",
        parse: |_| Ok(Route::Cluster(ClusterRoute::CancelAudit)),
        describe: |op| op.with_response::<ClusterAuditResponse>().with_errors(&[404]),
    },
    Endpoint {
        methods: &["GET"],
        template: "/metrics",
        id: "get_metrics",
        summary: "Get the metrics for Prometheus",
        parse: |_| Ok(Route::Metrics),
        describe: |op| op.with_untyped_response("text/plain"),
    },
    Endpoint {
        methods: &["GET"],
        template: "/ui",
        id: "get_console",
        summary: "Get the console",
        parse: |_| Ok(Route::Console(&ConsoleFile::ENTRY_PAGE)),
        describe: |op| op.with_untyped_response("text/html"),
    },
    Endpoint {
        methods: &["GET"],
        template: "/ui/{file}",
        id: "get_console_file",
        summary: "Get a file of the console",
        parse: |path| find_console_file(path.get_value("file")),
        describe: |op| op.with_untyped_response("*/*"),
    },
    Endpoint {
        methods: &["GET", "HEAD"],
        template: "/healthz",
        id: "check_health",
        summary: "Check that the process listens",
        parse: |_| Ok(Route::Health),
        describe: |op| op.with_response::<OkResponse>(),
    },
    Endpoint {
        methods: &["GET", "HEAD"],
        template: "/readyz",
        id: "check_readiness",
        summary: "Check that the replica has caught up",
        parse: |_| Ok(Route::Readiness),
        describe: |op| op.with_response::<OkResponse>().with_errors(&[503]),
    },
    Endpoint {
        methods: &["GET"],
        template: "/openapi.json",
        id: "get_openapi_document",
        summary: "Get this document",
        parse: |_| Ok(Route::OpenApi),
        describe: |op| op.with_untyped_response("application/json"),
    },
];

fn find_console_file(name: &str) -> ApiResult<Route> {
    let file = ConsoleFile::find(if name.is_empty() { "index.html" } else { name });
    file.map(Route::Console).ok_or_else(|| super::build_unknown_path_error(&format!("/ui/{name}")))
}
