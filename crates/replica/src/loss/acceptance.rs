//! Lists the entries that were declared lost, until an operator accepts their loss.

use recallstore_model::limits::{MAX_BATCH_OPERATIONS, check_range};
use recallstore_model::{ErrorCode, LossId, LossRecord, StoreError};
use recallstore_storage::{ExecutionMode, StorageResult};

use super::report::iter_loss_reports;
use crate::control::system_writer::{SystemWriter, build_system_put};
use crate::faults::FaultReporter;
use crate::readiness::ReadinessGate;
use crate::{LossReport, PreparedWrite, RequestResult, WriteOptions};

/// Invariant: only a loss that is already declared can be accepted.
#[derive(Clone, Copy)]
pub struct LossAdmin<'a> {
    pub(crate) readiness: &'a ReadinessGate,
    pub(crate) faults: &'a FaultReporter,
    pub(crate) writer: SystemWriter<'a>,
}

impl LossAdmin<'_> {
    /// Returns as many losses as one request can accept. It blocks.
    pub fn list_losses(&self) -> RequestResult<Vec<LossReport>> {
        let snapshot = self.readiness.load_ready_snapshot()?;
        snapshot.control.check_loaded()?;
        let reports = iter_loss_reports(&snapshot).take(MAX_BATCH_OPERATIONS);
        reports.collect::<StorageResult<_>>().map_err(|error| self.faults.convert_failure(error))
    }

    pub fn prepare_loss_acceptance(
        &self,
        ids: &[LossId],
        mode: ExecutionMode,
    ) -> RequestResult<PreparedWrite> {
        check_range("the number of ids", ids.len(), 1, MAX_BATCH_OPERATIONS)?;
        let snapshot = self.readiness.load_ready_snapshot()?;
        snapshot.control.check_loaded()?;
        // An acceptance in advance would hide a later loss.
        let find_declared_id = |id: &LossId| {
            (snapshot.control.losses.find_declared_id(*id)).ok_or_else(|| {
                StoreError::new(ErrorCode::NotFound, format!("loss {id} is not known"))
            })
        };
        let ids = ids.iter().map(find_declared_id).collect::<Result<Vec<_>, _>>()?;
        let build_put = |id: &LossId| {
            let (id, text) = LossRecord::Accepted(*id).encode();
            build_system_put(id, text, None)
        };
        self.writer.prepare_batch(
            ids.iter().map(build_put).collect(),
            &WriteOptions::default(),
            mode,
        )
    }
}
