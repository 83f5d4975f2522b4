# Export from one snapshot

## Problem

The export paged through `/v1/list`, and each page had its own snapshot. A batch that renamed a memory from after the cursor to before it left neither id in the file.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Read an assistant again if it changed meanwhile | Never ends for a large assistant under continuous writes. |
| List at an old watermark | Index merges drop dead versions, so the index cannot answer that. |
| A cursor that names a pinned snapshot, as backups have | It is valid on one replica, so it fails behind a round-robin proxy, where the export worked. Pins need expiry and quotas. |
| Stream from a retained snapshot and view | A slow reader keeps old memtables, and about 600 bytes a memory, outside every budget. |
| Stream from a list of log locations | Chosen. |

A response pins the segment files and 20 bytes for each memory (80 while it sorts), which its request's reservation covers, with 2 MiB of buffers. The pin ends with the connection.
A response ends at the first assistant boundary after 4 MiB, so small assistants share a request, and a long export pins nothing for long.
The first line has the number of memories, because a proxy that speaks HTTP/1.0 to the replica reports a truncated stream as complete.

The CLI prints a response only when it is complete, and buffers it in a temporary file beyond 32 MiB. Otherwise it could not continue after a failover without mixing two snapshots.
A purge ends open exports as it ends backups, since `compact --wait` promises that the content is no longer served.

## Values that a client could not read

22 unusual records were written to the released binary and read with the Python client, the MCP server, and an export followed by an import: 300-digit integers, extreme exponents,
duplicate keys, NUL, leap seconds, denormal vectors. Two failed.

- A time in year 0 broke Python. It is now refused, and a stored one is rendered as the start of year 1.
- 20 KB of U+007F in metadata grew to 120 KB by the export's escapes, and the import refused it. The import now removes optional escapes from metadata that is too large.

`metadata_patch` added a third. serde_json cannot decode an object whose first key is `$serde_json::private::RawValue`. The server accepted it as a later key, and a patch that removed
the first one made every Rust list of that assistant fail. That key is now refused everywhere.
