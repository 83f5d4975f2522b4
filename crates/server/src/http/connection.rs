//! Accepts client connections, and runs HTTP/1.1 or HTTP/2 on each.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Api;
use crate::Tuning;
use crate::event_loops::{EventLoops, MovableStream};
use crate::listener::Listener;

const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_STREAMS: u32 = 1024;
/// Exceeds the idle timeouts of common clients and load balancers, so that they close first. A
/// write that races with a close by the server has an unknown outcome.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a connection's activity is sampled within the timeout. Requests touch no timer.
const SAMPLES_PER_TIMEOUT: u32 = 4;

pub(super) fn get_timeout(tuning: &Tuning) -> Duration {
    let seconds = tuning.connection_timeout_seconds;
    seconds.map_or(DEFAULT_TIMEOUT, |seconds| Duration::from_secs(seconds.get().into()))
}

/// After a value is sent on `shutdown`, each connection answers its requests in progress and
/// then drops its receiver.
pub(crate) async fn serve_clients(
    api: &'static Api,
    loops: &'static EventLoops,
    listener: Listener,
    uses_tls: bool,
    shutdown: &watch::Sender<()>,
) {
    loop {
        let (stream, _, permit) = listener.accept_connection().await;
        let acceptor = uses_tls.then(|| api.tls.borrow().client_acceptor.clone());
        let shutdown = shutdown.subscribe();
        loops.spawn_task(async move {
            let (stream, _permit) = (MovableStream::new(stream), permit);
            let Some(acceptor) = acceptor else {
                return serve_connection(api, loops, stream, shutdown).await;
            };
            if let Ok(Ok(stream)) = timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await {
                serve_connection(api, loops, stream, shutdown).await;
            }
        });
    }
}

async fn serve_connection(
    api: &'static Api,
    loops: &'static EventLoops,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    mut shutdown: watch::Receiver<()>,
) {
    let activity = Activity::default();
    let service = service_fn(|request| {
        let guard = activity.start_request();
        async move {
            let _guard = guard;
            Ok::<_, Infallible>(api.handle_request(request).await)
        }
    });
    let mut builder = Builder::new(loops);
    builder.http2().max_concurrent_streams(MAX_CONCURRENT_STREAMS);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let interval = api.connection_timeout / SAMPLES_PER_TIMEOUT;
    let wait_until_idle = || activity.wait_until_idle(interval);
    // A connection error concerns only its client, so it is not logged.
    tokio::select! {
        biased;
        _ = connection.as_mut() => return,
        _ = shutdown.changed() => {}
        () = wait_until_idle() => {}
    }
    connection.as_mut().graceful_shutdown();
    // A client that does not finish its headers or read its response would prevent the shutdown.
    tokio::select! {
        biased;
        _ = connection => {}
        () = wait_until_idle() => {}
    }
}

/// Counts requests and not bytes, so a trickle of bytes does not keep a connection open.
#[derive(Default)]
struct Activity {
    was_used: AtomicBool,
    /// Whether a request ended since the last sample. Each one in progress holds a reference.
    has_finished_request: Arc<AtomicBool>,
}

impl Activity {
    fn start_request(&self) -> RequestGuard {
        self.was_used.store(true, Ordering::Relaxed);
        RequestGuard(self.has_finished_request.clone())
    }

    /// A connection that never had a request is idle after a single `interval`.
    async fn wait_until_idle(&self, interval: Duration) {
        let mut idle_sample_count = 0;
        while idle_sample_count < SAMPLES_PER_TIMEOUT {
            sleep(interval).await;
            if !self.was_used.load(Ordering::Relaxed) {
                return;
            }
            let has_open_request = Arc::strong_count(&self.has_finished_request) > 1;
            let is_active = self.has_finished_request.swap(false, Ordering::Relaxed);
            idle_sample_count =
                if has_open_request || is_active { 0 } else { idle_sample_count + 1 };
        }
    }
}

struct RequestGuard(Arc<AtomicBool>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
