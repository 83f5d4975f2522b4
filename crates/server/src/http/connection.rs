//! Accepts client connections, and runs HTTP/1.1 or HTTP/2 on each.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::Api;
use crate::event_loops::{EventLoops, MovableStream};
use crate::listener::Listener;

const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_STREAMS: u32 = 1024;

/// After a value is sent on `shutdown`, each connection answers its requests in progress and
/// then drops its receiver.
pub(crate) async fn serve_clients(
    api: &'static Api,
    loops: &'static EventLoops,
    listener: Listener,
    acceptor: Option<TlsAcceptor>,
    shutdown: &watch::Sender<()>,
) {
    loop {
        let (stream, _, permit) = listener.accept_connection().await;
        let (acceptor, shutdown) = (acceptor.clone(), shutdown.subscribe());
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
    let service =
        service_fn(
            move |request| async move { Ok::<_, Infallible>(api.handle_request(request).await) },
        );
    let mut builder = Builder::new(loops);
    builder.http2().max_concurrent_streams(MAX_CONCURRENT_STREAMS);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    // A connection error concerns only its client, so it is not logged.
    tokio::select! {
        biased;
        _ = connection.as_mut() => {}
        _ = shutdown.changed() => {
            connection.as_mut().graceful_shutdown();
            _ = connection.await;
        }
    }
}
