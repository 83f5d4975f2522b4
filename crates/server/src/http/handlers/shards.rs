//! Describes the shard map to a caller.

use recallstore_api::{ErrorResponse, ShardDescription, ShardsResponse};
use recallstore_model::{ErrorCode, ShardRecord, StoreError};

use crate::http::authentication::Caller;
use crate::http::response::{render_error_response, render_small_json};
use crate::http::{Api, Response};

pub(in crate::http) fn render_shards(api: &Api, caller: &Caller) -> Response {
    let view = api.shards.load_view();
    let visible = view.map.find_by_scope(caller.scope());
    let shards = visible.iter().map(|record| describe_shard(record, visible)).collect();
    render_small_json(&ShardsResponse { shard_id: view.own_record().id, shards })
}

/// Renders `wrong_shard` with those of `owners` that the caller may see.
pub(in crate::http) fn render_wrong_shard(
    api: &Api,
    caller: &Caller,
    owners: &[&ShardRecord],
) -> Response {
    let view = api.shards.load_view();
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
