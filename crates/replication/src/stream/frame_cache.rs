//! Consecutive frames of one origin, and a bounded cache of the newest ones.

use std::collections::{BTreeMap, VecDeque};

use recallstore_model::{Entries, Incarnation, Origin, Sequence};

/// Whole frames of one origin, with the sequences `first..=last`.
#[derive(Clone, Debug)]
pub struct FrameSpan {
    origin: Origin,
    first: Sequence,
    last: Sequence,
    frames: Entries,
}

impl FrameSpan {
    /// Returns `None` if `frames` is empty, mixes origins or skips a sequence.
    pub fn new(frames: Entries) -> Option<Self> {
        let head = frames.iter().next()?;
        let (origin, first) = (head.origin(), head.first_sequence());
        let last = frames.iter().skip(1).try_fold(head.sequence(), |previous, entry| {
            let is_next = entry.incarnation() == origin.incarnation
                && entry.first_sequence() == previous.next();
            is_next.then(|| entry.sequence())
        })?;
        Some(Self { origin, first, last, frames })
    }

    /// Keeps the frames that start within the first `max_bytes` bytes.
    pub fn truncate_frames(self, max_bytes: usize) -> Option<Self> {
        if self.frames.byte_count() <= max_bytes {
            return Some(self);
        }
        Self::new(self.frames.truncate_frames(max_bytes))
    }

    pub fn origin(&self) -> Origin {
        self.origin
    }

    pub fn first(&self) -> Sequence {
        self.first
    }

    pub fn last(&self) -> Sequence {
        self.last
    }

    pub fn frames(&self) -> &Entries {
        &self.frames
    }

    pub fn byte_count(&self) -> u64 {
        self.frames.byte_count() as u64
    }
}

/// Shared by all streams, so that no frame is queued per peer.
#[derive(Default)]
pub(crate) struct RecentFrames {
    by_first_sequence: BTreeMap<(Incarnation, Sequence), FrameSpan>,
    insertion_order: VecDeque<(Incarnation, Sequence)>,
    byte_count: u64,
}

impl RecentFrames {
    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn insert_span(&mut self, span: FrameSpan, capacity_bytes: u64) {
        let key = (span.origin.incarnation, span.first);
        self.byte_count += span.byte_count();
        self.by_first_sequence.insert(key, span);
        self.insertion_order.push_back(key);
        while self.byte_count > capacity_bytes
            && let Some(oldest) = self.insertion_order.pop_front()
            && let Some(span) = self.by_first_sequence.remove(&oldest)
        {
            self.byte_count -= span.byte_count();
        }
    }

    /// Returns the span that follows `after`, joined with later ones up to `max_bytes`.
    pub fn find_span(&self, origin: Origin, after: Sequence, max_bytes: u64) -> Option<FrameSpan> {
        let find_next =
            |after: Sequence| self.by_first_sequence.get(&(origin.incarnation, after.next()));
        let head = find_next(after)?;
        let (mut parts, mut last, mut byte_count) =
            (vec![head.frames.clone()], head.last, head.byte_count());
        while let Some(span) = find_next(last)
            && byte_count + span.byte_count() <= max_bytes
        {
            parts.push(span.frames.clone());
            (last, byte_count) = (span.last, byte_count + span.byte_count());
        }
        Some(FrameSpan { origin, first: head.first, last, frames: Entries::concat(&parts) })
    }
}
