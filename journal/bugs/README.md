# Bugs

Each file has the cause of one bug, and its fix or the reason why it is [still open](../../docs/known-issues.md).

- [Adapters reported a refusal or a success after a partial write](adapter-refusal-after-partial-write.md)
- [Adapters decided writes from stale reads](adapters-decide-from-stale-reads.md)
- [Adapters dropped a key, or refused valid texts](adapters-drop-or-refuse-values.md)
- [A restored cluster waited for a member of the earlier one](added-members-of-earlier-cluster.md)
- [The live text of an add is reported as lost to an import](added-text-misreported-against-import.md)
- [An alert about requests fired for a stopped replica](alert-after-stop.md)
- [A start took any one of several `.clock` files](arbitrary-clock-file.md)
- [A list of assistants needed more token parts than its headers could hold](assistant-list-exceeded-header-limit.md)
- [`AsyncMemory.delete_all` reported a refusal after its deletes](async-delete-all-reported-refusal.md)
- [An audit got an idle replica killed](audit-held-rows-of-all-updates.md)
- [The cluster audit passed index records without rows](audit-passed-index-without-rows.md)
- [A membership test compared audits at different watermarks](audits-at-different-watermarks.md)
- [A compacted version whose successor was lost blocked its assistant for good](bare-winner-stayed.md)
- [A batch with an opaque key was reported as lost to itself](batch-lost-to-itself.md)
- [The black-box check accepted an outage, and any demand for `force`](black-box-check-accepted-outages.md)
- [The black-box check attributed a late patch to a write with an ETag](blackbox-attributed-a-late-patch-to-a-conditional-write.md)
- [The black-box check required a conflict between two writes of one session](blackbox-forgot-a-session-s-delete-by-filter.md)
- [A blocked disk stopped all answers of a replica](blocked-disk-hangs-event-loops.md)
- [A stalled index served erased data, and stopped the writes of all regions](broken-index-in-service.md)
- [A burst of searches closed a link](burst-of-searches-closed-a-link.md)
- [A cancelled adapter put undid the same client's next update](cancelled-put-recorded-late.md)
- [A cancelled adapter or MCP write undid a later delete](cancelled-write-keeps-retrying.md)
- [A returning replica filled its disk and never became ready](catch-up-filled-the-disk.md)
- [The C2 checker counted an old disk that no replica could know of](checker-counted-unreported-old-disk.md)
- [The S7 checker excused a missing previous version after any compaction](checker-excused-any-skip.md)
- [The E1 checker forgot which members an old disk had waited for](checker-forgot-ages-of-old-disk.md)
- [The E1 checker forgot a removal that was in a salvage file](checker-forgot-salvaged-removal.md)
- [The simulator required a write before a peer's heartbeat had arrived](checker-ignored-backlog-report-in-transit.md)
- [The simulator's model keeps a patch that a recovered put has replaced](checker-keeps-patch-after-recovered-put.md)
- [The S7 checker took an entry for lost that was stored again](checker-kept-stored-entry-as-lost.md)
- [The R5 checker missed the backlog of a replica without links](checker-missed-backlog-without-links.md)
- [The R4 checker reads the links after the tick that made a replica ready](checker-reads-links-after-tick.md)
- [The C5 checker refuses a winner with the timestamp of a removed erase](checker-refuses-tie-with-removed-erase.md)
- [The S7 checker took an entry that was never replicated for the winner](checker-took-unreplicated-entry-for-winner.md)
- [A cleanup left the sibling's entries in a segment that had returned](cleanup-skipped-returned-segment.md)
- [A clock test ordered writes that were milliseconds apart](clock-test-ordered-close-writes.md)
- [Commands for operators failed directly after a removal](commands-failed-after-a-removal.md)
- [Commands failed for a wrong reason](commands-named-wrong-causes.md)
- [A committed write was reported as refused](committed-write-reported-as-refused.md)
- [Concurrent imports of one id mixed](concurrent-imports-mixed.md)
- [Concurrent writes make a token cover an entry that was never replicated](concurrent-writes-cover-unreplicated-loss.md)
- [A conditional put did not fail over to a replica of 0.3.0](conditional-put-did-not-fail-over.md)
- [One page of conflicts needed the token parts of all shards](conflict-list-needed-all-token-parts.md)
- [Conflict detection held all patched keys of every version](conflict-summaries-held-all-keys.md)
- [The console kept showing erased text as current](console-kept-erased-text.md)
- [A convergence test raced with the first purge](convergence-test-raced-with-purge.md)
- [One corrupt entry stopped the writes of created keys while a member was down](corrupt-entry-blocked-own-origin.md)
- [The loss of a corrupt last entry had no name](corrupt-last-entry-had-no-name.md)
- [A corrupt `replica.members` changed a member's region](corrupt-members-file-changed-region.md)
- [A corrupt removal blocked its drain and every starting peer](corrupt-removal-blocked-drain.md)
- [After a power loss, acknowledged entries were dropped as a torn write](corruption-passed-for-torn-write.md)
- [Damage that a start found was not counted](damage-at-start-was-not-counted.md)
- [A corrupt entry with a corrupt row ended the process](damage-ended-process.md)
- [A filter for one day matched nothing](date-equality-matched-nothing.md)
- [A batch with the default durability blocks deletes with region durability (open)](default-batch-blocks-region-deletes.md)
- [Deleted ids exhausted the RAM](deleted-ids-exhausted-ram.md)
- [Deletes in two full regions blocked all writes after a heal](deletes-in-two-full-regions.md)
- [A lack of file descriptors ended a replica](descriptor-shortage.md)
- [The test harness could fill the host's disk](disk-filler-could-fill-the-host.md)
- [Python 3.13 refused the documented CA](documented-ca-without-key-usage.md)
- [The documented import line made its memory unsearchable](documented-import-was-unsearchable.md)
- [Drains on both sides of a partition split the cluster](drains-split-cluster.md)
- [A dropped delete was reported as lost to a later put](dropped-delete-reported-as-lost.md)
- [A dropped id stayed in the index](dropped-id-stayed-in-the-index.md)
- [Replication stopped after a firewall dropped idle connections](dropped-idle-connections.md)
- [A delete by filter or an export missed writes early in a partition](early-partition-is-unreported.md)
- [Keywords missed some emoji, and confused others](emoji-and-punctuation-terms.md)
- [Original members with new disks served an empty store](empty-originals-served-empty-store.md)
- [Two keys with one time shared a generation](equal-key-times-share-a-generation.md)
- [An earlier erase hid a recovered add](erase-hid-recovered-add.md)
- [An erase was misordered after a restart with a wrong clock](erase-with-unconfirmed-clock.md)
- [An erased late put hid a later import without a full report](erased-late-put-hides-import.md)
- [The losses to an erased late put had no report](erased-late-put-is-unreported.md)
- [A late write that an erase hid had no report](erased-late-write-had-no-report.md)
- [An erased put before its batch's delete has `superseded` and no report (open)](erased-put-before-delete-has-no-report.md)
- [An erasure changed the text of a concurrently imported memory](erasure-changed-imported-text.md)
- [`compact --wait` confirmed an erasure whose delete was lost](erasure-confirmed-after-lost-write.md)
- [`compact --wait` confirmed an erasure that had left content](erasure-confirmed-with-content-left.md)
- [`compact --wait` waited for a removed replica that was cut off](erasure-waited-for-removed-replica.md)
- [A connection reset gave one ETag two winners](etag-after-connection-reset.md)
- [Expensive plans blocked a replica and exceeded its memory](expensive-plans-blocked-replica.md)
- [An expired add returned its deleted memory](expired-add-returns-deleted-memory.md)
- [A short key lifetime prevented every delete of an expired memory](expiry-permit-outdated.md)
- [One memory stopped the deletes of all expired ones](expiry-sweep-stalled.md)
- [An export omitted a delete that its backup lacked](export-omitted-gaps-of-backup.md)
- [A restore and `GET /v1/log` served a memory whose delete was lost](export-omitted-lost-removal.md)
- [Exports had raw line separators, and imports a wrong date](export-separators-and-import-dates.md)
- [Scans of data files read a renamed file as empty](file-scans-missed-renamed-files.md)
- [A delete by filter never removed a match that was updated often](filter-delete-starved-by-updates.md)
- [Filters rounded integers beyond 64 bits](filters-rounded-long-integers.md)
- [A crash before the first `ages` file shortened the retention](first-clock-file-aged-entries.md)
- [A forced removal silently discarded acknowledged writes](forced-removal-discards-writes.md)
- [Members that lose an addition miss the new member's writes](forgotten-addition.md)
- [A forked Python client returned another process's response, or hung](forked-python-client.md)
- [Two full regions waited for each other's compaction](full-regions-waited-for-each-other.md)
- [A half-closed connection gets no response](half-closed-connection.md)
- [A later update exposed half of a batch](half-of-a-batch.md)
- [A hand-over failed in a cluster that had several shards before the split](hand-over-failed-with-several-shards.md)
- [A hand-over revived a memory that the old disk had put again](hand-over-revived-a-deleted-memory.md)
- [A hash collision hid a search result](hash-collision-hid-result.md)
- [A heal blocked the updates that had worked during the partition](heal-blocked-conditional-writes.md)
- [A heal ended the warning before its backlog had arrived](heal-ended-warning-before-backlog.md)
- [A client's own hedge of a write with an opaque key undid later writes](hedged-opaque-write.md)
- [A stored batch with an unknown outcome blocked its assistant's updates](held-batch-blocked-updates.md)
- [Flow control cut off a 429](http2-refusal-cut-off.md)
- [HTTP/2 uploads exceeded the memory of their connections](http2-windows-exceeded-memory.md)
- [The cleanup after a split did not end on an idle replica](idle-cleanup-never-ended.md)
- [`If-Match` had two winners after a crash, a restart or a heal](if-match-had-two-winners-after-fault.md)
- [`If-Match` lost updates on a healthy cluster](if-match-lost-updates.md)
- [An import after a restore returned erased memories](import-after-restore-returned-erased.md)
- [An import skipped an id's last line after a reformatted line](import-compared-metadata-bytes.md)
- [An import duplicates a line after `1.0` was rewritten as `1`](import-id-depended-on-notation.md)
- [An import kept the dates of an id's first line](import-kept-dates-of-first-line.md)
- [An import lost to a repeated add without a report](import-lost-to-repeated-add.md)
- [An updated import took the date of a different import](import-takes-date-of-different-import.md)
- [Two imports are reported as lost to each other](imports-lose-to-each-other.md)
- [Imports undid later writes, or reported a wrong outcome](imports-undo-later-writes.md)
- [mem0's `erase_user` and `reset` left memories or references](incomplete-mem0-erasure.md)
- [Conflict reports named the wrong writes, or ended early](inexact-conflict-reports.md)
- [The header limit was not the documented one](inexact-header-limit.md)
- [A session missed its loss, or was told of it repeatedly](inexact-session-loss-reports.md)
- [An interrupted catch-up refused the writes of adapters](interrupted-catch-up-refuses-adapters.md)
- [An interrupted catch-up served its old state after the heal](interrupted-catch-up-served-after-heal.md)
- [An invalid token blocked an event loop](invalid-token-blocked-event-loop.md)
- [A restored cluster refused an HTTP session for good](invalid-token-had-no-replacement.md)
- [The clients reported `invalid_token` once for each shard](invalid-token-reported-for-each-shard.md)
- [A replica without any peer served erased memories indefinitely](isolated-replica-served-erased-memories.md)
- [The report of a kept update ended early](kept-update-report-ends-early.md)
- [An update that a late put had kept was reported as lost](kept-update-reported-as-lost.md)
- [`delete --filter` with a timestamped key failed in its second round](keyed-filter-delete-failed-in-second-round.md)
- [A keyword search of long texts took 15 times the memory budget](keyword-search-exceeded-memory-budget.md)
- [`cluster up` served an empty cluster after a killed restore](killed-restore-gave-empty-cluster.md)
- [A LangChain search silently skipped documents](langchain-skipped-documents.md)
- [A LangGraph search deleted vectors during an import](langgraph-deletes-imported-vectors.md)
- [A LangGraph item with many vectors could not be replaced](langgraph-item-with-many-vectors.md)
- [Pages of a LangGraph search omitted items with equal scores](langgraph-pages-with-equal-scores.md)
- [A LangGraph put resets a `created_at` that its session has read](langgraph-put-resets-created-at.md)
- [A LangGraph search omitted an item that gained its first vector](langgraph-search-missed-first-vector.md)
- [A LangGraph search omitted an item after a failover](langgraph-search-missed-primary.md)
- [A large batch near a full disk blocked revocations, deletes and erases](large-batch-blocked-removals.md)
- [A large batch starved beside other writes of its memories](large-batch-starves.md)
- [A large LangGraph search omitted items](large-langgraph-search-omits-items.md)
- [A late batch kept updates of the memory that it deleted](late-batch-ignores-own-delete.md)
- [A conflict was in the trace, but not in the list or the counter](late-delete-after-erase-not-listed.md)
- [A late delete had `superseded` and no report](late-delete-of-erased-put.md)
- [A repeated delete by filter removed a memory that no longer matched](late-filter-delete-selected-stale-matches.md)
- [A repeated put kept an update of a removed memory](late-put-kept-removed-update.md)
- [A late put or delete silently undid a later update](late-put-undoes-later-update.md)
- [The report of a late write waited for entries that could not change it](late-report-waited-for-any-parent.md)
- [The counter missed a late update](late-update-not-counted.md)
- [The latency alert missed the clients' puts and deletes](latency-alert-missed-client-writes.md)
- [Some peer links never formed](links-that-never-formed.md)
- [A load balancer's repeat made a committed write look refused](load-balancer-repeat-hid-commit.md)
- [The refusal of the ETag lock arrived after the Python client's socket timeout](lock-refusal-after-the-socket-timeout.md)
- [Writes that had already lost queued for the lock of a hot memory](losers-queued-for-the-etag-lock.md)
- [A lost delete was not marked as superseded by its own batch](loss-superseded-in-its-batch.md)
- [A lost acceptance stayed in force on only one replica](lost-acceptance-is-not-rewritten.md)
- [A lost addition stayed on one replica](lost-addition-stays-in-members-file.md)
- [A corrupt `ages` file postponed erasures](lost-ages-postponed-erasure.md)
- [The loss of both `ages` files shortened the retention](lost-ages-shorten-retention.md)
- [No replica becomes ready after the loss of a member's removal](lost-removal-blocks-readiness.md)
- [A lost delete made its data readable, and a lost revocation its key valid](lost-removal-was-undone.md)
- [A lost write did not return after the loss of its successor](lost-successor-prevented-recovery.md)
- [A lost put did not return after the loss of a later update](lost-update-prevented-recovery.md)
- [A write was both acknowledged and declared lost](lost-write-acknowledged.md)
- [One memory with many patched keys broke all backups](many-patched-keys-broke-backups.md)
- [The MCP server dropped unread responses after the end of its input](mcp-dropped-unread-responses.md)
- [An MCP call got an empty result, or none](mcp-empty-or-missing-result.md)
- [The MCP server accepted a version whose batches it refused](mcp-version-with-batches.md)
- [mem0's `delete_all` succeeded and left memories](mem0-delete-all-leaves-memories.md)
- [The upgrade steps omitted that mem0's `delete_all` raises on replicas of 0.3.0](mem0-delete-all-upgrade-step.md)
- [Concurrent mem0 adds lost links to their entities](mem0-entity-links.md)
- [mem0's blocking search hides a lost write](mem0-entity-search-hides-loss.md)
- [An export of mem0's data during use lacks locators](mem0-export-lacks-locators.md)
- [mem0 hid the report of a lost write](mem0-hid-lost-write.md)
- [Concurrent mem0 deletes left an entity's name stored](mem0-kept-entity-after-concurrent-deletes.md)
- [mem0's `reset` left the references of a concurrent add](mem0-reset-left-references.md)
- [A mem0 update wrote other fields than its caller had set](mem0-update-writes-wrong-fields.md)
- [Adding a member blocked deletes on a full replica](member-change-blocked-full-disk.md)
- [`cluster remove` through a load balancer reached another shard](member-removal-reached-another-shard.md)
- [A memory shortage destroyed intact entries](memory-shortage-as-damage.md)
- [A read of several shards had a `Recall-Time` before its token](merged-read-time-before-its-token.md)
- [A restore changed the origins of merged memories](new-disk-purged-at-once.md)
- [An obsolete disk counted toward a region's majority](obsolete-disk-counted-as-majority.md)
- [An old data directory undid a restore](old-data-directory-undid-restore.md)
- [An old disk made current ones obsolete](old-disk-made-current-ones-obsolete.md)
- [Old copies of data directories served deleted memories](old-disks-as-majority.md)
- [An update on old disks lost to a version that its session had read](old-disks-missed-session-read.md)
- [Three refusing members hid the rest of their shard from a forwarder](one-region-hid-a-shard.md)
- [Traces and the console showed outdated data as current](outdated-data-shown-as-current.md)
- [The two test harnesses could take each other's ports](overlapping-test-ports.md)
- [An oversized line ended `import --skip-invalid`](oversized-line-ended-import.md)
- [An update was served before a parent from an unannounced origin](parent-of-unannounced-origin.md)
- [A shard that was paused during a revocation accepted the key after it resumed](paused-shard-accepted-a-revoked-key.md)
- [The check of the planted bugs corrupted its own tree](planted-bugs-applied-with-fuzz.md)
- [The proposer of a horizon waited forever for a removed member](proposer-waited-for-removed-member.md)
- [The text of an import was misreported after an update of its embedding](protected-import-text-misreported.md)
- [A purge wrote an oversized segment](purge-wrote-oversized-segment.md)
- [A put in transit undid a later update of its session](put-in-transit-undid-update.md)
- [The Python package broke smaller contracts](python-framework-contracts.md)
- [The Python client exceeded its timeout](python-timeout-is-no-deadline.md)
- [A burst of concurrent calls disabled a Python session](python-token-exceeds-header-limit.md)
- [The conflict list of a busy memory did not end](quadratic-conflict-list.md)
- [Patches on both sides of a partition hung a search](quadratic-merge-of-siblings.md)
- [Two quick additions removed a name for good](quick-additions-removed-name.md)
- [A quoted key took effect twice across the upgrade from 0.2.0](quoted-key-repeated-after-upgrade.md)
- [Raising the history retention let a late attempt revive a deleted memory](raised-key-lifetime-revived-a-memory.md)
- [The key lookup of a rate-limited write bypassed disk admission](rate-limited-lookup-bypassed-admission.md)
- [A temporary read error destroyed the last copy of entries](read-error-destroyed-last-copy.md)
- [An update did not wait for a late attempt that its session had read](read-of-late-attempt-left-the-token.md)
- [A replica served a memory whose delete was in its own salvage file](reads-during-salvage.md)
- [A starting replica served before it had caught up](ready-before-catch-up.md)
- [An index rebuild of long texts took over twice the memory budget](rebuild-exceeded-memory-budget.md)
- [A recovered put undid a later update](recovered-put-undid-later-update.md)
- [The recovery of a lost entry undid patches and deletes](recovery-undid-later-writes.md)
- [A new disk copied erased text from a drained replica](refill-from-drained-replica.md)
- [A refused export of deletions left its backup open](refused-export-left-backup-open.md)
- [A batch with region durability ignored the other region's space](region-durable-batch-ignores-space.md)
- [The release archive lacked the upgrade steps](release-archive-without-changelog.md)
- [One region's index backlog blocked the purges of all others](remote-backlog-blocked-purges.md)
- [An erase or delete by filter loaded the whole index](removal-loaded-whole-index.md)
- [Removals used up the disk reserve](removals-used-up-the-reserve.md)
- [The removal of an erase made a conflict of a write that it had seen](removed-erase-made-a-conflict.md)
- [A replica requested a removed update forever after a loss](removed-head-requested-forever.md)
- [A removed replica kept serving the other shards](removed-replica-forwarded.md)
- [Two operator's procedures did not work as written](removed-replica-runbook-lacked-key.md)
- [Replicas differed after an old entry was lost with all its rows](removed-version-before-lost-write.md)
- [A repair and a salvage waited for each other](repair-and-salvage-deadlock.md)
- [A repair never ended in a large cluster](repair-deadlock-in-large-cluster.md)
- [`export-deletions` omitted a delete after a later put of its id was lost](repair-delete-hid-exported-delete.md)
- [A repair deleted an intact previous version or concurrent update](repair-deleted-intact-versions.md)
- [A repair restored a version from before a lost delete](repair-ignored-lost-delete.md)
- [A repair deletes a previous version that its peers store](repair-ignores-versions-of-peers.md)
- [A repair of two lost versions restored a much older one](repair-of-two-lost-versions.md)
- [A repair restored an older version than the previous one](repair-restores-unflushed-older-version.md)
- [A repair waited forever for the members of the sibling shard](repair-waited-for-sibling-shard.md)
- [A repeated batch had no effect after a repair, and did not say so](repeat-below-own-repair.md)
- [A repeated add had two dates](repeated-add-had-two-dates.md)
- [The repeats of an add formed a cycle in the order of versions](repeated-adds-formed-a-cycle.md)
- [The repeat of a lost erase removed later memories](repeated-erase-removed-later-memories.md)
- [A repeated delete by filter was acknowledged too early](repeated-filter-delete-skips-durability.md)
- [A repeated import had two dates under one ETag](repeated-import-had-two-dates.md)
- [Entries entered a region twice after a slow relay had recovered](replaced-relay-kept-fetching.md)
- [A replaced update was copied again after a loss](replaced-update-is-copied-again.md)
- [A replica started on the data of the other child](replica-started-on-data-of-other-child.md)
- [A conflict named an attempt that had held its loser](report-named-later-attempt.md)
- [A removed replica served again after a restart](restart-undid-reported-removal.md)
- [Restarts postponed an erasure past its deadline](restarts-postponed-erasure.md)
- [`restore replica` removed a live added member](restore-removed-added-member.md)
- [A restore with deletions removed a live memory or returned an erased one](restored-deletions-were-wrong.md)
- [`restore replica` returned erased content](restored-replica-kept-erased-content.md)
- [A delayed put of a 0.1.0 client undid a delete](retired-header-was-ignored.md)
- [The retry of an add across the upgrade undid an update or an erase](retry-across-the-upgrade-undid-an-update.md)
- [A write that returned after a pause or crash was a second winner of its ETag](returning-write-was-second-winner.md)
- [A process that was reverted with its RAM reused sequences](reverted-process-reused-sequences.md)
- [An index backlog blocked the revocation of the key that caused it](revocation-during-index-backlog.md)
- [A revocation waited behind a write that its peer had no RAM for](revocation-waits-with-exhausted-ram.md)
- [The waiting requests of a revoked key reached later writes](revoked-key-reached-later-writes.md)
- [Rotations broke running clients](rotations-broke-running-clients.md)
- [A salvage file kept deleted content while a member was down](salvage-file-kept-deleted-content.md)
- [A shard stayed unready while its activation was in a salvage file](salvaged-activation-hid-shard.md)
- [A repair waited forever for a removed member](salvaged-removal-after-zeros.md)
- [A scoped admin was told that its key did not exist](scoped-revocation-got-false-404.md)
- [A repair drops an intact previous version because of a session's dependency](session-dependency-dropped-previous-version.md)
- [`Recall-Shard` named the child for an answer of its parent](shard-header-named-the-child.md)
- [Replicas in one cgroup each assumed all of its memory](shared-cgroup.md)
- [A starting replica ignored SIGTERM, and needed its parent directory](signal-and-parent-at-start.md)
- [A slow response backdated a client's writes](slow-response-backdates-writes.md)
- [A slow upload was sent twice](slow-upload-sent-twice.md)
- [A stale backup saved an empty disk](stale-backup-of-empty-disk.md)
- [A lone survivor's backup omitted the entries after a corrupt one](stale-backup-omitted-intact-entries.md)
- [A stale replica returned to service before it had caught up](stale-replica-deadline.md)
- [A stripe that stalled before its first byte blocked its link without a timeout](stripe-stalled-before-first-byte.md)
- [Stripes opened on a slow link](stripes-opened-on-a-slow-link.md)
- [The temporary file of a failed merge kept erased content](temporary-file-kept-erased-content.md)
- [Two checks assumed that a run gives enough samples](tests-assumed-enough-samples.md)
- [Four tests assumed that their own thread keeps running](tests-assumed-their-thread-runs.md)
- [Process tests required their first attempt to succeed](tests-required-first-attempt.md)
- [Tokens missed what their response had covered](tokens-missed-what-a-response-covered.md)
- [A torn write on a full disk is counted as damage](torn-write-counted-as-damage.md)
- [The TypeScript client dropped the ranges of a long token](typescript-dropped-token-ranges.md)
- [The TypeScript client ignored or changed some arguments](typescript-ignored-arguments.md)
- [The TypeScript client's token exceeded nginx's header line](typescript-token-exceeded-nginx-header.md)
- [The results of a search had no limit in bytes](unbounded-search-results.md)
- [One trace could hold gigabytes](unbounded-trace.md)
- [The metric missed conflicts that were decided late](undecided-conflicts-not-counted.md)
- [One undecided pair kept its memory's other conflicts out of the counter](undecided-pair-held-back-the-counter.md)
- [Two disk replacements in turn lost acknowledged writes](unfinished-refill.md)
- [A client's unknown put overrode its later update](unknown-put-overrides-own-update.md)
- [A client repeated an unknown put after its own delete by filter](unknown-put-repeated-after-filter-delete.md)
- [Two removals with mode `unreachable` lost acknowledged writes](unreachable-removals-lost-writes.md)
- [One corrupt entry stopped all writes while a member was down](unreadable-catch-up-target.md)
- [A corrupt `log/parents` or `log/synced` file was never repaired](unrepaired-state-files.md)
- [Unwritable `ages` files and restarts postpone the erasure](unwritable-ages-postpone-erasure.md)
- [A restart shortened the retention if no ages were ever written](unwritten-ages-shorten-retention.md)
- [An acknowledged update lost to the successor of a lost entry](update-lost-to-repair.md)
- [An update passed the metadata limit](update-padded-metadata.md)
- [A waiting purge stopped all compaction](waiting-purge-stopped-compaction.md)
- [A cluster audit and two TLS checks accepted too much](weak-audit-and-tls-checks.md)
- [A space around a timestamped key made its repeat a second write](whitespace-around-keys.md)
- [Writes did not wait for all that their session had read](writes-miss-session-reads.md)
- [Default dates were in the future, or out of order](wrong-default-dates.md)
- [A loss was listed with zero bytes as its names](zeroed-names-in-loss-report.md)
