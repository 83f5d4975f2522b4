//! The routes under `/v1/backups`, through which a client copies the log of one snapshot.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_api::headers::Header;
use recallstore_api::{BackupSource, OkResponse, OpenBackupRequest, OpenBackupResponse};
use recallstore_model::{BACKUP_FORMAT_VERSION, ErrorCode, StoreError, VersionVector};
use recallstore_replica::{PinnedLog, Replica, StoredPage};
use tokio::time::{Instant, sleep_until};

use crate::http::ApiResult;
use crate::http::body::RequestBody;
use crate::http::response::{build_response, render_small_json};
use crate::http::route::BackupRoute;
use crate::random::generate_random_bytes;

/// An open backup keeps the disk space of replaced segments, so an abandoned one must end.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_OPEN_COUNT: usize = 8;

#[derive(Default)]
struct OpenBackups(Mutex<HashMap<u32, OpenBackup>>);

struct OpenBackup {
    generation: u64,
    pages: Vec<StoredPage>,
    expires_at: Instant,
}

impl OpenBackups {
    fn insert_backup(&'static self, generation: u64, pages: Vec<StoredPage>) -> ApiResult<u32> {
        let mut backups = self.0.lock();
        if backups.len() == MAX_OPEN_COUNT {
            let message = format!("the replica already has {MAX_OPEN_COUNT} open backups");
            return Err(StoreError::new(ErrorCode::Overloaded, message));
        }
        // Random, so that an id from before a restart names no other backup.
        let id = u32::from_le_bytes(generate_random_bytes()) >> 1;
        backups.insert(
            id,
            OpenBackup { generation, pages, expires_at: Instant::now() + IDLE_TIMEOUT },
        );
        tokio::spawn(self.close_when_idle(id));
        Ok(id)
    }

    /// Also returns the generation of the pinned log.
    fn get_page(&self, id: u32, index: usize) -> ApiResult<(StoredPage, u64)> {
        let build_error = |message| StoreError::new(ErrorCode::NotFound, message);
        let mut backups = self.0.lock();
        let backup = backups.get_mut(&id).ok_or_else(|| {
            build_error(format!(
                "backup {id} is not open; a restart, an erasure or {IDLE_TIMEOUT:?} without a \
                 request closes it, and a load balancer must send all its requests to one replica"
            ))
        })?;
        backup.expires_at = Instant::now() + IDLE_TIMEOUT;
        let page = backup.pages.get(index).map(|page| (page.clone(), backup.generation));
        page.ok_or_else(|| build_error(format!("backup {id} has no page {index}")))
    }

    async fn close_when_idle(&self, id: u32) {
        let get_expiry = || self.0.lock().get(&id).map(|backup| backup.expires_at);
        while let Some(expires_at) = get_expiry().filter(|time| *time > Instant::now()) {
            sleep_until(expires_at).await;
        }
        self.close_backup(id);
    }

    fn close_backup(&self, id: u32) {
        if let Some(backup) = self.0.lock().remove(&id) {
            // Closing a removed file frees its blocks, which waits for the disk.
            tokio::task::spawn_blocking(|| drop(backup));
        }
    }
}

/// Invariant: it serves no page of a log that was pinned before an erasure.
pub(in crate::http) struct BackupHandler {
    backups: OpenBackups,
    replica: Arc<Replica>,
}

impl BackupHandler {
    pub fn new(replica: Arc<Replica>) -> Self {
        Self { backups: OpenBackups::default(), replica }
    }

    pub async fn handle_backup(
        &'static self,
        route: BackupRoute,
        body: &mut RequestBody,
    ) -> ApiResult {
        match route {
            BackupRoute::Open => self.open_backup(body).await,
            BackupRoute::ReadPage { id, index } => {
                let (page, generation) = self.backups.get_page(id, index)?;
                body.executor.reserve_memory(page.byte_count).await?;
                let result = body.executor.run_job(move || page.read_unverified()).await?;
                // After the read, during which an erasure may have been confirmed.
                if self.replica.log_pinner().is_generation_erased(generation) {
                    self.backups.close_backup(id);
                    let message = format!(
                        "backup {id} was closed because an erasure removed content that it includes; \
                         start the backup again"
                    );
                    return Err(StoreError::new(ErrorCode::NotFound, message));
                }
                let bytes = result.map_err(|error| {
                    StoreError::new(ErrorCode::Repairing, format!("{error}; try another replica"))
                })?;
                let mut response = build_response(bytes);
                response.head.headers.insert(Header::ContentType, "application/octet-stream");
                Ok(response)
            }
            BackupRoute::Close { id } => {
                self.backups.close_backup(id);
                Ok(render_small_json(&OkResponse { ok: true }))
            }
        }
    }

    async fn open_backup(&'static self, body: &mut RequestBody) -> ApiResult {
        let request: OpenBackupRequest = body.parse_json().await?;
        let pin_log = move || {
            let since = VersionVector::from(&request.since);
            if request.allow_corrupt {
                self.replica.log_pinner().pin_corrupt_log(&since)
            } else {
                self.replica.log_pinner().pin_log(&since, request.allow_stale)
            }
        };
        let PinnedLog {
            generation,
            shard,
            watermark,
            active_key_ids,
            pages,
            clean_time,
            may_lack_deletes,
        } = body.executor.run_job(pin_log).await??;
        let config = self.replica.config();
        Ok(render_small_json(&OpenBackupResponse {
            page_count: pages.len(),
            byte_count: pages.iter().map(|page| page.byte_count as u64).sum(),
            id: self.backups.insert_backup(generation, pages)?,
            may_lack_deletes,
            source: BackupSource {
                clean_time,
                format_version: BACKUP_FORMAT_VERSION,
                cluster_id: config.cluster_id.to_string(),
                restored_at: config.restored_at,
                dimension: config.dimension,
                shard_id: shard.id,
                range_start: shard.range.start,
                range_end: shard.range.end,
                origin: config.origin,
                created_at: self.replica.clocks().get_date(),
                watermark: watermark.iter().collect(),
                active_key_ids: active_key_ids.iter().map(ToString::to_string).collect(),
            },
        }))
    }
}
