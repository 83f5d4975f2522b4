//! S3: a read with a token reflects every acknowledged write of its session.

use recallstore_model::{ErrorCode, VersionVector};

use super::Read;
use crate::Simulation;
use crate::model::holds_all;

pub fn check_watermark(read: &Read, watermark: &VersionVector) {
    let (node, acknowledged) = (read.node, &read.session.acknowledged);
    require!(
        "S3",
        holds_all(watermark, acknowledged),
        "node {node} answered at {watermark:?}, but the session wrote {acknowledged:?}"
    );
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
