//! This replica's side of a mutual exclusion between members, for each memory.
//!
//! It is the algorithm of Ricart and Agrawala. A member stores only its own requests, so a crash
//! leaves no lock behind. Requests of one member do not exclude each other, because its commit
//! thread orders them.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::Notify;

type MemoryKey = [u64; 3];

/// The priority of another member's request. The lower `number` goes first.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    pub number: u64,
    /// Whether it precedes this replica's request with the same `number`.
    pub wins_tie: bool,
}

/// Invariant: a new request has a greater ticket number than every request that was granted here.
#[derive(Default)]
pub(super) struct MemoryLocks {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    max_ticket_number: u64,
    /// Whether the request with this ticket number holds the lock on this memory, or waits for it.
    requests: BTreeMap<(MemoryKey, u64), bool>,
}

impl MemoryLocks {
    pub fn request_lock(&self, keys: impl Iterator<Item = MemoryKey>) -> LockRequest<'_> {
        let keys = Vec::from_iter(keys);
        let mut state = self.state.lock();
        state.max_ticket_number += 1;
        let ticket_number = state.max_ticket_number;
        state.requests.extend(keys.iter().map(|key| ((*key, ticket_number), false)));
        LockRequest { locks: self, keys, ticket_number }
    }

    /// Waits until no request of this replica for one of `keys` holds its lock or precedes `ticket`.
    pub async fn grant_lock(&self, ticket: Ticket, keys: &[MemoryKey]) {
        loop {
            let changed = self.changed.notified();
            if self.try_grant_lock(ticket, keys) {
                return;
            }
            changed.await;
        }
    }

    fn try_grant_lock(&self, ticket: Ticket, keys: &[MemoryKey]) -> bool {
        let mut state = self.state.lock();
        state.max_ticket_number = state.max_ticket_number.max(ticket.number);
        let mut own =
            keys.iter().flat_map(|key| state.requests.range((*key, 0)..=(*key, u64::MAX)));
        // A restarted member can have a lower number than a request that it has never seen.
        own.all(|(&(_, number), is_held)| {
            !is_held && (ticket.number < number || ticket.number == number && ticket.wins_tie)
        })
    }
}

/// Dropping it releases the lock, or withdraws the request.
pub(super) struct LockRequest<'a> {
    locks: &'a MemoryLocks,
    keys: Vec<MemoryKey>,
    ticket_number: u64,
}

impl LockRequest<'_> {
    pub fn ticket_number(&self) -> u64 {
        self.ticket_number
    }

    pub fn set_held(&self, is_held: bool) {
        let items = self.keys.iter().map(|key| ((*key, self.ticket_number), is_held));
        self.locks.state.lock().requests.extend(items);
        if !is_held {
            self.locks.changed.notify_waiters();
        }
    }
}

impl Drop for LockRequest<'_> {
    fn drop(&mut self) {
        let mut state = self.locks.state.lock();
        for key in &self.keys {
            state.requests.remove(&(*key, self.ticket_number));
        }
        drop(state);
        self.locks.changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: MemoryKey = [1, 2, 3];

    fn is_granted(locks: &MemoryLocks, number: u64, wins_tie: bool) -> bool {
        locks.try_grant_lock(Ticket { number, wins_tie }, &[[0; 3], KEY])
    }

    #[test]
    fn a_waiting_request_yields_only_to_an_earlier_ticket() {
        let locks = MemoryLocks::default();
        assert!(is_granted(&locks, 7, false));
        let request = locks.request_lock([KEY].into_iter());
        assert_eq!(request.ticket_number(), 8);
        let tickets = [(7, false), (8, true), (8, false), (9, true)];
        let results = tickets.map(|(number, wins_tie)| is_granted(&locks, number, wins_tie));
        assert_eq!(results, [true, true, false, false]);
        assert!(locks.try_grant_lock(Ticket { number: 9, wins_tie: true }, &[[4; 3]]));
    }

    #[test]
    fn a_held_lock_excludes_a_restarted_member_until_it_is_dropped() {
        let locks = MemoryLocks::default();
        assert!(is_granted(&locks, 7, false));
        let request = locks.request_lock([KEY].into_iter());
        request.set_held(true);
        assert!(!is_granted(&locks, 1, true));
        drop(request);
        assert!(is_granted(&locks, 1, true));
    }
}
