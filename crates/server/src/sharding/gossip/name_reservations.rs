//! Keeps two shards from adding members of one name before gossip has spread the first addition.
//!
//! Each name has a few *registrars*, chosen from all members by a hash, which remember for which
//! shard it was requested. An unreachable registrar is skipped, so that a cut-off region can add a member.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use itertools::Itertools;
use recallstore_model::{Member, ReplicaName, ShardId, StoreError, hash_parts};
use tokio::time::{Instant, timeout};

use super::Gossip;
use super::message::Call;

const REGISTRAR_COUNT: usize = 3;
const REGISTRAR_TIMEOUT: Duration = Duration::from_secs(2);
/// Gossip needs a few seconds to put an addition into every map.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(60);

/// The shard and the expiry of each reserved name.
pub(super) type NameReservations = BTreeMap<ReplicaName, (ShardId, Instant)>;

impl Gossip {
    /// Fails if a registrar knows `name` as that of another shard's member or addition.
    pub async fn reserve_name(&self, name: ReplicaName) -> Result<(), StoreError> {
        let view = self.shards.load_view();
        if view.map.shard_count() == 1 {
            return Ok(());
        }
        let rank_member = |member: &&Member| {
            hash_parts(&[name.as_str().as_bytes(), member.name.as_str().as_bytes()])
        };
        let call = &Call::ReserveName(name, view.own_record().id);
        let ask_registrar = async |member| {
            let answer = timeout(REGISTRAR_TIMEOUT, self.call_member(member, call)).await;
            answer.ok()?.ok()?
        };
        let registrars = view.map.list_members().k_smallest_by_key(REGISTRAR_COUNT, rank_member);
        let answers: Vec<Option<ShardId>> = join_all(registrars.map(ask_registrar)).await;
        let Some(shard_id) = answers.into_iter().flatten().next() else { return Ok(()) };
        Err(StoreError::invalid_request(format!(
            "{name} is being added to shard {shard_id}, and a name is never reused"
        )))
    }

    /// Reserves `name` for `shard_id`, or returns the other shard that has it.
    pub(super) fn accept_reservation(
        &self,
        name: ReplicaName,
        shard_id: ShardId,
    ) -> Option<ShardId> {
        let (reservations, now) = (&mut *self.name_reservations.lock(), Instant::now());
        reservations.retain(|_, (_, expires_at)| now < *expires_at);
        let mapped_id = self.shards.borrow_view().map.find_member(name).map(|found| found.0.id);
        let owner_id = mapped_id.or(reservations.get(&name).map(|(id, _)| *id));
        let other_id = owner_id.filter(|id| !id.is_related_to(shard_id));
        if other_id.is_none() {
            reservations.insert(name, (shard_id, now + RESERVATION_LIFETIME));
        }
        other_id
    }
}
