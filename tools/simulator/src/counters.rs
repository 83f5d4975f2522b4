//! Counts `tracing` events by message, which proves that faults and rare paths ran.
//!
//! The product and the simulator both emit events. Those at the trace level are only printed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{Debug, Write};
use std::sync::Once;
use std::time::Duration;

use recallstore_model::ReplicaName;
use tracing::field::Field;
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber, span};

pub type Counters = BTreeMap<String, u64>;

thread_local! {
    static COUNTERS: RefCell<Counters> = RefCell::default();
    static IS_VERBOSE: Cell<bool> = const { Cell::new(false) };
    static CONTEXT: Cell<(Duration, Option<ReplicaName>)> = Cell::default();
}

/// Makes this thread print every event.
pub fn set_verbose() {
    IS_VERBOSE.set(true);
}

/// How often this thread's current simulation emitted `message`.
pub fn get_count(message: &str) -> u64 {
    COUNTERS.with_borrow(|counters| counters.get(message).copied().unwrap_or(0))
}

pub(crate) fn set_context(now: Duration, replica: Option<ReplicaName>) {
    CONTEXT.set((now, replica));
}

pub(crate) fn start_counting() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        tracing::subscriber::set_global_default(EventCounter).expect("no other subscriber is set");
    });
    take_counters();
}

pub(crate) fn take_counters() -> Counters {
    COUNTERS.take()
}

struct EventCounter;

impl Subscriber for EventCounter {
    fn register_callsite(&self, _: &Metadata<'_>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        // The disk errors that end a crashed process's threads are not rare paths.
        !crate::task::is_discarding() && (*metadata.level() != Level::TRACE || IS_VERBOSE.get())
    }

    fn event(&self, event: &Event<'_>) {
        let (mut message, mut fields) = (String::new(), String::new());
        event.record(&mut |field: &Field, value: &dyn Debug| {
            if field.name() == "message" {
                message = format!("{value:?}");
            } else if IS_VERBOSE.get() {
                write!(fields, " {field}={value:?}").expect("a string accepts every write");
            }
        });
        if IS_VERBOSE.get() {
            let (now, replica) = CONTEXT.get();
            let replica = replica.as_ref().map_or("", ReplicaName::as_str);
            println!("{:10.6} {replica:3} {message}{fields}", now.as_secs_f64());
        }
        if *event.metadata().level() != Level::TRACE {
            COUNTERS.with_borrow_mut(|counters| *counters.entry(message).or_default() += 1);
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
