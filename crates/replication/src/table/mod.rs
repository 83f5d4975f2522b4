//! The table of the shard's replicas: which are connected, and which entries each one holds.

mod copies;
pub(crate) mod peer;

use std::collections::BTreeSet;
use std::time::Duration;

use recallstore_model::{Incarnation, Member, Origin, ReplicaName, Sequence, VersionVector};

use self::peer::{Connection, Peer};
use crate::cluster_state::PeerStatus;
use crate::effects::Effects;
use crate::message::{Channel, Heartbeat, Link};

/// The facts about this replica and its peers on which all other components decide.
///
/// Invariant: a peer has at most one link, and an origin stays active until it has finished and all
/// connected peers hold the same entries of it as this replica.
pub(crate) struct ReplicaTable {
    own_member: Member,
    origin: Origin,
    durable: VersionVector,
    /// Whether the disk was empty, restored or copied, and no process has been ready on it since.
    is_bootstrapping: bool,
    /// Whether the disk has salvage files, whose entries `durable` does not show.
    is_salvaging: bool,
    /// Sorted by name.
    peers: Vec<Peer>,
    /// Origins that may still grow or that some reachable member disagrees on. Periodic work
    /// visits only these, so its cost does not grow with the number of past restarts.
    active_origins: BTreeSet<Origin>,
    /// Origins whose replica has since announced another incarnation.
    finished: BTreeSet<Incarnation>,
}

impl ReplicaTable {
    /// `members` includes this replica, and `durable` is what its recovered log holds.
    pub fn new(origin: Origin, members: &[Member], durable: VersionVector) -> Self {
        let own = members.iter().find(|member| member.name == origin.replica);
        let own = own.expect("members includes this replica");
        let others = members.iter().filter(|member| member.name != own.name);
        let mut peers: Vec<_> = others.map(|member| Peer::new(member, own)).collect();
        peers.sort_by_key(|peer| peer.member.name);
        Self {
            own_member: own.clone(),
            origin,
            is_bootstrapping: durable.is_empty(),
            is_salvaging: false,
            peers,
            active_origins: durable.iter().map(|(origin, _)| origin).chain([origin]).collect(),
            finished: BTreeSet::new(),
            durable,
        }
    }

    pub fn own_member(&self) -> &Member {
        &self.own_member
    }

    pub fn origin(&self) -> Origin {
        self.origin
    }

    pub fn durable(&self) -> &VersionVector {
        &self.durable
    }

    pub fn record_commit(&mut self, origin: Origin, last: Sequence) {
        self.durable.advance_to(origin, last);
    }

    pub fn is_bootstrapping(&self) -> bool {
        self.is_bootstrapping
    }

    pub fn set_bootstrapping(&mut self, is_bootstrapping: bool) {
        self.is_bootstrapping = is_bootstrapping;
    }

    pub fn is_salvaging(&self) -> bool {
        self.is_salvaging
    }

    pub fn set_salvaging(&mut self, is_salvaging: bool) {
        self.is_salvaging = is_salvaging;
    }

    pub fn iter_peers(&self) -> std::slice::Iter<'_, Peer> {
        self.peers.iter()
    }

    pub fn iter_connected_peers(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter().filter(|peer| peer.is_connected())
    }

    pub fn iter_reports(&self) -> impl Iterator<Item = &Heartbeat> + Clone {
        self.peers.iter().filter_map(Peer::report)
    }

    pub fn count_peers(&self) -> usize {
        self.peers.len()
    }

    pub fn find_peer(&self, name: ReplicaName) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.member.name == name)
    }

    /// Finds the peer whose open link is `link`. The events of a closed link find none.
    pub fn find_linked_peer(&self, link: Link) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.link() == Some(link))
    }

    /// Returns the peer in contact whose running process is `origin`.
    pub fn find_owner(&self, origin: Origin) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.current_origin() == Some(origin))
    }

    pub fn list_links(&self) -> Vec<Link> {
        self.peers.iter().filter_map(Peer::link).collect()
    }

    pub fn is_connected_to_all(&self) -> bool {
        self.peers.iter().all(Peer::is_connected)
    }

    /// Returns whether `member` was not a peer yet.
    pub fn add_peer(&mut self, member: &Member, is_in_sibling: bool) -> bool {
        let found = self.peers.binary_search_by_key(&member.name, |peer| peer.member.name);
        if let Err(index) = found {
            self.peers.insert(index, Peer { is_in_sibling, ..Peer::new(member, &self.own_member) });
        }
        found.is_err()
    }

    pub fn remove_peer(&mut self, name: ReplicaName) {
        self.peers.retain(|peer| peer.member.name != name);
    }

    pub fn mark_siblings(&mut self, is_in_sibling: impl Fn(&Member) -> bool) {
        self.peers.iter_mut().for_each(|peer| peer.is_in_sibling = is_in_sibling(&peer.member));
    }

    /// The caller must have removed any older link to the same peer.
    pub fn add_link(&mut self, link: Link, now: Duration) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.member.name == link.peer) {
            peer.connection = Some(Connection::new(link, now));
        }
    }

    /// Returns whether `link` was open. A reset can close a link, and after an activation so can a
    /// detach. So a ready peer counts as reachable until it has been silent for `peer_timeout`.
    pub fn remove_link(
        &mut self,
        link: Link,
        is_detach_expected: bool,
        peer_timeout: Duration,
    ) -> bool {
        let Some(peer) = self.find_linked_peer_mut(link) else { return false };
        let was_ready = peer.is_ready_in_shard();
        if let Some(connection) = peer.connection.take().filter(|_| was_ready) {
            peer.is_detach_expected = is_detach_expected;
            peer.reconnection_deadline = connection.last_received_at + peer_timeout;
        }
        true
    }

    /// Yields the peers whose link has just closed, and which may link again in a moment.
    pub fn iter_reconnecting_peers(&self, now: Duration) -> impl Iterator<Item = &Peer> {
        self.peers
            .iter()
            .filter(move |peer| now < peer.reconnection_deadline && !peer.is_connected())
    }

    /// Records that bytes have arrived on `link`. `payload_channel` is their channel if they are
    /// frames, or a part of a long message.
    pub fn record_arrival(&mut self, link: Link, payload_channel: Option<Channel>, now: Duration) {
        let Some(connection) = self.find_connection(link) else { return };
        connection.last_received_at = now;
        if let Some(channel) = payload_channel {
            connection.last_payload_at[channel as usize] = now;
        }
    }

    /// Lists the links on which nothing has arrived for over `timeout`.
    pub fn list_silent_links(&self, timeout: Duration, now: Duration) -> Vec<Link> {
        let connections = self.peers.iter().filter_map(|peer| peer.connection.as_ref());
        let silent = connections
            .filter(|connection| now.saturating_sub(connection.last_received_at) > timeout);
        silent.map(|connection| connection.link).collect()
    }

    /// Records that the peer of `link` has synced `origin` up to `last`.
    pub fn record_confirmation(&mut self, link: Link, origin: Origin, last: Sequence) {
        if let Some(peer) = self.find_linked_peer_mut(link) {
            peer.durable.advance_to(origin, last);
        }
    }

    /// Stores a `heartbeat` of the open `link`, and returns the previous one of that link.
    pub fn record_heartbeat(
        &mut self,
        link: Link,
        heartbeat: &Heartbeat,
        now: Duration,
        effects: &mut Effects,
    ) -> Option<Heartbeat> {
        let previous = self.find_linked_peer_mut(link)?.record_heartbeat(heartbeat, now);
        if previous.is_none() {
            self.active_origins.extend(self.durable.iter().map(|(origin, _)| origin));
            effects.invalidate_view();
        }
        self.finished.extend(&heartbeat.finished);
        let sender = Origin { incarnation: heartbeat.incarnation, replica: link.peer };
        for origin in heartbeat.durable.iter().map(|(origin, _)| *origin).chain([sender]) {
            effects.invalidate_view_if(self.activate_origin(origin));
        }
        previous
    }

    /// Sets the `durable` and `finished` fields of the next `heartbeat` on `link`.
    pub fn announce_entries(&mut self, link: Link, heartbeat: &mut Heartbeat) {
        let durable = self.durable.clone();
        let Some(connection) = self.find_connection(link) else { return };
        match connection.announced.replace(durable) {
            Some(announced) => heartbeat.durable = self.durable.list_changes_since(&announced),
            None => {
                heartbeat.durable = self.durable.iter().collect();
                heartbeat.finished = self.finished.iter().copied().collect();
            }
        }
    }

    pub fn iter_active_origins(&self) -> impl Iterator<Item = Origin> + Clone {
        self.active_origins.iter().copied()
    }

    /// Yields the origins of this process and of the connected ones.
    pub fn iter_running_origins(&self) -> impl Iterator<Item = Origin> + Clone {
        self.peers.iter().filter_map(Peer::current_origin).chain([self.origin])
    }

    /// Returns whether `origin` was inactive.
    pub fn activate_origin(&mut self, origin: Origin) -> bool {
        self.active_origins.insert(origin)
    }

    pub fn finish_origins(&mut self, origins: &VersionVector) {
        self.finished.extend(origins.iter().map(|(origin, _)| origin.incarnation));
    }

    pub fn has_active_finished_origin(&self) -> bool {
        self.active_origins.iter().any(|origin| self.finished.contains(&origin.incarnation))
    }

    /// Deactivates the finished origins on which all connected peers agree, except those that
    /// `has_stream` selects.
    pub fn settle_origins(
        &mut self,
        is_former_member: impl Fn(ReplicaName) -> bool,
        has_stream: impl Fn(Origin) -> bool,
    ) {
        let mut active_origins = std::mem::take(&mut self.active_origins);
        active_origins.retain(|&origin| {
            let is_finished = self.update_finished(origin, &is_former_member);
            !is_finished || has_stream(origin) || !self.is_agreed(origin)
        });
        self.active_origins = active_origins;
    }

    /// Returns whether `origin` has finished.
    fn update_finished(
        &mut self,
        origin: Origin,
        is_former_member: impl Fn(ReplicaName) -> bool,
    ) -> bool {
        let running = self.iter_running_origins().find(|running| running.replica == origin.replica);
        match running {
            // This corrects a conclusion that was drawn from a link which had not timed out yet.
            Some(running) if running == origin => self.finished.remove(&origin.incarnation),
            Some(_) => self.finished.insert(origin.incarnation),
            None => is_former_member(origin.replica) && self.finished.insert(origin.incarnation),
        };
        self.finished.contains(&origin.incarnation)
    }

    /// Whether all connected peers hold the same entries of `origin` as this replica.
    pub fn is_agreed(&self, Origin { incarnation, .. }: Origin) -> bool {
        let own = self.durable.get(incarnation);
        self.iter_connected_peers().all(|peer| peer.durable.get(incarnation) == own)
    }

    /// Identifies the processes of all members, if all are connected and the disk is not salvaging.
    pub fn compute_process_digest(&self) -> Option<u64> {
        let own = Some(self.origin.incarnation.0).filter(|_| !self.is_salvaging)?;
        self.peers.iter().try_fold(own, |digest, peer| Some(digest ^ peer.report()?.incarnation.0))
    }

    /// Whether every peer is connected, and has reported the membership `digest`.
    pub fn is_digest_agreed(&self, digest: u64) -> bool {
        self.peers.iter().all(|peer| {
            peer.report().is_some_and(|report| report.membership_digest == Some(digest))
        })
    }

    /// Whether every peer has sent a heartbeat after it received `round`.
    pub fn have_all_echoed_round(&self, round: u64) -> bool {
        self.peers.iter().all(|peer| peer.has_echoed_round(round))
    }

    /// Yields the durable vectors of all members, as last reported.
    pub fn iter_durable_vectors(&self) -> impl Iterator<Item = &VersionVector> + Clone {
        self.peers.iter().map(|peer| &peer.durable).chain([&self.durable])
    }

    /// Lists this process and the connected ones, each with all that it held at one moment.
    pub fn list_reported_vectors(&self) -> Vec<(Origin, VersionVector)> {
        let get_vector = |peer: &Peer| {
            Some((peer.current_origin()?, peer.connection.as_ref()?.reported.clone()))
        };
        self.peers
            .iter()
            .filter_map(get_vector)
            .chain([(self.origin, self.durable.clone())])
            .collect()
    }

    /// Returns the last sequence of `origin` that a connected peer holds.
    pub fn find_offered_sequence(&self, origin: Incarnation) -> Sequence {
        self.iter_connected_peers().map(|peer| peer.durable.get(origin)).max().unwrap_or_default()
    }

    /// Counts the entries that reachable peers hold and this replica lacks.
    pub fn count_missing_entries(&self) -> u64 {
        self.sum_differences(|incarnation, own| {
            let held = self.iter_connected_peers().map(|peer| peer.durable.get(incarnation)).max();
            (held.unwrap_or_default(), own)
        })
    }

    pub fn list_peer_statuses(&self) -> Vec<PeerStatus> {
        let get_status = |peer: &Peer| PeerStatus {
            name: peer.member.name,
            region: peer.member.region.clone(),
            url: peer.member.url.clone(),
            state: peer.report().map(|report| report.state),
            origin: peer.current_origin(),
            entries_behind: self.sum_differences(|origin, own| (own, peer.durable.get(origin))),
            entries_ahead: self.sum_differences(|origin, own| (peer.durable.get(origin), own)),
        };
        self.peers.iter().map(get_status).collect()
    }

    /// Sums `greater - lesser` over the active origins. `get_pair` receives the own sequence.
    fn sum_differences(
        &self,
        get_pair: impl Fn(Incarnation, Sequence) -> (Sequence, Sequence),
    ) -> u64 {
        self.active_origins.iter().fold(0, |sum: u64, &Origin { incarnation, .. }| {
            let (greater, lesser) = get_pair(incarnation, self.durable.get(incarnation));
            sum.saturating_add(greater.0.saturating_sub(lesser.0))
        })
    }

    fn find_linked_peer_mut(&mut self, link: Link) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.link() == Some(link))
    }

    fn find_connection(&mut self, link: Link) -> Option<&mut Connection> {
        self.find_linked_peer_mut(link)?.connection.as_mut()
    }
}

/// Whether `held` includes all of `entries`.
pub(crate) fn holds_all(held: &VersionVector, entries: &VersionVector) -> bool {
    entries.iter().all(|(origin, last)| held.contains(origin.incarnation, last))
}
