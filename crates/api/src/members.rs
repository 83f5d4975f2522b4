//! Bodies of the routes that change the membership.

pub use recallstore_model::Member;
use recallstore_model::ReplicaName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The membership as the answering replica knows it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MembersResponse {
    pub members: Vec<Member>,
    /// These names are never reused.
    pub removed: Vec<ReplicaName>,
}

/// An acknowledged addition or removal.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberReceipt {
    pub name: ReplicaName,
    /// The other members that have not confirmed the change yet.
    pub pending_replicas: Vec<ReplicaName>,
}

/// The body of `POST /v1/cluster/members/{name}/remove`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RemoveMemberRequest {
    /// The name in the path.
    pub name: ReplicaName,
    #[serde(default)]
    pub mode: RemovalMode,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RemovalMode {
    /// The member is running, and first waits until two others hold its entries.
    #[default]
    Drain,
    /// The member is dead, and all others are ready, so no acknowledged write is lost.
    Unreachable,
    /// The member is dead. Writes that only dead members held are lost.
    Force,
}
