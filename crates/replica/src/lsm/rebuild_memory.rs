//! Bounds and counts the memtables of the pieces that an index rebuild derives concurrently.

use parking_lot::Mutex;

/// The buffers with which a piece reads the log and writes its run.
const PIECE_BUFFER_BYTES: u64 = 6 << 20;

/// A piece has at least one segment, and its memtable holds the texts, so the thread count alone
/// would let a rebuild take the whole memory budget (journal/bugs/rebuild-exceeded-memory-budget.md).
pub(crate) struct RebuildMemory {
    max_bytes: u64,
    state: Mutex<RebuildMemoryState>,
}

struct RebuildMemoryState {
    reserved_bytes: u64,
    /// The memtable bytes per stored log byte of the piece that was read last.
    size_ratio: f64,
}

/// The memory of one piece, which is released on drop.
pub(super) struct PieceReservation<'a> {
    memory: &'a RebuildMemory,
    stored_bytes: u64,
    reserved_bytes: u64,
}

impl RebuildMemory {
    pub fn new(max_bytes: u64) -> Self {
        let state = RebuildMemoryState { reserved_bytes: 0, size_ratio: 1.0 };
        Self { max_bytes, state: Mutex::new(state) }
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.state.lock().reserved_bytes
    }

    /// Reserves the buffers and the estimated memtable of `stored_bytes` of log. It returns `None` if that would
    /// exceed `max_bytes`, unless nothing is reserved, so that a rebuild always makes progress.
    pub(super) fn reserve_piece(&self, stored_bytes: u64) -> Option<PieceReservation<'_>> {
        let mut state = self.state.lock();
        let reserved_bytes = PIECE_BUFFER_BYTES + (stored_bytes as f64 * state.size_ratio) as u64;
        if state.reserved_bytes > 0 && state.reserved_bytes + reserved_bytes > self.max_bytes {
            return None;
        }
        state.reserved_bytes += reserved_bytes;
        Some(PieceReservation { memory: self, stored_bytes, reserved_bytes })
    }
}

impl PieceReservation<'_> {
    /// Replaces the estimate by the size of the complete memtable, and bases later estimates on it.
    pub fn record_size(&mut self, memtable_bytes: u64) {
        let mut state = self.memory.state.lock();
        let reserved_bytes = PIECE_BUFFER_BYTES + memtable_bytes;
        state.reserved_bytes = state.reserved_bytes - self.reserved_bytes + reserved_bytes;
        state.size_ratio = memtable_bytes as f64 / self.stored_bytes.max(1) as f64;
        self.reserved_bytes = reserved_bytes;
    }
}

impl Drop for PieceReservation<'_> {
    fn drop(&mut self) {
        self.memory.state.lock().reserved_bytes -= self.reserved_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn concurrent_pieces_stay_within_max_bytes() {
        let memory = RebuildMemory::new(64 * MIB);
        for (memtable_mib, expected_piece_count) in [(26, 2), (2, 8), (40, 1), (160, 1)] {
            let mut first_piece = memory.reserve_piece(32 * MIB).unwrap();
            first_piece.record_size(memtable_mib * MIB);
            let other_pieces =
                Vec::from_iter((0..16).map_while(|_| memory.reserve_piece(32 * MIB)));
            assert_eq!(1 + other_pieces.len() as u64, expected_piece_count);
            let piece_bytes = PIECE_BUFFER_BYTES + memtable_mib * MIB;
            assert_eq!(memory.get_reserved_bytes(), expected_piece_count * piece_bytes);
            drop((first_piece, other_pieces));
            assert_eq!(memory.get_reserved_bytes(), 0);
        }
    }

    #[test]
    fn first_pieces_are_estimated_at_their_stored_bytes() {
        let memory = RebuildMemory::new(64 * MIB);
        let pieces = Vec::from_iter((0..16).map_while(|_| memory.reserve_piece(26 * MIB)));
        assert_eq!((pieces.len(), memory.get_reserved_bytes()), (2, 64 * MIB));
    }
}
