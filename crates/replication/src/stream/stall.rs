//! Distinguishes a source that has stalled from one whose frames are crossing a slow link.
//!
//! Replacing a source sends its frames in flight a second time. So a stream counts as progressing
//! while bytes arrive on its connection, also those of another origin that is ahead in the queue,
//! and while its relay is itself receiving the origin.

use std::time::Duration;

use recallstore_model::Origin;

use crate::peer::select_channel;
use crate::{Channel, Link, Replicator};

/// The timeout doubles up to this many times, so that a source with a slow disk can read a frame.
const MAX_STALL_DOUBLINGS: u32 = 7;
/// The least timeout before frames are requested from another region a second time. Queues and
/// retransmissions on a congested link can silence one connection for over a second.
const CROSS_REGION_TIMEOUT: Duration = Duration::from_secs(3);
/// After this many consecutive stalls, the cause is probably not one source.
const FAILING_STALL_COUNT: u32 = 2;

/// Measures how long nothing of one origin has arrived.
#[derive(Clone, Copy, Default)]
pub(crate) struct StallTimer {
    /// Since when a peer has held more while the stream made no progress and nothing was queued.
    waiting_since: Option<Duration>,
    stall_count: u32,
}

impl StallTimer {
    pub fn update_wait(
        &mut self,
        is_waiting: bool,
        last_progress_at: Option<Duration>,
        now: Duration,
    ) {
        if self.waiting_since.is_some() && last_progress_at > self.waiting_since {
            *self = Self { waiting_since: last_progress_at, ..Self::default() };
        }
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
    }

    pub fn stop_waiting(&mut self) {
        self.waiting_since = None;
    }

    pub fn record_stall(&mut self) {
        self.waiting_since = None;
        self.stall_count += 1;
    }

    /// Counts the stalls since the last progress.
    pub fn get_stall_count(&self) -> u32 {
        self.stall_count
    }

    /// Whether replacing the source has not helped.
    pub fn is_failing(&self) -> bool {
        self.stall_count >= FAILING_STALL_COUNT
    }
}

impl Replicator {
    /// Returns the last time at which the next frames of `origin` were known to be on their way.
    pub(crate) fn find_last_progress(&self, origin: Origin) -> Option<Duration> {
        let (link, stream) = self.inbound.get(&origin)?.get_source()?;
        let source = self.find_linked_peer(link)?;
        let (connection, report) = (source.connection.as_ref()?, source.report()?);
        let channel =
            select_channel(source.is_same_region, source.current_origin() == Some(origin));
        // The control channel carries one stream, and the heartbeats wait behind its frames.
        if channel == Channel::Control || report.streams_in_transit.contains(&stream.number) {
            return Some(connection.last_payload_at[channel as usize]);
        }
        let awaits_relay = report.fetched_origins.contains(&origin.incarnation)
            && !source.has_entries_after(origin, self.get_accepted_sequence(origin));
        awaits_relay.then_some(connection.last_received_at)
    }

    /// Whether the source `current` of `origin` must be replaced.
    pub(crate) fn has_stalled(
        &self,
        origin: Origin,
        current: Option<Link>,
        timer: StallTimer,
        now: Duration,
    ) -> bool {
        let Some(since) = timer.waiting_since else { return false };
        let stall_timeout = self.settings.stall_timeout;
        if now < since + stall_timeout * (1 << timer.stall_count.min(MAX_STALL_DOUBLINGS)) {
            return false;
        }
        let find_peer = |link: Option<Link>| self.find_linked_peer(link?);
        let crosses_regions = find_peer(self.choose_replacement(origin, current))
            .is_some_and(|peer| !peer.is_same_region);
        // Within a region, silence means a pause or a crash, and not congestion.
        let has_silent_relay = (find_peer(current).filter(|peer| peer.is_same_region))
            .and_then(|peer| peer.connection.as_ref())
            .is_some_and(|connection| now >= connection.last_received_at + stall_timeout);
        // A replacement that has supplied all that it held may now be waiting for this replica.
        let is_exhausted_replacement = self.iter_holders(origin).all(|peer| peer.link() != current)
            && self.choose_source(origin, current, now) != current;
        !crosses_regions
            || has_silent_relay
            || is_exhausted_replacement
            || now >= since + CROSS_REGION_TIMEOUT
    }
}
