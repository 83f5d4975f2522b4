//! Scenarios on clusters of real `recallstore serve` processes, through plain HTTP.

mod erasure;
mod errors;
mod faults;
mod maintenance;
mod reads;
mod support;
mod transport;
mod writes;
