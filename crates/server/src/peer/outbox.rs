//! The outgoing messages of one connection.
//!
//! The thread that queues a small message also writes it, without blocking, which saves a wake-up
//! of the peer thread (journal/fixed-cost.md). The connection's task writes large messages, and
//! whatever the socket did not accept.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use recallstore_replica::Message;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::framing::MessageWriter;
use super::stripes::StripeSender;

/// A message of this size costs about 0.1 ms of CPU, several times a thread hand-off.
pub(super) const LARGE_MESSAGE_BYTES: usize = 128 << 10;

/// Several reads of the log. The socket's buffer, not this queue, covers the round trip.
const CONGESTED_BYTES: usize = 4 << 20;

/// The head and the payload of each message. The protocol's flow control bounds it.
#[derive(Default)]
struct MessageQueue {
    messages: VecDeque<(Vec<u8>, Bytes)>,
    payload_bytes: usize,
}

pub(super) struct Outbox<W> {
    pub stripes: StripeSender,
    queue: Mutex<MessageQueue>,
    /// Called when `is_congested` becomes false, while `queue` is locked.
    signal_room: Box<dyn Fn() + Send + Sync>,
    /// Only its holder takes messages from `queue`, which preserves their order. The task holds it
    /// while it waits for the socket, so no other thread replaces the task's waker.
    writer: tokio::sync::Mutex<MessageWriter<W>>,
    task_signal: Notify,
}

impl<W: AsyncWrite + Unpin> Outbox<W> {
    pub fn new(stream: W, signal_room: impl Fn() + Send + Sync + 'static) -> Self {
        let writer = MessageWriter::new(stream).into();
        Self {
            stripes: StripeSender::default(),
            queue: Mutex::default(),
            signal_room: Box::new(signal_room),
            writer,
            task_signal: Notify::new(),
        }
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.queue.lock().payload_bytes
    }

    pub fn is_congested(&self) -> bool {
        self.count_queued_bytes() >= CONGESTED_BYTES
    }

    /// Returns whether the queue was empty. The caller must then call `flush_queue` or `wake_task`.
    pub fn queue_message(&self, message: &Message) -> bool {
        let (parts, mut queue) = (message.encode(), self.queue.lock());
        queue.payload_bytes += parts.1.len();
        queue.messages.push_back(parts);
        queue.messages.len() == 1
    }

    /// Writes the queued messages on the calling thread, or leaves them to the task. It never blocks.
    pub fn flush_queue(&self) {
        let is_flushed = self.writer.try_lock().is_ok_and(|mut writer| {
            self.buffer_small_messages(&mut writer)
                && matches!(writer.flush().now_or_never(), Some(Ok(())))
        });
        if !is_flushed {
            self.wake_task();
        }
    }

    pub fn wake_task(&self) {
        self.task_signal.notify_one();
    }

    /// Writes what `flush_queue` left, and an empty message after `keepalive_interval` without any.
    /// It returns only the error of a write.
    pub async fn run_task(&self, keepalive_interval: Duration) -> io::Result<()> {
        loop {
            let has_timed_out =
                timeout(keepalive_interval, self.task_signal.notified()).await.is_err();
            let mut writer = self.writer.lock().await;
            if has_timed_out && !writer.take_has_content() {
                writer.append_message(&[], &[]).await?;
            }
            while let Some((head, payload)) = self.pop_message() {
                if payload.len() < LARGE_MESSAGE_BYTES {
                    writer.append_message(&head, &payload).await?;
                    continue;
                }
                let (head, payload) = self.stripes.route_message((head, payload)).await;
                writer.append_message(&head, &payload).await?;
                writer.flush().await?;
                // Other connections wait for the encryption of one message at most.
                tokio::task::yield_now().await;
            }
            writer.flush().await?;
        }
    }

    /// Moves messages to the buffer of `writer` while they fit, and returns whether all did.
    fn buffer_small_messages(&self, writer: &mut MessageWriter<W>) -> bool {
        let mut queue = self.queue.lock();
        while self
            .pop_message_if(&mut queue, |(head, payload)| writer.try_buffer_message(head, payload))
            .is_some()
        {}
        queue.messages.is_empty()
    }

    fn pop_message(&self) -> Option<(Vec<u8>, Bytes)> {
        self.pop_message_if(&mut self.queue.lock(), |_| true)
    }

    fn pop_message_if(
        &self,
        queue: &mut MessageQueue,
        predicate: impl FnOnce(&mut (Vec<u8>, Bytes)) -> bool,
    ) -> Option<(Vec<u8>, Bytes)> {
        let (head, payload) = queue.messages.pop_front_if(predicate)?;
        let was_congested = queue.payload_bytes >= CONGESTED_BYTES;
        queue.payload_bytes -= payload.len();
        if was_congested && queue.payload_bytes < CONGESTED_BYTES {
            (self.signal_room)();
        }
        Some((head, payload))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use recallstore_replica::Call;
    use tokio::io::{DuplexStream, duplex};

    use super::*;
    use crate::peer::framing::read_message;

    fn build_call(id: u64, byte_count: usize) -> Message {
        Message::Call(Call { id, is_response: false, payload: vec![id as u8; byte_count].into() })
    }

    async fn read_bytes(reader: &mut DuplexStream) -> Bytes {
        read_message(reader, usize::MAX, Duration::from_secs(60), || {}).await.unwrap()
    }

    #[tokio::test]
    async fn a_small_message_is_written_without_the_task() {
        let (stream, mut reader) = duplex(1024);
        let outbox = Outbox::new(stream, || {});
        assert!(outbox.queue_message(&build_call(1, 100)));
        outbox.flush_queue();
        assert_eq!(Message::decode(read_bytes(&mut reader).await).unwrap(), build_call(1, 100));
    }

    #[tokio::test]
    async fn messages_of_all_sizes_keep_their_order_through_a_full_socket() {
        let (stream, mut reader) = duplex(4096);
        let outbox = Arc::new(Outbox::new(stream, || {}));
        let build_message =
            |id| build_call(id, [9, 3000, 0, 40_000, 200_000, 7, 7][id as usize % 7]);
        let task_outbox = outbox.clone();
        tokio::spawn(async move { task_outbox.run_task(Duration::from_hours(1)).await });
        std::thread::spawn(move || {
            for id in 0..300 {
                if outbox.queue_message(&build_message(id)) {
                    outbox.flush_queue();
                }
                std::thread::yield_now();
            }
        });
        for id in 0..300 {
            assert_eq!(Message::decode(read_bytes(&mut reader).await).unwrap(), build_message(id));
        }
    }

    #[tokio::test]
    async fn a_congested_queue_signals_once_when_it_has_room() {
        let (stream, mut reader) = duplex(4096);
        let (sender, signals) = std::sync::mpsc::channel();
        let outbox = Arc::new(Outbox::new(stream, move || sender.send(()).unwrap()));
        (0..8).for_each(|id| _ = outbox.queue_message(&build_call(id, CONGESTED_BYTES / 4)));
        assert!(outbox.is_congested() && signals.try_recv().is_err());
        outbox.wake_task();
        let task_outbox = outbox.clone();
        tokio::spawn(async move { task_outbox.run_task(Duration::from_hours(1)).await });
        for _ in 0..8 {
            read_bytes(&mut reader).await;
        }
        assert_eq!((outbox.count_queued_bytes(), signals.try_iter().count()), (0, 1));
    }

    #[tokio::test]
    async fn an_idle_connection_carries_empty_messages() {
        let (stream, mut reader) = duplex(1024);
        tokio::spawn(
            async move { Outbox::new(stream, || {}).run_task(Duration::from_millis(1)).await },
        );
        for _ in 0..3 {
            assert!(read_bytes(&mut reader).await.is_empty());
        }
    }
}
