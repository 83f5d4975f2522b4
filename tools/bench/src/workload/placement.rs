//! Which replica a request prefers.

use super::{Stream, Workload};

/// The shape of the cluster in which the steady state's replica is one member.
const MODELED_REGION_COUNT: usize = 3;
const MODELED_REPLICAS_PER_REGION: usize = 4;
/// In the steady state, the replica at index 0 stands for all but the measured one.
const MEASURED_REPLICA_INDEX: usize = 1;

#[derive(Clone, Copy, Debug, Default)]
pub enum Placement {
    /// Each session prefers a random replica of the cluster.
    #[default]
    AnyRegion,
    /// All sessions belong to one region.
    Region { region_index: usize, replica_count: usize, has_affinity: bool },
    /// The measured replica gets the requests of one member of twelve. Its peer gets the writes of
    /// the other eleven, whose searches are not sent.
    SteadyState { has_affinity: bool },
}

/// The sender of one request.
#[derive(Clone, Copy)]
pub struct RequestSource {
    pub assistant_index: usize,
    pub session_index: usize,
    /// Selects the replica when there is no affinity.
    pub request_seed: u64,
}

impl Workload {
    /// Returns a number whose remainder selects the request's preferred replica.
    pub fn select_replica(&self, source: RequestSource) -> usize {
        match self.placement {
            Placement::AnyRegion => self
                .create_rng(Stream::Placement, source.assistant_index, source.session_index as u64)
                .usize(..),
            Placement::Region { region_index, replica_count, has_affinity } => {
                region_index * replica_count
                    + self.select_in_region(source, has_affinity) % replica_count
            }
            Placement::SteadyState { has_affinity } => {
                let index = self.select_in_region(source, has_affinity);
                let is_measured = source.assistant_index.is_multiple_of(MODELED_REGION_COUNT)
                    && index.is_multiple_of(MODELED_REPLICAS_PER_REGION);
                if is_measured { MEASURED_REPLICA_INDEX } else { 0 }
            }
        }
    }

    pub fn is_search_sent(&self, source: RequestSource) -> bool {
        !matches!(self.placement, Placement::SteadyState { .. })
            || self.select_replica(source) == MEASURED_REPLICA_INDEX
    }

    /// With affinity, the sessions of an assistant get consecutive numbers, and so distinct replicas.
    fn select_in_region(&self, source: RequestSource, has_affinity: bool) -> usize {
        let key = if has_affinity { 0 } else { source.request_seed };
        let first = self.create_rng(Stream::Placement, source.assistant_index, key).u32(..);
        first as usize + source.session_index
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{SESSIONS_PER_ASSISTANT, Vectors};

    fn create_workload(placement: Placement) -> Workload {
        let vectors = Vectors::generate_synthetic(1, 8, 0.2);
        Workload { placement, ..Workload::new(1, Vec::new(), vectors) }
    }

    #[test]
    fn sessions_of_an_assistant_prefer_distinct_replicas_of_their_region() {
        let workload = create_workload(Placement::Region {
            region_index: 2,
            replica_count: 4,
            has_affinity: true,
        });
        for assistant_index in 0..100 {
            let replicas: std::collections::BTreeSet<_> = (0..SESSIONS_PER_ASSISTANT * 5)
                .map(|index| RequestSource {
                    assistant_index,
                    session_index: index % SESSIONS_PER_ASSISTANT,
                    request_seed: index as u64,
                })
                .map(|source| workload.select_replica(source))
                .collect();
            assert_eq!(replicas.len(), SESSIONS_PER_ASSISTANT);
            assert!(replicas.iter().all(|index| (8..12).contains(index)));
        }
    }

    #[test]
    fn steady_state_sends_a_twelfth_of_the_searches() {
        for has_affinity in [false, true] {
            let workload = create_workload(Placement::SteadyState { has_affinity });
            let is_sent = |&index: &usize| {
                workload.is_search_sent(RequestSource {
                    assistant_index: index,
                    session_index: 0,
                    request_seed: index as u64,
                })
            };
            assert!((900..1100).contains(&(0..12_000).filter(is_sent).count()));
        }
    }
}
