//! Lets the generators of one run agree on the start of their traffic, through the cluster itself.
//!
//! Each stores the Unix time at which it has finished loading as a memory of `bench-run-NAME`.
//! `tools/peak` reads the same memories to schedule its faults.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use recallstore_client::api::{ListRequest, MemoryBody};
use recallstore_client::{Session, WriteOptions};

use crate::driver::RecallstoreTarget;
use crate::threads::run_on_threads;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Lets the last generator's memory reach all others. `tools/peak/faults.py` has the same value.
const START_MARGIN_SECONDS: u64 = 3;

/// Waits until all `generator_count` generators have called it, and returns the same whole Unix
/// time to each.
pub fn agree_on_start_time(
    target: &RecallstoreTarget,
    run_name: &str,
    generator_index: u64,
    generator_count: u64,
) -> Result<f64> {
    let start_times = run_on_threads(target, 1, |_, driver| {
        let (session, assistant) = (driver.create_load_session(), format!("bench-run-{run_name}"));
        async move {
            announce_arrival(&session, &assistant, generator_index).await?;
            wait_for_arrivals(&session, &assistant, generator_count).await
        }
    })?;
    Ok(start_times[0] as f64)
}

async fn announce_arrival(session: &Session, assistant: &str, generator_index: u64) -> Result<()> {
    let id = generator_index.to_string();
    ensure!(
        session.get_memory(assistant, &id).await?.is_none(),
        "generator {id} of {assistant} has run before; choose another --run-name or --index"
    );
    let text = SystemTime::UNIX_EPOCH.elapsed()?.as_secs().to_string();
    let memory = MemoryBody { text, embedding: Some(None), ..MemoryBody::default() };
    session.put_memory(assistant, &id, &memory, WriteOptions::default()).await?;
    Ok(())
}

async fn wait_for_arrivals(
    session: &Session,
    assistant: &str,
    generator_count: u64,
) -> Result<u64> {
    let listing = ListRequest { limit: Some(generator_count as usize), ..ListRequest::default() };
    loop {
        let memories = session.list_memories(assistant, &listing).await?.memories;
        if memories.len() as u64 == generator_count {
            let mut last_time = 0;
            for memory in memories {
                last_time = last_time.max(memory.text.parse()?);
            }
            return Ok(last_time + START_MARGIN_SECONDS);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
