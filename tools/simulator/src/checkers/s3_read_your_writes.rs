//! S3: a read with a token reflects every acknowledged write of its session.
//!
//! If every member reports that it lacks such a write, the answer is `session_write_lost`, with a
//! new token. Beyond 8 origins, a token omits the writes on finished origins that every member has
//! held. The session's next entry then *depends* on them, and a replica that holds it without them
//! answers `catching_up`.
//!
//! A token cannot list every write, so `session_write_lost` can name another session's corrupt
//! entry. That entry must be replicated, must lie between two of the session's writes on one
//! origin, and must have an assistant that is illegible or matches the token's filter of written
//! assistants. Beyond 8 origins, it can be on any origin. The session gets the error once.

use recallstore_model::{ErrorCode, MemberChange};
use recallstore_replica::{ReadContext, SessionLoss};

use crate::Simulation;
use crate::clients::Session;

/// The watermark of `context` must have the session's writes within the answering shard.
pub fn check_session_writes(
    simulation: &Simulation,
    node: usize,
    session: &Session,
    ReadContext { token, watermark, .. }: &ReadContext,
) {
    let acknowledged = &session.acknowledged;
    let range = simulation.observations.splits.get_range(token.shard_id);
    let holds_writes = acknowledged.iter().all(|(origin, last)| {
        let (origin, held) = (origin.incarnation, watermark.get(origin.incarnation));
        let is_foreign = |id: &_| {
            simulation.model.find_entry(*id).is_some_and(|entry| !range.contains(entry.assistant()))
        };
        held >= last
            || !range.is_unbounded()
                && session
                    .acknowledged_entries
                    .range((origin, held.next())..=(origin, last))
                    .all(is_foreign)
    });
    require!(
        "S3",
        holds_writes,
        "node {node} answered at {watermark:?}, but the session wrote {acknowledged:?}"
    );
}

/// A replica may report a write as lost only if no member holds it. After the forced removal of its
/// origin, only the members that the replica knows count. The session is released from those writes.
pub fn check_session_loss(
    simulation: &mut Simulation,
    node: usize,
    session: usize,
    loss: &SessionLoss,
) {
    let known = simulation.get_replica(node).members().list_members();
    let stored_id = simulation.get_stored_shard(node).id;
    let session = &mut simulation.clients.sessions[session];
    for write in &loss.lost_writes {
        let origin = simulation.observations.written.find_origin(write.incarnation);
        let removal = origin.map(|origin| MemberChange::RemoveWithForce(origin.replica));
        let is_loss_accepted = (simulation.observations.member_changes.iter())
            .any(|(change, _)| Some(change) == removal.as_ref());
        let members = simulation.nodes.iter().filter(|other| {
            known.contains(&other.member)
                || !(other.is_retired || is_loss_accepted)
                    && other.shard.id.is_related_to(stored_id)
        });
        // S7 checks the loss of a corrupt entry, whose sequence the members hold as a skip.
        let is_corrupt =
            simulation.observations.losses.abandoned.contains(&(write.incarnation, write.sequence));
        for machine in members.filter(|_| !is_corrupt) {
            let logged =
                machine.process.as_ref().map_or(&machine.logged_at_exit, |process| &process.logged);
            require!(
                "S3",
                logged.get(write.incarnation) <= write.surviving_sequence,
                "node {node} reports {write:?}, but {} holds {logged:?}",
                machine.member.name
            );
        }
        let previous = std::mem::take(&mut session.acknowledged);
        session.acknowledged.extend(previous.iter().map(|(origin, sequence)| {
            let is_affected = origin.incarnation == write.incarnation;
            (origin, if is_affected { sequence.min(write.surviving_sequence) } else { sequence })
        }));
    }
}

/// A converged replica must serve every session, after telling it of its lost writes.
pub fn check_tokens_are_served(simulation: &mut Simulation, node: usize) {
    let reports = simulation
        .call_replica(node, |replica| replica.losses().list_losses())
        .expect("the replica is ready");
    for session in 0..simulation.clients.sessions.len() {
        let mut result = simulation.get_text_in_session(session, node, "absent");
        let entries = &mut simulation.clients.sessions[session].acknowledged_entries;
        for id in entries.clone() {
            let assistant = simulation.model.find_entry(id).map(|entry| entry.assistant());
            let is_own =
                assistant.is_some_and(|name| simulation.focused_shard.owns_assistant(name));
            if is_own && reports.iter().any(|report| report.loss.id.contains(id)) {
                let is_reported = result == Err(ErrorCode::SessionWriteLost);
                require!("S3", is_reported, "session {session} lost {id:?}, but got {result:?}");
                entries.remove(&id);
            }
        }
        for _ in 0..simulation.observations.losses.abandoned.len() {
            if result == Err(ErrorCode::SessionWriteLost) {
                result = simulation.get_text_in_session(session, node, "absent");
            }
        }
        require!(
            "S3",
            result == Err(ErrorCode::NotFound),
            "node {node} answered session {session} with {result:?}"
        );
    }
}
