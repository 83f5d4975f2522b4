//! Chooses the thread of each connection of a link.
//!
//! On the requests' event loop, messages share that loop's wake-ups, and an acknowledgement reaches
//! its request without a hand-off. That saves 5% of a replica's CPU time (journal/commit-path-cost.md).
//! But a queue of requests must not delay heartbeats, and a backlog must not delay requests. So a
//! connection returns to the peer threads while the loop is busy or the connection has a backlog.
//! The peer threads take it back themselves, because a burst of requests can block the loop at once.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::{JoinError, JoinSet};

use crate::runtime::event_loops::EventLoops;

/// A connection that receives or queues this many bytes at once has a backlog or a large write.
pub(super) const BACKLOG_BYTES: usize = 384 << 10;
/// It then stays on the peer threads for this long, which exceeds the gaps in a catch-up.
const BACKLOG_DURATION: Duration = Duration::from_secs(2);

/// Invariant: a connection's task is polled on the event loop only while that has spare capacity,
/// and `BACKLOG_DURATION` has passed since the last `record_backlog`.
pub(super) struct Placement {
    loops: &'static EventLoops,
    backlog_until: Mutex<Instant>,
}

impl Placement {
    /// A new link may start with a catch-up, so it counts as having a backlog.
    pub fn new(loops: &'static EventLoops) -> Arc<Self> {
        Arc::new(Self { loops, backlog_until: Mutex::new(Instant::now() + BACKLOG_DURATION) })
    }

    pub fn record_backlog(&self) {
        *self.backlog_until.lock() = Instant::now() + BACKLOG_DURATION;
    }

    /// Runs `task`, and moves it between its polls. Call it on the peer runtime. Dropping the result
    /// cancels `task`. `count_queued_bytes` returns what `task` has yet to send.
    pub async fn run_task<T: Send + 'static>(
        self: Arc<Self>,
        task: impl Future<Output = T> + Send + 'static,
        count_queued_bytes: impl Fn() -> usize + Clone + Send + 'static,
    ) -> Result<T, JoinError> {
        let (mut task, peer_runtime) = (Box::pin(task), Handle::current());
        loop {
            let (placement, count_queued_bytes) = (self.clone(), count_queued_bytes.clone());
            let is_on_loop = self.may_use_event_loop(count_queued_bytes());
            let slot = Arc::new(Mutex::new(Some(task)));
            let polled_slot = slot.clone();
            let poll_until_move = poll_fn(move |context| {
                let must_move = placement.may_use_event_loop(count_queued_bytes()) != is_on_loop;
                let mut slot = polled_slot.lock();
                let Some(task) = slot.as_mut().filter(|_| !must_move) else {
                    return Poll::Ready(None);
                };
                let output = ready!(task.as_mut().poll(context));
                *slot = None;
                Poll::Ready(Some(output))
            });
            let mut running = JoinSet::new();
            running.spawn_on(
                poll_until_move,
                if is_on_loop { self.loops.first_runtime() } else { &peer_runtime },
            );
            tokio::select! {
                Some(result) = running.join_next() => if let Some(output) = result? {
                    return Ok(output);
                },
                // A loop with a long queue would poll the task too late to release it.
                () = self.loops.wait_until_busy(), if is_on_loop => {}
            }
            let Some(unfinished) = slot.lock().take() else {
                let output = running.join_next().await.expect("the set has one task")?;
                return Ok(output.expect("only a finished task leaves its slot empty"));
            };
            task = unfinished;
        }
    }

    fn may_use_event_loop(&self, queued_bytes: usize) -> bool {
        if queued_bytes >= BACKLOG_BYTES {
            self.record_backlog();
        }
        let now = Instant::now();
        now >= *self.backlog_until.lock() && self.loops.has_spare_capacity(now)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;
    use tokio::runtime::Runtime;

    use super::*;
    use crate::runtime::event_loops::MovableStream;

    /// A connection whose task answers each byte with whether it runs on the event loop.
    struct EchoConnection {
        client: std::net::TcpStream,
        placement: Arc<Placement>,
        queued_bytes: Arc<AtomicUsize>,
        task: tokio::task::JoinHandle<Result<(), JoinError>>,
        _peer_runtime: Runtime,
    }

    impl EchoConnection {
        fn open() -> Self {
            let (peer_runtime, loops) =
                (Runtime::new().unwrap(), EventLoops::start(1, Duration::ZERO).unwrap());
            peer_runtime.spawn(loops.monitor_first_loop());
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let socket = peer_runtime.block_on(TcpStream::connect(listener.local_addr().unwrap()));
            let mut stream = MovableStream::new_pinned(socket.unwrap());
            let echo = async move {
                while stream.read_u8().await.is_ok() {
                    // A task moves only between polls, and a fast client would never let it wait.
                    tokio::task::yield_now().await;
                    let is_on_loop = std::thread::current().name() == Some("request");
                    stream.write_u8(is_on_loop.into()).await.unwrap();
                }
            };
            let (placement, queued_bytes) = (Placement::new(loops), Arc::<AtomicUsize>::default());
            let counter = queued_bytes.clone();
            let task = peer_runtime
                .spawn(placement.clone().run_task(echo, move || counter.load(Ordering::Relaxed)));
            let client = listener.accept().unwrap().0;
            client.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            Self { client, placement, queued_bytes, task, _peer_runtime: peer_runtime }
        }

        fn is_on_event_loop(&mut self) -> bool {
            let mut reply = [0];
            self.client.write_all(&[0]).unwrap();
            self.client.read_exact(&mut reply).unwrap();
            reply == [1]
        }

        fn wait_for_event_loop(&mut self) {
            let deadline = Instant::now() + Duration::from_secs(60);
            while !self.is_on_event_loop() {
                assert!(Instant::now() < deadline, "the task stayed on the peer runtime");
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }

    #[test]
    fn a_connection_leaves_the_event_loop_for_a_backlog_and_then_returns() {
        let mut connection = EchoConnection::open();
        connection.wait_for_event_loop();
        connection.queued_bytes.store(BACKLOG_BYTES, Ordering::Relaxed);
        assert!(!connection.is_on_event_loop());
        connection.queued_bytes.store(0, Ordering::Relaxed);
        connection.wait_for_event_loop();
        connection.task.abort();
        assert_eq!(
            connection.client.read(&mut [0]).unwrap(),
            0,
            "the cancelled task keeps its socket"
        );
    }

    #[test]
    fn a_connection_leaves_a_loop_that_is_suddenly_blocked() {
        let mut connection = EchoConnection::open();
        connection.wait_for_event_loop();
        let (sender, blocked) = std::sync::mpsc::channel();
        connection.placement.loops.spawn_task(async move {
            sender.send(()).unwrap();
            loop {
                std::thread::park();
            }
        });
        blocked.recv().unwrap();
        assert!(!connection.is_on_event_loop());
    }

    #[test]
    fn a_connection_that_has_left_a_saturated_loop_no_longer_depends_on_it() {
        static IS_BLOCKED: AtomicBool = AtomicBool::new(false);
        let mut connection = EchoConnection::open();
        connection.wait_for_event_loop();
        let (loops, (sender, blocked)) = (connection.placement.loops, std::sync::mpsc::channel());
        loops.spawn_task(async move {
            while !IS_BLOCKED.load(Ordering::Relaxed) {
                std::thread::sleep(Duration::from_millis(20));
                tokio::task::yield_now().await;
            }
            sender.send(()).unwrap();
            loop {
                std::thread::park();
            }
        });
        while connection.is_on_event_loop() {}
        connection.placement.record_backlog();
        assert!(!connection.is_on_event_loop());
        IS_BLOCKED.store(true, Ordering::Relaxed);
        blocked.recv().unwrap();
        let end = Instant::now() + BACKLOG_DURATION + Duration::from_millis(200);
        while Instant::now() < end {
            assert!(!connection.is_on_event_loop());
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
