//! The routes that list and accept lost entries.

use recallstore_api::{AcceptLossesRequest, LossDescription, LossesResponse, OkResponse};
use recallstore_model::{ErrorCode, LossId, SYSTEM_ASSISTANT, StoreError};
use recallstore_replica::{LossReport, Replica};

use crate::http::ApiResult;
use crate::http::body::RequestBody;
use crate::http::execution::Workload;
use crate::http::response::render_small_json;
use crate::peer::propagation::wait_for_receipt;

pub(in crate::http) async fn list_losses(
    replica: &'static Replica,
    body: &mut RequestBody,
) -> ApiResult {
    let reports =
        body.executor.call_replica(Workload::Blocking, |_| replica.losses().list_losses()).await?;
    let losses = reports.into_iter().map(describe_loss).collect();
    Ok(render_small_json(&LossesResponse { losses }))
}

pub(in crate::http) async fn accept_losses(
    replica: &'static Replica,
    body: &mut RequestBody,
) -> ApiResult {
    let request: AcceptLossesRequest = body.parse_json().await?;
    let parse_id = |id: &String| {
        let build_error =
            || StoreError::new(ErrorCode::NotFound, format!("loss {id:?} is not known"));
        LossId::parse(id).ok_or_else(build_error)
    };
    let ids = request.ids.iter().map(parse_id).collect::<ApiResult<Vec<_>>>()?;
    let prepare_write = move |mode| replica.losses().prepare_loss_acceptance(&ids, mode);
    let write = body.executor.call_replica(Workload::Blocking, prepare_write).await?;
    let response = body.executor.commit_write(write).await?;
    // The operator's next request may reach another member.
    wait_for_receipt(replica, &response.receipts[0]).await;
    Ok(render_small_json(&OkResponse { ok: true }))
}

fn describe_loss(LossReport { loss, is_superseded }: LossReport) -> LossDescription {
    let operation = loss.operation.as_ref();
    let memory_write = operation.filter(|operation| operation.assistant != SYSTEM_ASSISTANT);
    LossDescription {
        id: loss.id.to_string(),
        origin: loss.id.origin,
        first_sequence: loss.id.first.0,
        last_sequence: loss.id.last.0,
        op: operation.map(|operation| operation.kind),
        assistant: memory_write.map(|write| write.assistant.clone()),
        memory_id: memory_write.map(|write| write.id.clone()).filter(|id| !id.is_empty()),
        verified: operation.is_some_and(|operation| operation.is_verified),
        superseded: is_superseded,
        message: loss.to_string(),
    }
}
