//! W2: every frame that reaches any log belongs to an attempt that is never refused.
//!
//! Rows and index entries without a frame are excluded by S1 and R2.

use recallstore_model::Entries;

use crate::clients::{Write, parse_write_index};
use crate::model::get_last_entry;
use crate::{Simulation, WriteIndex};

pub fn find_write(simulation: &Simulation, frame: &Entries) -> WriteIndex {
    let entry = get_last_entry(frame);
    let index = match entry.request() {
        Some(request) => simulation.clients.writes_by_key.get(&request.key.0).copied(),
        None => parse_write_index(entry),
    };
    index.unwrap_or_else(|| panic!("violation W2: no client sent {frame:?}"))
}

/// Call when an attempt commits, and when one is refused.
pub fn check_frames(write: &Write) {
    let origins = write.frames.iter().map(|frame| get_last_entry(frame).origin());
    for origin in origins.clone() {
        let frame_count = origins.clone().filter(|other| *other == origin).count();
        let attempt_count = write.iter_attempts_in_doubt(origin.incarnation).count();
        require!(
            "W2",
            frame_count <= attempt_count,
            "{origin} refused all but {attempt_count} attempts of a write with the frames {:?}",
            write.frames
        );
    }
}
