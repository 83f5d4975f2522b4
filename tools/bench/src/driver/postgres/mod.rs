//! Drives PostgreSQL with pgvector. `journal/peers.md` has the measurements behind the defaults.

mod sql;
mod vector;

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio_postgres::types::{PgLsn, ToSql};
use tokio_postgres::{Client, Config, NoTls, Row, Statement};

use self::vector::Vector;
use super::peer::{Batch, MemoryKey, PeerStore};
use super::{Hit, Route};
use crate::workload::{Attributes, Query};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(next_help_heading = "PostgreSQL")]
pub struct PostgresOptions {
    /// How vectors are stored
    #[arg(long, default_value = "halfvec", value_parser = ["halfvec", "vector"])]
    vector_type: String,
    /// Connections to each node for searches. Searches are pipelined when all are busy
    #[arg(long, value_name = "COUNT", default_value = "4")]
    pool_size: NonZero<usize>,
    /// Rank row addresses first, and read the texts of only the best rows. Off because it gained
    /// nothing consistent (journal/peers.md); try it with long texts
    #[arg(long)]
    late_fetch: bool,
    /// Rank by sign bits first, and rescore this many candidates per result. Off because recall
    /// fell to 0.79; it saves about 40% on large assistants (journal/peers.md)
    #[arg(long, value_name = "FACTOR")]
    rescore_factor: Option<NonZero<u32>>,
}

struct SearchConnection {
    client: Client,
    /// One for each of [`sql::CONDITIONS`].
    statements: Vec<Statement>,
}

pub struct PostgresStore {
    /// One pool for each node. A connection's reference count tells its searches in flight.
    pools: Vec<Vec<Arc<SearchConnection>>>,
    write_client: Client,
    write_statement: Statement,
}

impl PeerStore for PostgresStore {
    type Options = PostgresOptions;

    const SCORE_TOLERANCE: f64 = 1e-3;

    async fn connect(addresses: &[SocketAddr], options: &PostgresOptions) -> Result<Self> {
        let write_client = open_client(&addresses[0]).await?;
        write_client.batch_execute(&sql::build_schema(options)).await?;
        let write_statement = write_client.prepare(&sql::build_write(options)).await?;
        let mut pools = vec![Vec::new(); addresses.len()];
        for (address, pool) in addresses.iter().zip(&mut pools) {
            for _ in 0..options.pool_size.get() {
                let client = open_client(address).await?;
                wait_for_replay(&write_client, &client).await?;
                let mut statements = Vec::new();
                for condition in sql::CONDITIONS {
                    statements.push(client.prepare(&sql::build_search(options, condition)).await?);
                }
                pool.push(Arc::new(SearchConnection { client, statements }));
            }
        }
        Ok(Self { pools, write_client, write_statement })
    }

    async fn commit_batch(&self, batch: Batch) -> Result<()> {
        let (removed_assistants, removed_ids) = split_keys(&batch.removals);
        let (keys, contents): (Vec<_>, Vec<_>) = batch.insertions.into_iter().unzip();
        let (assistants, ids) = split_keys(&keys);
        let texts: Vec<_> = contents.iter().map(|content| &content.text).collect();
        let metadata: Vec<_> = contents.iter().map(|content| &content.metadata_json).collect();
        let vectors: Vec<_> = contents.iter().map(|content| Vector(&content.embedding)).collect();
        let build_column = |get_value: fn(Attributes) -> i32| -> Vec<i32> {
            contents.iter().map(|content| get_value(content.attributes)).collect()
        };
        let parameters: [&(dyn ToSql + Sync); _] = [
            &removed_assistants,
            &removed_ids,
            &assistants,
            &ids,
            &texts,
            &metadata,
            &build_column(|attributes| attributes.kind.into()),
            &build_column(|attributes| attributes.importance.into()),
            &build_column(|attributes| attributes.tag_mask.into()),
            &build_column(|attributes| attributes.turn as i32),
            &vectors,
        ];
        self.write_client.execute(&self.write_statement, &parameters).await?;
        Ok(())
    }

    async fn optimize_layout(&self) -> Result<()> {
        for statement in sql::OPTIMIZE_STATEMENTS {
            self.write_client.batch_execute(statement).await?;
        }
        Ok(())
    }

    async fn wait_until_converged(&self) -> Result<()> {
        for pool in &self.pools {
            wait_for_replay(&self.write_client, &pool[0].client).await?;
        }
        Ok(())
    }

    async fn search_memories(
        &self,
        route: &Route<()>,
        query: &Query,
        vector: &[f32],
    ) -> Result<Vec<Hit>> {
        // Ties go to the first connection, which keeps few server processes in use and warm.
        let pool = &self.pools[route.placement % self.pools.len()];
        let connection = pool.iter().min_by_key(|connection| Arc::strong_count(connection));
        let connection = Arc::clone(connection.expect("pool_size is not zero"));
        let (condition_index, values) = sql::select_condition(query.filter);
        let (vector, k) = (Vector(vector), query.k as i64);
        let mut parameters: Vec<&(dyn ToSql + Sync)> = vec![&route.assistant, &vector, &k];
        for value in &values {
            parameters.push(value);
        }
        let statement = &connection.statements[condition_index];
        let rows = connection.client.query(statement, &parameters).await?;
        Ok(rows.iter().map(decode_hit).collect())
    }
}

async fn open_client(address: &SocketAddr) -> Result<Client> {
    let mut config = Config::new();
    config.hostaddr(address.ip()).port(address.port()).user("postgres");
    let (client, connection) =
        config.connect(NoTls).await.with_context(|| format!("cannot connect to {address}"))?;
    tokio::spawn(connection);
    Ok(client)
}

/// Waits until `node` has applied all that `primary` has committed.
async fn wait_for_replay(primary: &Client, node: &Client) -> Result<()> {
    let position: PgLsn = primary.query_one("SELECT pg_current_wal_flush_lsn()", &[]).await?.get(0);
    let statement = "SELECT pg_is_in_recovery() AND pg_last_wal_replay_lsn() < $1";
    while node.query_one(statement, &[&position]).await?.get(0) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn split_keys(keys: &[MemoryKey]) -> (Vec<&String>, Vec<&String>) {
    keys.iter().map(|key| (&key.assistant, &key.id)).unzip()
}

fn decode_hit(row: &Row) -> Hit {
    Hit::new(row.get(0), row.get(1), row.get(2), -row.get::<_, f64>(3))
}
