//! One thread's clients, which stand for as many processes of callers.

use std::sync::OnceLock;

use recallstore_client::{AttemptKind, Client, ClientOptions, Session, SessionToken};

use super::RecallstoreTarget;
use crate::driver::{Counters, Route};

pub(super) struct ClientPool {
    target: RecallstoreTarget,
    options: ClientOptions,
    /// By caller, and with direct routing also by region. Each is created on its first use.
    clients: Vec<Vec<OnceLock<Client>>>,
}

impl ClientPool {
    pub fn new(target: &RecallstoreTarget, options: ClientOptions, caller_count: usize) -> Self {
        let clients = vec![vec![OnceLock::new(); target.direct_regions.len().max(1)]; caller_count];
        Self { target: target.clone(), options, clients }
    }

    pub fn resume_session(&self, route: &Route<SessionToken>) -> Session {
        let RecallstoreTarget { urls, region_size, replicas_per_region, .. } = &self.target;
        let url_index = route.placement % urls.len();
        let (region_index, preferred_index) = if self.target.direct_regions.is_empty() {
            (0, url_index)
        } else {
            (url_index / region_size, url_index % replicas_per_region)
        };
        let client = self.get_client(route.caller, region_index);
        client.with_preferred_replica(preferred_index).resume_session(route.session.clone())
    }

    pub fn get_client(&self, caller: usize, region_index: usize) -> &Client {
        let client = &self.clients[caller % self.clients.len()][region_index];
        client.get_or_init(|| self.create_client(region_index))
    }

    /// Sums the attempts of all clients, under names such as `Hedge remote`.
    pub fn count_attempts(&self) -> Counters {
        let mut counters = Counters::new();
        for kind in AttemptKind::ALL {
            let clients = self.clients.iter().flatten().filter_map(OnceLock::get);
            let counts = Vec::from_iter(clients.map(|client| client.get_attempt_counts(kind)));
            for (name, total) in [
                ("started", counts.iter().map(|each| each.started_count).sum()),
                ("remote", counts.iter().map(|each| each.remote_count).sum()),
                ("succeeded", counts.iter().map(|each| each.succeeded_count).sum()),
            ] {
                counters.insert(format!("{kind:?} {name}"), total);
            }
        }
        counters
    }

    /// The URLs start with those of the region at `region_index`.
    fn create_client(&self, region_index: usize) -> Client {
        let RecallstoreTarget { urls, region_size, direct_regions, api_key, .. } = &self.target;
        let mut regions = Vec::from_iter(urls.chunks(*region_size).map(<[String]>::to_vec));
        regions.rotate_left(region_index);
        let region = direct_regions.get(region_index).cloned();
        if region.is_some() {
            // Otherwise all callers would fetch the time from the same two replicas.
            regions.iter_mut().for_each(|urls| fastrand::shuffle(urls));
        }
        Client::from_regions(regions, api_key, ClientOptions { region, ..self.options.clone() })
            .expect("the driver has created a client with the same URLs and key")
    }
}
