//! Describes the shard map to a caller, and starts splits.

use recallstore_api::{
    ErrorResponse, ShardDescription, ShardsResponse, SplitRequest, SplitResponse,
};
use recallstore_model::{ErrorCode, ShardId, ShardRecord, SplitPhase, StoreError};
use recallstore_replica::{Replica, SplitProposal};

use crate::http::ApiResult;
use crate::http::authentication::Caller;
use crate::http::body::RequestBody;
use crate::http::response::{Response, render_error_response, render_small_json};
use crate::http::route::check_target;
use crate::sharding::ShardDirectory;

pub(in crate::http) fn render_shards(directory: &ShardDirectory, caller: &Caller) -> Response {
    let view = directory.load_view();
    let visible = view.map.find_by_scope(caller.scope());
    let shards = visible.iter().map(|record| describe_shard(record, visible)).collect();
    render_small_json(&ShardsResponse { shard_id: directory.own_shard_id(), shards })
}

/// Logs a proposal for the split of `parent_id`, unless a plan is in force. Returns that plan.
pub(in crate::http) async fn split_shard(
    replica: &'static Replica,
    parent_id: ShardId,
    body: &mut RequestBody,
) -> ApiResult {
    let SplitRequest { id, boundary, upper_members, allow_single_member_regions, dry_run } =
        body.parse_json().await?;
    check_target("id", &id, &parent_id)?;
    let request = recallstore_model::SplitRequest {
        boundary,
        upper_members,
        allows_single_member_regions: allow_single_member_regions,
    };
    let prepare_split = move || replica.members().prepare_split(parent_id, &request);
    let SplitProposal { plan, write } = body.executor.run_job(prepare_split).await??;
    if let Some(write) = write.filter(|_| !dry_run) {
        body.executor.commit_write(write).await?;
    }
    // The phase is read first, because only a proposed plan can still be replaced.
    let phase = replica.get_split_phase(parent_id).unwrap_or(SplitPhase::Proposed);
    let state = replica.load_shard_state();
    let plan = state.find_plan(parent_id).unwrap_or(&plan);
    let (boundary, child_ids) = (plan.boundary.clone(), plan.to_children().map(|child| child.id));
    Ok(render_small_json(&SplitResponse { parent_id, boundary, child_ids, phase }))
}

/// Renders `wrong_shard` with those of `owners` that the caller may see.
pub(in crate::http) fn render_wrong_shard(
    directory: &ShardDirectory,
    caller: &Caller,
    owners: &[&ShardRecord],
) -> Response {
    let view = directory.load_view();
    let visible = view.map.find_by_scope(caller.scope());
    let owners = owners.iter().filter(|owner| owner.range.overlaps_scope(caller.scope()));
    let message = format!(
        "this replica serves only shard {}, which lacks assistants of the request; send it to the \
         members in `shards`, or omit Recall-Direct",
        view.own_record().id
    );
    render_error_response(ErrorResponse {
        error: StoreError::new(ErrorCode::WrongShard, message).into(),
        shards: owners.map(|owner| describe_shard(owner, visible)).collect(),
        read: None,
    })
}

/// Hides the outer bounds of `visible`, which can be names outside the caller's scope.
fn describe_shard(record: &ShardRecord, visible: &[ShardRecord]) -> ShardDescription {
    let mut description = ShardDescription::from(record);
    if visible.first().is_some_and(|first| record.range.start <= first.range.start) {
        description.start.clear();
    }
    if visible.last().is_some_and(|last| last.id.is_related_to(record.id)) {
        description.end = None;
    }
    description
}
