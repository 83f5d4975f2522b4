//! Peer messages, fed to a replica that also serves, compacts and restarts.

use fastrand::Rng;
use recallstore_model::{Sequence, Token};
use recallstore_replication::{Message, RepairRequest, Stream};
use recallstore_storage::RowKey;

use crate::entries::draw_frame;
use crate::harness::{ASSISTANTS, Harness, IDS, PEERS, draw_origin, get_link};
use crate::mutation::{draw_integer, draw_item, mutate_bytes};
use crate::run_seeds;

const MESSAGES_PER_PROCESS: usize = 50;

fn draw_message(rng: &mut Rng, harness: &Harness, peer: u64) -> Message {
    let mut origin = draw_origin(rng);
    if rng.u32(..20) == 0 {
        origin.replica = draw_origin(rng).replica;
    }
    let held = harness.replica.get_status().watermark.get(origin.incarnation);
    let stream = Stream { origin, number: draw_integer(rng, 1) };
    let earlier = rng.u64(..=held.0);
    let (sequence, credit) = (Sequence(draw_integer(rng, earlier)), draw_integer(rng, 4096));
    // The frame builder numbers entries without an overflow check.
    let next = held.next().min(Sequence(u64::MAX - 4));
    match rng.u32(..14) {
        0 | 1 => {
            let mut heartbeat = harness.build_heartbeat(peer);
            heartbeat.durable.push((origin, sequence));
            Message::Heartbeat(heartbeat.into())
        }
        2 => Message::Expedite { origin: origin.incarnation, sequence },
        3 | 8 => Message::Subscribe { stream, after: sequence, credit },
        4 => Message::Progress { stream, durable: sequence, credit },
        5 => Message::Unsubscribe { stream },
        6 => {
            let key = RowKey::for_memory(draw_item(rng, &ASSISTANTS), draw_item(rng, &IDS));
            let row_key = rng.bool().then(|| bytemuck::cast(key));
            Message::RepairRequest(RepairRequest { origin, sequence, row_key, round: 1 })
        }
        7 => Message::RepairResponse { payload: draw_frame(rng, origin, next, 2).into() },
        _ => Message::Frames { stream, payload: draw_frame(rng, origin, next, 3).into() },
    }
}

/// Such a heartbeat ends the process, as `reversion.rs` tests.
fn is_evidence_of_reversion(harness: &Harness, message: &Message) -> bool {
    let Message::Heartbeat(heartbeat) = message else { return false };
    let own = harness.replica.config().origin;
    let held = harness.replica.get_status().watermark.get(own.incarnation);
    heartbeat.last_received.is_some_and(|(incarnation, _)| incarnation == own.incarnation)
        || heartbeat.durable.iter().any(|&(origin, sequence)| origin == own && sequence > held)
}

fn send_messages(rng: &mut Rng, harness: &Harness) {
    for _ in 0..MESSAGES_PER_PROCESS {
        let peer = draw_item(rng, &PEERS);
        let (mut head, payload) = draw_message(rng, harness, peer).encode();
        if rng.u32(..3) == 0 {
            head = mutate_bytes(rng, &head, &[]);
        }
        if let Ok(message) = Message::decode([&head[..], &payload].concat().into())
            && !is_evidence_of_reversion(harness, &message)
        {
            harness.replica.peer_path().handle_message(get_link(peer), message);
        }
        if rng.bool() {
            harness.run_tick();
            harness.send_request(rng, &Token::default());
        }
    }
}

#[test]
fn a_replica_survives_any_message() {
    run_seeds(500, |rng| {
        let harness = Harness::start();
        send_messages(rng, &harness);
        let harness = harness.restart();
        send_messages(rng, &harness);
        assert!(!harness.replica.get_status().watermark.is_empty());
    });
}
