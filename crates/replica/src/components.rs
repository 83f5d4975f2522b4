//! The components that the parts of the repair are built from.

use std::sync::Arc;

use recallstore_storage::Volume;

use crate::compaction::Compactor;
use crate::control::split::Splitter;
use crate::faults::FaultReporter;
use crate::readiness::ReadinessGate;
use crate::shared_core::SharedCore;
use crate::span_intake::SpanIntake;
use crate::store::Store;
use crate::write::bulk_catch_up::BulkCatchUp;
use crate::{Clocks, Host, ReplicaConfig};

/// Only constructors receive it. Each keeps the components that its type needs, and no others.
pub(crate) struct Components {
    pub config: ReplicaConfig,
    pub host: Arc<dyn Host>,
    pub volume: Volume,
    pub store: Arc<Store>,
    pub core: Arc<SharedCore>,
    pub clocks: Arc<Clocks>,
    pub readiness: Arc<ReadinessGate>,
    pub faults: Arc<FaultReporter>,
    pub intake: Arc<SpanIntake>,
    pub bulk_catch_up: Arc<BulkCatchUp>,
    pub compactor: Arc<Compactor>,
    pub splitter: Arc<Splitter>,
}
