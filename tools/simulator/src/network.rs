//! Links between replicas. A link is two ordered channels, so packet loss is a stall or a reset.

mod state;

use std::time::Duration;

use bytes::Bytes;
use recallstore_replica::{Channel, Link, Message, ReplicaState};

use self::state::{Address, Connection, Packet};
use crate::bandwidth::SharedLink;
use crate::random::Draw;
use crate::simulation::POLL_INTERVAL;
use crate::{Crash, Simulation};

pub use self::state::{Endpoint, Network};

const DIAL_INTERVAL: Duration = Duration::from_millis(150);

impl Simulation {
    /// Delays everything that `sender` sends to `receiver` until `duration` has passed.
    pub fn block_traffic(&mut self, sender: usize, receiver: usize, duration: Duration) {
        let until = &mut self.network.blocked_until[sender][receiver];
        *until = self.now.saturating_add(duration).max(*until);
    }

    /// Blocks both directions between `side` and all other nodes.
    pub fn partition_nodes(&mut self, side: &[usize], duration: Duration) {
        for outside in self.list_nodes().filter(|node| !side.contains(node)) {
            for &inside in side {
                self.block_traffic(inside, outside, duration);
                self.block_traffic(outside, inside, duration);
            }
        }
    }

    /// Makes all frames between regions share `bytes_per_second` until `duration` has passed.
    pub fn limit_bandwidth(&mut self, bytes_per_second: usize, duration: Duration) {
        self.network.region_link =
            SharedLink::new(bytes_per_second, self.now.saturating_add(duration));
        self.network.limited_node = None;
    }

    /// Limits only the frames that `node` receives from other regions, until the network heals.
    pub fn limit_node_bandwidth(&mut self, node: usize, bytes_per_second: usize) {
        self.limit_bandwidth(bytes_per_second, Duration::MAX);
        self.network.limited_node = Some(node);
    }

    /// Whether a peer of `node` last reported a full or limited disk, although its disk has no limit.
    pub(crate) fn has_outdated_disk_report(&self, node: usize) -> bool {
        self.get_process(node).links.iter().any(|link| {
            let (own, peer) = self.network.get_endpoints(node, *link);
            own.is_peer_disk_full
                && self.nodes[peer.node].disk.lock().faults.capacity_bytes.is_none()
        })
    }

    /// Whether a peer of `node` last reported a full index backlog, although it has none now.
    pub(crate) fn has_outdated_backlog_report(&self, node: usize) -> bool {
        self.get_process(node).links.iter().any(|link| {
            let (own, peer) = self.network.get_endpoints(node, *link);
            own.peer_backlog_percent >= 100
                && self.get_replica(peer.node).get_status().index.backlog < 1.0
        })
    }

    pub fn heal_network(&mut self) {
        self.network.region_link = SharedLink::default();
        self.network.blocked_until.iter_mut().for_each(|row| row.fill(Duration::ZERO));
        let ends = self.network.connections.values_mut().flatten();
        ends.flat_map(|end| &mut end.queues).for_each(|queue| queue.stalled_until = Duration::ZERO);
    }

    /// Whether no link of `node` is closed at its other end.
    pub(crate) fn has_intact_links(&self, node: usize) -> bool {
        let mut links = self.get_process(node).links.iter();
        links.all(|link| !self.network.get_endpoints(node, *link).1.is_closed)
    }

    /// Delays what `sender` sends to `receiver` on `channel` of their open links for `duration`.
    pub fn stall_channel(
        &mut self,
        [sender, receiver]: [usize; 2],
        channel: Channel,
        duration: Duration,
    ) {
        for ends in self.network.connections.values_mut() {
            if ends.iter().any(|end| end.node == sender) {
                for end in ends.iter_mut().filter(|end| end.node == receiver) {
                    end.queues[channel as usize].stalled_until = self.now + duration;
                }
            }
        }
    }

    /// Stalls one direction of one channel of one link.
    pub(crate) fn stall_random_channel(&mut self, duration: Duration) {
        if let Some(ends) = self.rng.choice(self.network.connections.values_mut()) {
            ends[self.rng.usize(..2)].queues[self.rng.usize(..2)].stalled_until =
                self.now + duration;
        }
    }

    /// Breaks a link at `node`. The peer may learn of it only from the silence.
    pub(crate) fn reset_random_link(&mut self, node: usize) {
        let links = self.get_process(node).links.clone();
        if let Some(link) = self.rng.choice(links) {
            let notifies_peer = self.rng.bool();
            self.disconnect_link(node, link, notifies_peer);
        }
    }

    /// Each node dials the nodes with greater numbers, and only greets the others.
    pub(crate) fn dial_peers(&mut self, node: usize) {
        for peer in (0..self.nodes.len()).filter(|peer| *peer != node) {
            let (name, blocked) = (self.nodes[peer].member.name, &self.network.blocked_until);
            if self.is_responsive(peer)
                && self.now >= blocked[node][peer].max(blocked[peer][node])
                && !self.get_process(node).links.iter().any(|link| link.peer == name)
                && self.exchange_greetings(node, peer)
                && node < peer
            {
                self.network.connection_count += 1;
                let connection_id = self.network.connection_count;
                let ends = [node, peer].map(|node| Endpoint { node, ..Endpoint::default() });
                self.network.connections.insert(connection_id, ends);
                let address = Address { connection_id, side: 0, channel: Channel::Control };
                self.send_packet(Address { side: 1, ..address }, Packet::Open);
                self.receive_packet(address, Packet::Open);
            }
        }
        self.schedule_on_process(node, DIAL_INTERVAL, move |this| this.dial_peers(node));
    }

    pub(crate) fn send_message(
        &mut self,
        node: usize,
        link: Link,
        channel: Channel,
        message: &Message,
    ) {
        let Some(address) = self.network.find_peer_address(node, link.id, channel) else { return };
        if let Message::Heartbeat(heartbeat) = message {
            self.get_process_mut(node).apply_delays.announced_backlog_percent =
                heartbeat.index_backlog_percent;
        } else {
            self.network.last_activity_at = self.now;
        }
        let (head, payload) = message.encode();
        let is_local = self.is_same_region(node, self.network.get_endpoints(node, link).1.node);
        let unsent_bytes = if is_local { 0 } else { payload.len() };
        self.network.cross_region_frame_bytes += unsent_bytes;
        let bytes = Bytes::from([&head[..], &payload].concat());
        if self.is_fault_phase && self.rng.draw_percent(self.parameters.duplicate_percent) {
            tracing::debug!("network: duplicated a message");
            self.send_packet(address, Packet::Message { bytes: bytes.clone(), unsent_bytes });
        }
        self.send_packet(address, Packet::Message { bytes, unsent_bytes });
    }

    pub(crate) fn close_link(&mut self, node: usize, link: Link) {
        self.get_process_mut(node).links.remove(&link);
        self.close_endpoint(node, link.id, true);
    }

    pub(crate) fn close_connections(&mut self, node: usize, crash: Crash) {
        for connection_id in self.network.connections.keys().copied().collect::<Vec<_>>() {
            self.close_endpoint(node, connection_id, crash == Crash::Kill);
        }
    }

    fn disconnect_link(&mut self, node: usize, link: Link, notifies_peer: bool) {
        self.get_process_mut(node).links.remove(&link);
        self.close_endpoint(node, link.id, notifies_peer);
        self.call_replica(node, |replica| replica.peer_path().handle_disconnect(link));
    }

    fn close_endpoint(&mut self, node: usize, connection_id: u64, notifies_peer: bool) {
        let Some(peer) = self.network.find_peer_address(node, connection_id, Channel::Control)
        else {
            return;
        };
        let ends = self.get_connection(peer);
        ends[1 - peer.side].is_closed = true;
        if ends[peer.side].is_closed {
            let ended = self.network.connections.remove_entry(&connection_id);
            self.network.ended_connections.extend(ended);
        } else if notifies_peer {
            let channel = self.rng.draw_item(&[Channel::Control, Channel::Bulk]);
            self.send_packet(Address { channel, ..peer }, Packet::Close);
        }
    }

    fn get_connection(&mut self, address: Address) -> &mut Connection {
        self.network.connections.get_mut(&address.connection_id).expect("one end is open")
    }

    fn send_packet(&mut self, address: Address, packet: Packet) {
        let [first, second] = self.get_connection(address).each_ref().map(|end| end.node);
        let mut delay = self.rng.draw_micros(50, self.parameters.max_local_delay_micros);
        if !self.is_same_region(first, second) {
            delay += self.parameters.region_delay;
            if self.network.limited_node.is_none_or(|node| node == [first, second][address.side]) {
                delay += self.network.region_link.get_queue_delay(self.now);
            }
        }
        let arrival = self.now + delay;
        let queue =
            &mut self.get_connection(address)[address.side].queues[address.channel as usize];
        queue.packets.push_back((arrival, packet));
        if queue.packets.len() == 1 {
            self.schedule_delivery(address, delay);
        }
    }

    fn schedule_delivery(&mut self, address: Address, delay: Duration) {
        let node = self.get_connection(address)[address.side].node;
        self.schedule_on_process(node, delay, move |this| this.deliver_packet(address));
    }

    fn deliver_packet(&mut self, address: Address) {
        let ends = self.network.connections.get_mut(&address.connection_id);
        let Some(ends) = ends.filter(|ends| !ends[address.side].is_closed) else { return };
        let (sender, receiver) = (ends[1 - address.side].node, ends[address.side].node);
        let queue = &mut ends[address.side].queues[address.channel as usize];
        if self.now < queue.stalled_until.max(self.network.blocked_until[sender][receiver]) {
            return self.schedule_delivery(address, POLL_INTERVAL);
        }
        if let Some((_, Packet::Message { unsent_bytes, .. })) = queue.packets.front_mut()
            && self.network.limited_node.is_none_or(|node| node == receiver)
            && let Some(delay) = self.network.region_link.transmit_chunk(unsent_bytes, self.now)
        {
            self.schedule_delivery(address, delay);
            let link = Link { peer: self.nodes[sender].member.name, id: address.connection_id };
            return self.call_replica(receiver, |replica| {
                replica.peer_path().handle_partial_message(link, address.channel)
            });
        }
        let (_, packet) = queue.packets.pop_front().expect("a delivery has a packet");
        if let Some(&(arrival, _)) = queue.packets.front() {
            self.schedule_delivery(address, arrival.saturating_sub(self.now));
        }
        self.receive_packet(address, packet);
    }

    fn receive_packet(&mut self, address: Address, packet: Packet) {
        let ends = self.network.connections.get_mut(&address.connection_id).expect("it is open");
        let sender = &self.nodes[ends[1 - address.side].node];
        let (peer, is_peer_corrupt) = (sender.member.name, sender.has_had_bit_flip);
        let (link, end) = (Link { peer, id: address.connection_id }, &mut ends[address.side]);
        let node = end.node;
        match packet {
            Packet::Open => {
                let process = self.nodes[node].process.as_mut().expect("the end is open");
                (end.opened_at, end.watermark_at_open) = (self.now, process.watermark.clone());
                end.incarnation = process.incarnation;
                process.links.insert(link);
                self.call_replica(node, |replica| replica.peer_path().handle_connect(link));
            }
            Packet::Message { bytes, .. } => {
                let message = Message::decode(bytes).expect("an encoded message decodes");
                let process = self.nodes[node].process.as_mut().expect("the end is open");
                process.apply_delays.record_message(&message, &process.watermark, self.now);
                match &message {
                    // The handshake preceded a detach, so the link carries nothing (I4).
                    Message::Heartbeat(heartbeat)
                        if heartbeat.shard_id != process.replica.load_shard_state().stored().id => {
                    }
                    Message::Heartbeat(heartbeat) => {
                        if end.peer_state.replace(heartbeat.state).is_none() {
                            let target = process.peer_targets.entry(peer).or_default();
                            target.record_first_heartbeat(&heartbeat.durable, self.now);
                        }
                        end.peer_blocked_duration = heartbeat.blocked_duration;
                        end.peer_backlog_percent = heartbeat.index_backlog_percent;
                        end.is_peer_disk_full =
                            heartbeat.is_disk_full || heartbeat.admissible_bytes < u32::MAX.into();
                        end.peer_unreadable_origins.clone_from(&heartbeat.unreadable_origins);
                        process.has_had_corrupt_source |=
                            is_peer_corrupt && !heartbeat.unreadable_origins.is_empty();
                        end.reported.extend(heartbeat.durable.iter().copied());
                        if heartbeat.state == ReplicaState::Ready {
                            end.reported_when_ready.get_or_insert_with(|| end.reported.clone());
                        }
                    }
                    Message::Frames { payload, .. } | Message::RepairResponse { payload } => {
                        let list_entries =
                            || crate::disk::scan_entries(payload).collect::<Vec<_>>();
                        tracing::trace!(node, %peer, "received {:?}", list_entries());
                    }
                    _ => tracing::trace!(node, %peer, "received {message:?}"),
                }
                self.call_replica(node, |replica| {
                    replica.peer_path().handle_message(link, message)
                });
            }
            Packet::Close => self.disconnect_link(node, link, false),
        }
    }
}
