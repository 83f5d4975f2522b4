//! The components that the background jobs are built from.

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
pub(crate) struct Components<'a> {
    pub config: &'a ReplicaConfig,
    pub host: &'a Arc<dyn Host>,
    pub volume: &'a Volume,
    pub store: &'a Arc<Store>,
    pub core: &'a Arc<SharedCore>,
    pub clocks: &'a Arc<Clocks>,
    pub readiness: &'a Arc<ReadinessGate>,
    pub faults: &'a Arc<FaultReporter>,
    pub intake: &'a Arc<SpanIntake>,
    pub bulk_catch_up: &'a Arc<BulkCatchUp>,
    pub compactor: &'a Arc<Compactor>,
    pub splitter: &'a Arc<Splitter>,
}
