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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RemovalMode {
    /// The member is running, and first waits until two others hold its entries.
    #[default]
    Drain,
    /// The member is dead, and all others are ready, so no acknowledged write is lost.
    Unreachable,
    /// The member is dead. Writes that only dead members held are lost.
    Force,
}

impl RemovalMode {
    pub const ALL: [Self; 3] = [Self::Drain, Self::Unreachable, Self::Force];

    pub fn as_str(self) -> &'static str {
        ["drain", "unreachable", "force"][self as usize]
    }
}

impl std::str::FromStr for RemovalMode {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        Self::ALL.into_iter().find(|mode| mode.as_str() == text).ok_or(())
    }
}
