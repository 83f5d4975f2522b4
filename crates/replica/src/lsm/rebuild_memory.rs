//! Bounds and counts the memtables of the pieces that an index rebuild derives concurrently.

use parking_lot::Mutex;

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

    /// Reserves the estimated memtable of `stored_bytes` of log. It returns `None` if that would
    /// exceed `max_bytes`, unless nothing is reserved, so that a rebuild always makes progress.
    pub(super) fn reserve_piece(&self, stored_bytes: u64) -> Option<PieceReservation<'_>> {
        let mut state = self.state.lock();
        let reserved_bytes = (stored_bytes as f64 * state.size_ratio) as u64;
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
        state.reserved_bytes = state.reserved_bytes - self.reserved_bytes + memtable_bytes;
        state.size_ratio = memtable_bytes as f64 / self.stored_bytes.max(1) as f64;
        self.reserved_bytes = memtable_bytes;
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

    #[test]
    fn concurrent_pieces_stay_within_max_bytes() {
        let memory = RebuildMemory::new(1600);
        for (memtable_bytes, expected_piece_count) in [(800, 2), (200, 8), (1000, 1), (4000, 1)] {
            let mut first_piece = memory.reserve_piece(800).unwrap();
            first_piece.record_size(memtable_bytes);
            let other_pieces = Vec::from_iter((0..16).map_while(|_| memory.reserve_piece(800)));
            assert_eq!(1 + other_pieces.len() as u64, expected_piece_count);
            assert_eq!(memory.get_reserved_bytes(), expected_piece_count * memtable_bytes);
            drop((first_piece, other_pieces));
            assert_eq!(memory.get_reserved_bytes(), 0);
        }
    }

    #[test]
    fn first_pieces_are_estimated_at_their_stored_bytes() {
        let memory = RebuildMemory::new(1600);
        let pieces = Vec::from_iter((0..16).map_while(|_| memory.reserve_piece(800)));
        assert_eq!((pieces.len(), memory.get_reserved_bytes()), (2, 1600));
    }
}
