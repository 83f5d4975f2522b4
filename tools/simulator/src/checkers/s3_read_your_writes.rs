//! S3: a read with a token reflects every acknowledged write of its session.

use recallstore_model::{ErrorCode, MemberChange, VersionVector};

use super::holds_removal;
use crate::Simulation;
use crate::clients::Session;
use crate::model::holds_entry;

pub fn check_session_writes(
    simulation: &Simulation,
    node: usize,
    session: &Session,
    watermark: &VersionVector,
) {
    let acknowledged = &session.acknowledged;
    let is_reflected = acknowledged.iter().all(|(origin, written)| {
        let answered = watermark.get(origin.incarnation);
        written <= answered
            || simulation.observations.lost_ranges.iter().any(|&(incarnation, (held, lost))| {
                incarnation == origin.incarnation && held <= answered && written <= lost
            })
    });
    require!(
        "S3",
        is_reflected,
        "node {node} answered at {watermark:?}, but the session wrote {acknowledged:?}"
    );
}

/// Call after each tick. A replica may take a write for lost only after the forced removal of its
/// origin's replica, and only if no member that it knows holds the write.
pub fn check_lost_ranges(simulation: &mut Simulation, node: usize) {
    for range @ (incarnation, (held, _)) in simulation.get_replica(node).get_lost_ranges() {
        if !simulation.observations.lost_ranges.insert(range) {
            continue;
        }
        let watermark = &simulation.get_process(node).watermark;
        let origin = simulation.observations.written.find_origin(incarnation);
        let removal = origin.map(|origin| MemberChange::RemoveWithForce(origin.replica));
        let has_cause = simulation.observations.member_changes.iter().any(|(change, entry)| {
            Some(change) == removal.as_ref() && holds_entry(watermark, entry.as_entry())
        });
        require!("S3", has_cause, "node {node} takes {range:?} for lost without {removal:?}");
        let known = simulation.get_replica(node).list_members();
        let is_unknown_holder = |&other: &usize| {
            !known.contains(&simulation.nodes[other].member)
                && !holds_removal(simulation, watermark, other)
                && simulation.nodes[other].ever_held.get(incarnation) > held
        };
        for machine in simulation.nodes.iter().filter(|other| known.contains(&other.member)) {
            let Some(process) = &machine.process else { continue };
            // An unknown member may have supplied the write since the last heartbeat.
            require!(
                "S3",
                process.watermark.get(incarnation) <= held
                    || process.watermarks_at_addition.keys().any(is_unknown_holder),
                "node {node} takes {range:?} for lost, but {} holds a part",
                machine.member.name
            );
        }
    }
}

/// A converged replica must serve every session.
pub fn check_tokens_are_served(simulation: &mut Simulation, node: usize) {
    for session in 0..simulation.clients.sessions.len() {
        let result = simulation.get_text_in_session(session, node, "absent");
        require!(
            "S3",
            result == Err(ErrorCode::NotFound),
            "node {node} answered session {session} with {result:?}"
        );
    }
}
