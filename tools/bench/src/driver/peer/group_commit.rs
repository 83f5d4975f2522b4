//! Merges concurrent writes, so that they share the fsyncs and the messages to the replicas.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::{Batch, PeerStore, to_operation_error};
use crate::driver::OperationError;

const MAX_WRITES_PER_COMMIT: usize = 1000;

type Request = (Batch, oneshot::Sender<Result<(), OperationError>>);

#[derive(Clone)]
pub struct GroupCommitter(mpsc::UnboundedSender<Request>);

impl GroupCommitter {
    /// Commits start at least `interval` apart, and never overlap.
    pub fn start(runtime: &Runtime, store: Arc<impl PeerStore>, interval: Duration) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<Request>();
        runtime.spawn(async move {
            let mut requests = Vec::new();
            while receiver.recv_many(&mut requests, MAX_WRITES_PER_COMMIT).await > 0 {
                let next_start = Instant::now() + interval;
                let mut merged = Batch::default();
                for (batch, _) in &mut requests {
                    merged.removals.append(&mut batch.removals);
                    merged.insertions.append(&mut batch.insertions);
                }
                let result = store.commit_batch(merged).await.map_err(to_operation_error);
                for (_, result_sender) in requests.drain(..) {
                    result_sender.send(result.clone()).ok();
                }
                // tokio rounds even a past deadline up to the next millisecond.
                if Instant::now() < next_start {
                    sleep_until(next_start).await;
                }
            }
        });
        Self(sender)
    }

    pub async fn commit_batch(&self, batch: Batch) -> Result<(), OperationError> {
        let (result_sender, result) = oneshot::channel();
        self.0.send((batch, result_sender)).ok();
        result.await.expect("the commit task runs as long as the target exists")
    }
}
