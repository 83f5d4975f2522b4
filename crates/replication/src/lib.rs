//! The anti-entropy protocol. It does no I/O: messages, commits and the time go in, and
//! [`Action`]s come out. [`Replicator`] states the calling order.

mod backpressure;
mod catch_up;
mod clock;
mod clock_confirmation;
mod config;
mod lost_writes;
mod membership;
mod message;
mod peer;
mod pruning;
mod receiver;
mod recent;
mod refill;
mod removal;
mod replicator;
mod reversion;
mod sender;
mod source;
mod staleness;
mod stall;
mod version_clock;
mod view;

pub use backpressure::HIGH_INDEX_BACKLOG;
pub use clock::{ClockReport, PeerClocks};
pub use config::{Durability, ProtocolSettings};
pub use lost_writes::{LossCheck, LostWrite};
pub use membership::{AdmissionError, Greeting, GreetingExtension};
pub use message::{
    Call, Channel, Heartbeat, Link, MAX_MESSAGE_BYTES, Message, MessageError, RepairRefusal,
    RepairRequest, Stream,
};
pub use recallstore_model::Member;
pub use recent::FrameSpan;
pub use removal::{DrainTarget, RemovalError};
pub use replicator::{Action, Replicator};
pub use reversion::Reversion;
pub use sender::{LogRead, TARGET_MESSAGE_BYTES};
pub use version_clock::{ClockReading, ClockSynchronizer, TimeSource, VersionClock, VersionReport};
pub use view::{ClusterView, PeerStatus, ReplicaState};
