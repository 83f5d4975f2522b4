//! The replicas among which the attempts of one request are distributed.

use std::ops::Range;
use std::sync::Arc;

use recallstore_model::ShardId;

use crate::endpoint::Endpoint;
use crate::routing::{FailoverOrder, compute_failover_order};

/// Either the client's configured URLs, or the members of one shard and a few forwarders.
pub(crate) struct ReplicaSet {
    /// The shard of the members. It is `None` for the configured URLs, which may be of any shard.
    pub shard_id: Option<ShardId>,
    /// The members by region, nearest first, and then the forwarders.
    pub endpoints: Vec<Arc<Endpoint>>,
    /// The indexes in `endpoints` of each region.
    region_ranges: Vec<Range<usize>>,
    member_count: usize,
}

impl ReplicaSet {
    /// Returns `None` if `regions` has no endpoint.
    pub fn new(
        shard_id: Option<ShardId>,
        regions: impl IntoIterator<Item = Vec<Arc<Endpoint>>>,
    ) -> Option<Self> {
        let (mut endpoints, mut region_ranges) = (Vec::new(), Vec::new());
        for region in regions {
            region_ranges.push(endpoints.len()..endpoints.len() + region.len());
            endpoints.extend(region);
        }
        let member_count = endpoints.len();
        (member_count > 0).then_some(Self { shard_id, endpoints, region_ranges, member_count })
    }

    /// Whether the endpoint at `index` is a last resort, which forwards requests to the members.
    pub fn is_forwarder(&self, index: usize) -> bool {
        index >= self.member_count
    }

    /// Returns the shard of which the endpoint at `index` is known to be a member.
    pub fn get_member_shard_id(&self, index: usize) -> Option<ShardId> {
        self.shard_id.filter(|_| !self.is_forwarder(index))
    }

    /// Returns the indexes of all endpoints in the region of `index`. The forwarders count as one.
    pub fn find_region(&self, index: usize) -> Range<usize> {
        let region = self.region_ranges.iter().find(|range| range.contains(&index));
        region.cloned().unwrap_or(self.member_count..self.endpoints.len())
    }

    pub fn compute_failover_order(
        &self,
        preferred_index: Option<usize>,
        assistant_hash: usize,
    ) -> FailoverOrder {
        let preferred_index = preferred_index.map(|index| index % self.member_count);
        let mut order =
            compute_failover_order(&self.region_ranges, preferred_index, assistant_hash);
        order.extend(self.member_count..self.endpoints.len());
        order
    }
}
