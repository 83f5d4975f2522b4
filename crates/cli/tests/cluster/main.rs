//! Scenarios on clusters of real `recallstore serve` processes, through plain HTTP.

mod cluster_audit;
mod erasure;
mod errors;
mod faults;
mod maintenance;
mod monitoring;
mod reads;
mod support;
mod transport;
mod writes;
