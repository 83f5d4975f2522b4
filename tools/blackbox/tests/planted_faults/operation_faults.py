"""Faults in a history's overload and operators' tasks."""

from tools.blackbox.checks import (
    backups,
    cluster,
    disks,
    erasure,
    members,
    reads,
)
from tools.blackbox.tests.planted_faults.memory_faults import refuse_current_etag
from tools.blackbox.tests.planted_faults.registry import detected_by
from tools.blackbox.tests.sample_history import (
    FIRST,
    SECOND,
    create_error,
    create_operation,
)


@detected_by(cluster.check_refusals)
def queue_writes_without_a_bound(history):
    history.get_last_control("overload")["result_counts"] = {"no_response": 800}


@detected_by(cluster.check_cluster_audits)
def report_difference_between_equal_replicas(history):
    history.get_last_control("cluster_audit")["audit"]["finding_count"] = 1


@detected_by(erasure.check_erased_content)
def keep_deleted_content(history):
    history.file_scan["files"]["index/1"] = ["marker 2"]


@detected_by(erasure.check_erased_content)
def keep_deleted_content_that_a_lagging_update_copied(history):
    base = history.commits["batch"][3]
    history.add_patch("lagging", base, SECOND, changes={"text": "edited"}, session="other")
    history.include_in_final_state(row_count=4)
    history.file_scan["files"]["log/2"] = ["marker 2"]


@detected_by(erasure.check_erased_content)
def keep_overwritten_content(history):
    history.file_scan["files"]["index/1"] = ["marker 3"]


@detected_by(erasure.check_erased_content)
def keep_content_of_erased_assistant(history):
    history.file_scan["files"]["index/1"] = ["marker 7"]


@detected_by(erasure.check_erased_content)
def store_content_of_refused_write(history):
    refuse_current_etag(history)
    history.file_scan["files"]["rows/1"] = ["marker 30"]


@detected_by(erasure.check_output_files)
def log_a_key(history):
    history.get_last_control("output_scan")["leaks"] = ["rs_1_secret"]


@detected_by(members.check_member_lists)
def lose_addition(history):
    del history.get_last_control("members")["members"]["added"]


@detected_by(members.check_member_lists)
def forget_removed_name(history):
    history.get_last_control("members")["removed"] = []


@detected_by(members.check_member_lists)
def apply_refused_removal(history):
    history.get_last_control("member_change").update(status=503, response=create_error("no_peer"))


@detected_by(cluster.check_logs)
def skip_more_sequences_than_member_changes(history):
    history.add_control("start", replica="added")
    history.get_last_control("recorded")["watermark"]["added.c"] = 4


@detected_by(members.check_member_errors)
def refuse_valid_change_as_invalid(history):
    error = create_error("invalid_request", is_retryable=False)
    history.get_last_control("member_change").update(status=400, response=error)


@detected_by(members.check_removal_targets)
def omit_initial_member_from_new_member(history):
    error = create_error("not_found", is_retryable=False)
    removal = history.get_last_control("member_change")
    history.control.append(removal | {"name": "r2-1", "status": 404, "response": error})


@detected_by(members.check_refused_removals)
def require_force_after_a_drain(history):
    error = create_error("precondition_failed", is_retryable=False)
    error["error"]["message"] = "it may hold writes that it shared with the removed [drained]"
    refusal = {"kind": "unreachable", "name": "r2-1", "status": 412, "response": error}
    history.control.append(history.get_last_control("member_change") | refusal)


@detected_by(members.check_drains)
def drain_with_one_other_member(history):
    history.get_last_control("member_change")["is_unsafe"] = True


@detected_by(members.check_removed_replicas)
def serve_after_removal(history):
    history.add_control("member_excluded", replica="r2-1")
    history.add_read("late", "get", {"id": "absent"}, {}, "r2-1")


@detected_by(members.check_handshakes)
def present_replaced_certificate(history):
    history.get_last_control("handshake")["presented_certificate"] = "old"


@detected_by(members.check_handshakes)
def trust_removed_authority(history):
    history.get_last_control("handshake")["alert"] = None


@detected_by(backups.check_backup_summaries)
def back_up_an_earlier_state(history):
    history.get_last_control("backup")["minimum_watermark"] = {FIRST: 99}


@detected_by(backups.check_backup_summaries)
def restore_another_digest(history):
    history.restores["plain"]["audits"][0]["digest"] = "other"


@detected_by(backups.check_restored_memories)
def lose_memory_in_restore(history):
    del history.restored_pages["plain"]["memories"][0]


@detected_by(backups.check_restored_memories)
def lose_undeleted_memory_with_the_deletions(history):
    del history.restored_pages["with deletions"]["memories"][0]


@detected_by(backups.check_restored_memories)
def ignore_exported_deletion(history):
    history.restored_pages["with deletions"]["memories"].append(history.create_memory("batch", 3))


@detected_by(backups.check_restored_memories)
def export_no_delete_of_rewritten_memory(history):
    history.get_last_control("cluster")["retention_s"] = 0
    history.add_write("rewrite", "put", [create_operation("put", "d", 9)])
    ignore_exported_deletion(history)


@detected_by(backups.check_restored_memories)
def back_up_part_of_a_batch(history):
    history.get_last_control("backup")["created"]["watermark"][FIRST] -= 1
    for page in history.restored_pages.values():
        del page["memories"][-1]


@detected_by(reads.check_vector_ids)
def renumber_vector_in_restore(history):
    history.restored_pages["plain"]["memories"][1]["vector_id"] = "renumbered"


@detected_by(backups.check_restored_memories)
def restore_other_metadata(history):
    history.restored_pages["plain"]["memories"][0]["metadata"] = {}


@detected_by(disks.check_stalled_replicas)
def serve_old_data_from_a_full_disk(history):
    history.get_last_control("stall")["watermark"] = {FIRST: 99}


@detected_by(disks.check_stall_readiness)
def stay_ready_with_a_full_disk(history):
    history.get_last_control("stall")["unready_time"] = None


@detected_by(disks.check_loss_reports)
def lose_entries_after_the_corrupt_one(history):
    history.get_last_control("loss_report")["losses"][0]["last_sequence"] = 9


@detected_by(disks.check_loss_reports)
def pass_audit_despite_a_lost_entry(history):
    history.get_last_control("loss_report")["audit"]["ok"] = True
