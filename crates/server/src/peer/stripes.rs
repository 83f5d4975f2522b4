//! Stripes the large messages of a busy bulk channel over further connections.
//!
//! One TCP connection carries at most its send buffer in each round trip, which by default is
//! 50 MB/s across 80 ms (journal/striped-catch-up.md). A *stripe* is a one-way connection that the
//! sender opens while that limits it. For each message on a stripe, the bulk connection carries a
//! reference to that stripe, so it alone still defines the order of all messages.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use recallstore_replica::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::{Mutex, Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::framing::{MessageWriter, read_message};

pub(super) const STRIPE_COUNT: usize = 8;
/// No encoded `Message` starts with this byte. The index of a stripe follows it.
const REFERENCE_TAG: u8 = 0xff;
const MEASUREMENT_DURATION: Duration = Duration::from_millis(250);
/// A send buffer of 4 MiB allows this rate up to a round trip of about 400 ms. A slower connection
/// is limited by its link, on which stripes would only delay the heartbeats.
const MIN_BYTES_PER_SECOND: f64 = 8e6;
/// Stripes are closed after this long below `MIN_BYTES_PER_SECOND`.
const IDLE_DURATION: Duration = Duration::from_secs(2);

type MessageParts = (Vec<u8>, Bytes);
/// The index of a stripe that has written its previous message, and the way to give it the next.
type FreeStripe = (u8, oneshot::Sender<MessageParts>);

/// The sending ends of one link's stripes.
#[derive(Default)]
pub(super) struct StripeSender {
    /// Present while the stripes are open.
    free_stripes: Mutex<Option<mpsc::UnboundedReceiver<FreeStripe>>>,
    /// The payload of all large messages so far.
    byte_count: AtomicUsize,
    message_signal: Notify,
}

impl StripeSender {
    /// Returns what the bulk connection must carry for `message`: a reference, or the message itself
    /// if no stripe is open. The caller must flush it before the next call, which can wait for it.
    pub async fn route_message(&self, message: MessageParts) -> MessageParts {
        self.byte_count.fetch_add(message.1.len(), Ordering::Relaxed);
        self.message_signal.notify_one();
        let mut free_stripes = self.free_stripes.lock().await;
        let Some(free_stripes) = free_stripes.as_mut() else { return message };
        let Some((index, stripe)) = free_stripes.recv().await else { return message };
        let reference = (vec![REFERENCE_TAG, index], Bytes::new());
        stripe.send(message).map_or_else(|message| message, |()| reference)
    }

    /// Returns once large messages flow quickly, and still `has_queue`.
    pub async fn wait_for_demand(&self, has_queue: impl Fn() -> bool) {
        loop {
            self.message_signal.notified().await;
            // Empty socket buffers take a first burst quickly, however slow the link is.
            if self.is_fast_during(MEASUREMENT_DURATION).await
                && self.is_fast_during(MEASUREMENT_DURATION).await
                && has_queue()
            {
                return;
            }
        }
    }

    /// Returns once few large messages have been sent for `IDLE_DURATION`.
    pub async fn wait_until_idle(&self) {
        while self.is_fast_during(IDLE_DURATION).await {}
    }

    /// Sends large messages over `streams` until `end` completes. After an error the link must
    /// close, because a referenced message may be lost.
    pub async fn run_stripes<S>(&self, streams: Vec<S>, end: impl Future) -> io::Result<()>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let (sender, receiver) = mpsc::unbounded_channel();
        let start_stripe = move |(index, stream)| write_stripe(index, stream, sender.clone());
        let mut tasks = JoinSet::from_iter((0..).zip(streams).map(start_stripe));
        *self.free_stripes.lock().await = Some(receiver);
        let close_stripes = async {
            end.await;
            *self.free_stripes.lock().await = None;
            Ok(())
        };
        let join_stripes = async {
            while let Some(result) = tasks.join_next().await {
                result??;
            }
            Ok(())
        };
        tokio::try_join!(close_stripes, join_stripes).map(drop)
    }

    async fn is_fast_during(&self, duration: Duration) -> bool {
        let initial_count = self.byte_count.load(Ordering::Relaxed);
        sleep(duration).await;
        let byte_count = self.byte_count.load(Ordering::Relaxed) - initial_count;
        byte_count as f64 >= MIN_BYTES_PER_SECOND * duration.as_secs_f64()
    }
}

/// Writes messages until `free_stripes` is closed, and then an empty one, which ends the stripe.
async fn write_stripe(
    index: u8,
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    free_stripes: mpsc::UnboundedSender<FreeStripe>,
) -> io::Result<()> {
    let mut writer = MessageWriter::new(&mut stream);
    loop {
        let (sender, receiver) = oneshot::channel();
        _ = free_stripes.send((index, sender));
        let (head, payload) = receiver.await.unwrap_or_default();
        writer.append_message(&head, &payload).await?;
        writer.flush().await?;
        if head.is_empty() {
            // The peer closes the connection once it has read everything.
            _ = stream.read_u8().await;
            return Ok(());
        }
    }
}

/// The receiving ends of one link's stripes. Each holds at most two messages that are not due yet.
pub(super) struct StripeReceiver {
    /// A connection locks its sender, so its messages precede those of a later one with its index.
    senders: [Mutex<mpsc::Sender<Bytes>>; STRIPE_COUNT],
    receivers: [Mutex<mpsc::Receiver<Bytes>>; STRIPE_COUNT],
    idle_timeout: Duration,
}

impl StripeReceiver {
    /// A stripe fails if it delivers no byte for `idle_timeout`.
    pub fn new(idle_timeout: Duration) -> Arc<Self> {
        let mut channels = [(); STRIPE_COUNT].map(|()| mpsc::channel(1));
        let senders = channels.each_mut().map(|(sender, _)| Mutex::new(sender.clone()));
        let receivers = channels.map(|(_, receiver)| Mutex::new(receiver));
        Arc::new(Self { senders, receivers, idle_timeout })
    }

    /// Returns `bytes` from the bulk connection, or the message of the stripe that they refer to.
    pub async fn resolve_message(&self, bytes: Bytes) -> io::Result<Bytes> {
        let [REFERENCE_TAG, index] = bytes[..] else { return Ok(bytes) };
        let mut receiver = select_stripe(&self.receivers, index)?.lock().await;
        loop {
            if let Ok(message) = timeout(self.idle_timeout, receiver.recv()).await {
                return Ok(message.expect("self has a sender"));
            }
            // `read_stripe` holds this lock and has its own timeout, but starts only at a first byte.
            if select_stripe(&self.senders, index)?.try_lock().is_ok() {
                let message = format!("stripe {index} has not started in {:?}", self.idle_timeout);
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
        }
    }

    /// Reads the stripe with `index` from `stream` until its sender ends it.
    pub async fn read_stripe(
        &self,
        index: u8,
        mut stream: impl AsyncRead + Unpin,
        report_progress: impl Fn(),
    ) -> io::Result<()> {
        let sender = select_stripe(&self.senders, index)?.lock().await;
        loop {
            let read =
                read_message(&mut stream, MAX_MESSAGE_BYTES, self.idle_timeout, &report_progress);
            let bytes = read.await?;
            if bytes.is_empty() {
                return Ok(());
            }
            sender.send(bytes).await.expect("self has the receiver");
        }
    }
}

fn select_stripe<T>(stripes: &[T; STRIPE_COUNT], index: u8) -> io::Result<&T> {
    stripes.get(usize::from(index)).ok_or_else(|| {
        let message = format!("the stripe index is {index}, but must be below {STRIPE_COUNT}");
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}

#[cfg(test)]
mod tests {
    use futures_util::future::{pending, try_join_all};
    use tokio::io::duplex;

    use super::*;

    fn build_payload(number: u8) -> Bytes {
        vec![number; 1 + 37 * usize::from(number % 9)].into()
    }

    /// Sends and receives 80 messages at once, and returns how many took a stripe.
    async fn exchange_messages(sender: &StripeSender, receiver: &StripeReceiver) -> usize {
        let (bulk_sender, mut bulk) = mpsc::unbounded_channel::<Bytes>();
        let mut reference_count = 0;
        let send_messages = async {
            for number in 0..80 {
                let (head, payload) = sender.route_message((vec![0], build_payload(number))).await;
                reference_count += usize::from(payload.is_empty());
                bulk_sender.send([&head[..], &payload].concat().into()).unwrap();
            }
        };
        let receive_messages = async {
            for number in 0..80 {
                let bytes = receiver.resolve_message(bulk.recv().await.unwrap()).await.unwrap();
                assert_eq!(bytes[1..], build_payload(number));
            }
        };
        tokio::join!(send_messages, receive_messages);
        reference_count
    }

    #[tokio::test]
    async fn messages_keep_their_order_while_unequal_stripes_open_and_close() {
        let (sender, receiver) = (StripeSender::default(), StripeReceiver::new(Duration::MAX));
        for _ in 0..2 {
            let (near, far): (Vec<_>, Vec<_>) = (0..STRIPE_COUNT).map(|n| duplex(8 << n)).unzip();
            let reads = (0..).zip(far).map(|(index, far)| receiver.read_stripe(index, far, || {}));
            let exchange = async { assert_eq!(exchange_messages(&sender, &receiver).await, 80) };
            tokio::try_join!(sender.run_stripes(near, exchange), try_join_all(reads)).unwrap();
            assert_eq!(exchange_messages(&sender, &receiver).await, 0);
        }
    }

    #[tokio::test]
    async fn a_broken_stripe_fails_both_ends() {
        let (sender, receiver) = (StripeSender::default(), StripeReceiver::new(Duration::MAX));
        let send_message = async {
            sender.route_message((vec![0], Bytes::new())).await;
            pending::<()>().await
        };
        let (near, _) = duplex(64);
        assert!(sender.run_stripes(vec![near], send_message).await.is_err());
        assert!(receiver.read_stripe(0, &[9, 0, 0, 0, 1][..], || {}).await.is_err());
        assert!(receiver.resolve_message(vec![REFERENCE_TAG, 8].into()).await.is_err());
    }

    #[tokio::test]
    async fn a_reference_to_a_stripe_that_never_starts_times_out() {
        let receiver = StripeReceiver::new(Duration::from_millis(10));
        let resolve = receiver.resolve_message(vec![REFERENCE_TAG, 3].into());
        let result = timeout(Duration::from_secs(30), resolve).await.expect("it has no timeout");
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn a_reference_waits_while_its_stripe_is_being_read() {
        let receiver = StripeReceiver::new(Duration::from_millis(1));
        let send_slowly = async {
            let sender = receiver.senders[3].lock().await;
            sleep(Duration::from_millis(50)).await;
            sender.send(build_payload(1)).await.unwrap();
        };
        let resolve = receiver.resolve_message(vec![REFERENCE_TAG, 3].into());
        assert_eq!(tokio::join!(send_slowly, resolve).1.unwrap(), build_payload(1));
    }

    #[tokio::test]
    async fn one_burst_is_no_demand_for_stripes() {
        let sender = StripeSender::default();
        let route_burst = async {
            for _ in 0..4 {
                sender.route_message((vec![0], vec![0; 1 << 20].into())).await;
                tokio::task::yield_now().await;
            }
        };
        let demand = timeout(4 * MEASUREMENT_DURATION, sender.wait_for_demand(|| true));
        assert!(tokio::join!(demand, route_burst).0.is_err());
    }

    #[tokio::test]
    async fn only_a_high_rate_counts_as_fast() {
        for (byte_count, expected) in [(100_000, true), (70_000, false)] {
            let sender = StripeSender::default();
            let (is_fast, _) = tokio::join!(
                sender.is_fast_during(Duration::from_millis(10)),
                sender.route_message((vec![0], vec![0; byte_count].into())),
            );
            assert_eq!(is_fast, expected, "{byte_count} bytes in 10 ms");
        }
    }
}
