//! The plan of a shard's split, and the log entries that propose and activate it.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Shard, ShardId, ShardRange};
use crate::limits::{MAX_ASSISTANT_BYTES, check_range};
use crate::{Entry, ErrorCode, Member, ReplicaName, SYSTEM_ASSISTANT, StoreError, hash_parts};

/// Distinguishes proposals and activations from the other entries of [`SYSTEM_ASSISTANT`].
pub const SPLIT_ID_PREFIX: &str = "split/";
/// An acknowledged write has this many copies within its shard.
const MIN_CHILD_MEMBER_COUNT: usize = 2;

/// How far a split has progressed on one replica. A shard without a split is `complete`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[schema(as = ShardPhase)]
pub enum SplitPhase {
    /// The replica holds a proposal, and still serves the whole shard.
    Proposed,
    /// It serves only its child, but still replicates the whole shard.
    Activated,
    /// It replicates only its child, and is removing the other child's entries.
    Detached,
    #[default]
    Complete,
}

/// The choices of the operator who requests a split.
#[derive(Clone, Debug, Default)]
pub struct SplitRequest {
    /// The lowest name of the upper child. The default divides the index evenly.
    pub boundary: Option<String>,
    /// By default, the members of each region alternate between the children.
    pub upper_members: Option<Vec<ReplicaName>>,
    pub allows_single_member_regions: bool,
}

impl SplitRequest {
    /// Part of the message of the only `precondition_failed` that ends without an operator's action.
    pub const NOT_READY_MESSAGE: &str = "are unreachable or not ready";
}

/// Divides the range and the members of `parent` between its two children.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SplitPlan {
    pub parent: Shard,
    /// The lowest name of the upper child.
    pub boundary: String,
    pub lower_members: BTreeSet<ReplicaName>,
    pub upper_members: BTreeSet<ReplicaName>,
    pub allows_single_member_regions: bool,
    /// The cluster's `restored_at`. A restored cluster has new members, and ignores earlier plans.
    pub restored_at_micros: Option<i64>,
}

impl SplitPlan {
    /// Assigns `members`, which are all those of `parent`, as `request` asks. The result has no
    /// `restored_at_micros`. `find_default_boundary` runs only if the request has no boundary.
    pub fn new(
        parent: &Shard,
        members: &[Member],
        request: &SplitRequest,
        find_default_boundary: impl FnOnce() -> Result<String, StoreError>,
    ) -> Result<Self, StoreError> {
        let Some([_, upper_id]) = parent.id.children() else {
            let message = format!("shard {} has the greatest depth, and cannot split", parent.id);
            return Err(StoreError::new(ErrorCode::PreconditionFailed, message));
        };
        if let Some(boundary) = &request.boundary {
            check_boundary(parent, boundary)?;
        }
        let upper_members = match &request.upper_members {
            Some(names) => check_upper_members(upper_id, members, names)?,
            None => select_upper_members(upper_id, members),
        };
        let names = members.iter().map(|member| member.name);
        let plan = Self {
            parent: parent.clone(),
            boundary: String::new(),
            lower_members: names.filter(|name| !upper_members.contains(name)).collect(),
            upper_members,
            allows_single_member_regions: request.allows_single_member_regions,
            restored_at_micros: None,
        };
        plan.check_member_counts(members, plan.allows_single_member_regions)?;
        let boundary = request.boundary.clone().map_or_else(find_default_boundary, Ok)?;
        Ok(Self { boundary, ..plan })
    }

    /// Returns the lower and the upper child.
    pub fn to_children(&self) -> [Shard; 2] {
        let ([lower_id, upper_id], range) = (self.get_child_ids(), self.parent.range.clone());
        let lower_range = ShardRange { start: range.start, end: Some(self.boundary.clone()) };
        let upper_range = ShardRange { start: self.boundary.clone(), end: range.end };
        [Shard { id: lower_id, range: lower_range }, Shard { id: upper_id, range: upper_range }]
    }

    /// Returns the child of `member`, which must be a member of the parent. A member that was added
    /// after the proposal belongs to the child of its `initial_shard_id`, or else to the lower one.
    pub fn get_child_id(&self, member: &Member) -> ShardId {
        (self.find_listed_child_id(member.name))
            .or_else(|| self.parent.id.find_child_toward(member.initial_shard_id))
            .unwrap_or(self.get_child_ids()[0])
    }

    /// Returns the child with `child_id`, if there is one.
    pub fn find_child(&self, child_id: ShardId) -> Option<Shard> {
        self.to_children().into_iter().find(|child| child.id == child_id)
    }

    /// Fails unless each child has two of `members`, and two in each of its regions unless
    /// `allows_single_member_regions`.
    pub fn check_member_counts<'a>(
        &self,
        members: impl IntoIterator<Item = &'a Member> + Clone,
        allows_single_member_regions: bool,
    ) -> Result<(), StoreError> {
        for child_id in self.get_child_ids() {
            let assigned =
                members.clone().into_iter().filter(|member| self.get_child_id(member) == child_id);
            let regions = assigned.map(|member| &member.region).sorted().collect_vec();
            let mut region_counts = regions.iter().dedup_with_count();
            let message = if regions.len() < MIN_CHILD_MEMBER_COUNT {
                format!(
                    "each child needs {MIN_CHILD_MEMBER_COUNT} members, but shard {child_id} would \
                     have {}; add members first",
                    regions.len()
                )
            } else if let Some((_, region)) =
                region_counts.find(|(count, _)| *count < MIN_CHILD_MEMBER_COUNT)
                && !allows_single_member_regions
            {
                format!(
                    "shard {child_id} would have one member in region {region:?}, which takes no \
                     writes while that region is cut off; add members first, or set \
                     allow_single_member_regions"
                )
            } else {
                continue;
            };
            return Err(StoreError::new(ErrorCode::PreconditionFailed, message));
        }
        Ok(())
    }

    /// Identifies the plan. Of competing proposals, the one with the lowest hash is activated.
    pub fn compute_hash(&self) -> u128 {
        let text = serde_json::to_vec(self).expect("a plan always serializes");
        u128::from_be_bytes(hash_parts(&[&text]))
    }

    pub fn find_listed_child_id(&self, name: ReplicaName) -> Option<ShardId> {
        let lists = [&self.lower_members, &self.upper_members];
        Some(self.get_child_ids()[lists.iter().position(|names| names.contains(&name))?])
    }

    fn get_child_ids(&self) -> [ShardId; 2] {
        self.parent.id.children().expect("a plan's parent is above the greatest depth")
    }
}

fn check_boundary(parent: &Shard, boundary: &str) -> Result<(), StoreError> {
    check_range("boundary length in bytes", boundary.len(), 1, MAX_ASSISTANT_BYTES)?;
    if parent.range.contains(boundary) && parent.range.start != boundary {
        return Ok(());
    }
    let message = format!("boundary {boundary:?} must be strictly inside shard {parent}");
    Err(StoreError::invalid_request(message))
}

/// Returns whether `member` was added for the child `upper_id`, or `None` if for neither child.
fn is_added_to_upper_child(upper_id: ShardId, member: &Member) -> Option<bool> {
    Some(upper_id.parent()?.find_child_toward(member.initial_shard_id)? == upper_id)
}

fn check_upper_members(
    upper_id: ShardId,
    members: &[Member],
    names: &[ReplicaName],
) -> Result<BTreeSet<ReplicaName>, StoreError> {
    let is_member = |name: &&ReplicaName| members.iter().any(|member| member.name == **name);
    let contradicts_names = |member: &&Member| {
        is_added_to_upper_child(upper_id, member) == Some(!names.contains(&member.name))
    };
    let message = if let Some(name) = names.iter().find(|name| !is_member(name)) {
        format!("upper_members has {name}, which is not a member of the shard")
    } else if let Some(Member { name, initial_shard_id, .. }) =
        members.iter().find(contradicts_names)
    {
        format!("upper_members must keep {name} in shard {initial_shard_id}, to which it was added")
    } else {
        return Ok(names.iter().copied().collect());
    };
    Err(StoreError::invalid_request(message))
}

/// Alternates within each region, in an order in which `r1-2` precedes `r1-10`.
fn select_upper_members(upper_id: ShardId, members: &[Member]) -> BTreeSet<ReplicaName> {
    let sorted = (members.iter())
        .sorted_by_key(|member| (&member.region, member.name.as_str().len(), member.name))
        .collect_vec();
    let regions = sorted.chunk_by(|left, right| left.region == right.region);
    (regions.flat_map(|region| region.iter().enumerate()))
        .filter(|(index, member)| {
            is_added_to_upper_child(upper_id, member).unwrap_or(index % 2 == 1)
        })
        .map(|(_, member)| member.name)
        .collect()
}

/// The content of the entry that proposes or activates `plan`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SplitRecord {
    pub plan: SplitPlan,
    pub is_activation: bool,
}

impl SplitRecord {
    /// Returns the id and the text of the entry. The id is a hash of the text, so only a repeat
    /// can supersede a record, and compaction never loses one.
    pub fn encode(&self) -> (String, String) {
        let text = serde_json::to_string(self).expect("a plan always serializes");
        let hash = u128::from_be_bytes(hash_parts(&[text.as_bytes()]));
        (format!("{SPLIT_ID_PREFIX}{hash:032x}"), text)
    }

    /// Returns `None` for any other entry, and for a header-only one, whose repeat has the text.
    pub fn from_entry(entry: Entry<'_>) -> Option<Self> {
        let is_record =
            entry.assistant() == SYSTEM_ASSISTANT && entry.id().starts_with(SPLIT_ID_PREFIX);
        is_record.then(|| Self::decode(entry.text()))?
    }

    /// Returns `None` unless `text` is a record whose plan has two valid children.
    pub fn decode(text: &str) -> Option<Self> {
        serde_json::from_str(text).ok().filter(|Self { plan, .. }| {
            plan.parent.id.children().is_some()
                && check_boundary(&plan.parent, &plan.boundary).is_ok()
        })
    }
}
