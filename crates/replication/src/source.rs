//! Chooses the peer to pull an origin from, so that an entry enters a region about once.

use std::time::Duration;

use recallstore_model::Origin;

use crate::peer::Peer;
use crate::{Link, ReplicaState, Replicator};

/// Heartbeat intervals for which the region's peers are presumed to reach a newly connected
/// replica too. Without this, every replica would pull the backlog across regions after a heal.
const NEW_LINK_HEARTBEAT_COUNT: u32 = 3;

impl Replicator {
    /// Returns the peer in contact whose running process is `origin`.
    pub(crate) fn find_owner(&self, origin: Origin) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.current_origin() == Some(origin))
    }

    /// Yields the peers that hold entries of `origin` which this replica has not accepted.
    pub(crate) fn iter_holders(&self, origin: Origin) -> impl Iterator<Item = &Peer> + Clone {
        let accepted = self.get_accepted_sequence(origin);
        self.peers.iter().filter(move |peer| peer.has_entries_after(origin, accepted))
    }

    pub(crate) fn choose_source(
        &self,
        origin: Origin,
        current: Option<Link>,
        now: Duration,
    ) -> Option<Link> {
        let holder = self.find_owner(origin).or_else(|| {
            self.iter_holders(origin)
                .max_by_key(|peer| (peer.is_same_region, peer.link() == current))
        })?;
        let relay =
            if holder.is_same_region { None } else { self.choose_relay(origin, holder, now) };
        relay.unwrap_or(holder).link()
    }

    /// Returns the holder after `current`, this region's first, so that repeated stalls try all.
    pub(crate) fn choose_replacement(&self, origin: Origin, current: Option<Link>) -> Option<Link> {
        let mut holders: Vec<&Peer> = self.iter_holders(origin).collect();
        holders.sort_by_key(|peer| !peer.is_same_region);
        let next = holders.iter().skip_while(|peer| peer.link() != current).nth(1);
        next.or(holders.first())?.link()
    }

    /// Returns the peer that pulls `origin` into this region, or `None` if this replica does.
    /// All replicas of the region rank its members alike, from a start that depends on the origin.
    fn choose_relay(&self, origin: Origin, remote: &Peer, now: Duration) -> Option<&Peer> {
        let new_link_duration = self.settings.heartbeat_interval * NEW_LINK_HEARTBEAT_COUNT;
        let is_link_new = now < remote.connection.as_ref()?.opened_at + new_link_duration;
        let mut region: Vec<Option<&Peer>> =
            self.peers.iter().filter(|peer| peer.is_same_region).map(Some).chain([None]).collect();
        region.sort_by_key(|member| member.map_or(self.origin.replica, |peer| peer.member.name));
        let precedes_origin =
            |peer: &&Peer| !peer.is_same_region && peer.member.name < origin.replica;
        let start = self.peers.iter().filter(precedes_origin).count() % region.len();
        region.rotate_left(start);
        let reaches_remote = |peer: &Peer| {
            peer.report().is_some_and(|report| report.contacts.contains(&remote.member.name))
        };
        region.into_iter().find(|member| match member {
            Some(peer) => peer.is_ready() && (is_link_new || reaches_remote(peer)),
            None => self.get_announced_state() == ReplicaState::Ready,
        })?
    }
}
