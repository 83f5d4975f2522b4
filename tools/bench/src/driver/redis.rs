//! Drives Redis 8.2 or later, with one vector set per assistant. `journal/peers.md` has the
//! measurements behind the defaults.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use redis::aio::MultiplexedConnection;
use redis::io::tcp::TcpSettings;
use redis::{AsyncCommands, AsyncConnectionConfig, Client, IntoConnectionInfo};

use super::peer::{Batch, PeerStore};
use super::{Hit, Route};
use crate::workload::content::{KINDS, MAX_IMPORTANCE, TAGS};
use crate::workload::{Content, Filter, Query};

const COMMIT_COUNTER_KEY: &str = "bench-commit-count";
/// The text is the last attribute, because a filter parses attributes until it finds its field.
const TEXT_PREFIX: &str = r#","text":"#;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Redis")]
pub struct RedisOptions {
    /// Assistants loaded with up to this many memories are scanned, and larger ones use the graph
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    scan_limit: u32,
    /// M of VADD for a scanned assistant, whose unused graph Redis cannot omit
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    scan_degree: u32,
    /// EF of VADD for a scanned assistant. Redis 8.8.0 crashes with M 4 and EF 1
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    scan_ef: u32,
    /// Links per graph node (M of VADD)
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    graph_degree: u32,
    /// Candidates explored by an insertion into the graph (EF of VADD)
    #[arg(long, value_name = "COUNT", default_value_t = 40)]
    build_ef: u32,
    /// Candidates explored by a search of the graph (EF of VSIM)
    #[arg(long, value_name = "COUNT", default_value_t = 50)]
    search_ef: u32,
    /// How vectors are stored
    #[arg(long, default_value = "Q8", value_parser = ["Q8", "NOQUANT"])]
    quantization: String,
}

pub struct RedisStore {
    /// One pipelined connection to each node.
    search_connections: Vec<MultiplexedConnection>,
    write_connection: MultiplexedConnection,
    /// To the second node, which must have `appendfsync always` as the primary does.
    confirmation_connection: MultiplexedConnection,
    options: RedisOptions,
}

impl RedisStore {
    fn is_scanned(&self, loaded_count: u32) -> bool {
        loaded_count <= self.options.scan_limit
    }
}

impl PeerStore for RedisStore {
    type Options = RedisOptions;

    const SCORE_TOLERANCE: f64 = 0.01;

    async fn connect(addresses: &[SocketAddr], options: &RedisOptions) -> Result<Self> {
        let mut search_connections = Vec::new();
        for address in addresses {
            search_connections.push(open_connection(address).await?);
        }
        let write_connection = open_connection(&addresses[0]).await?;
        let replica_address = addresses.get(1).context("--address must list at least 2 nodes")?;
        let confirmation_connection = open_connection(replica_address).await?;
        let options = options.clone();
        Ok(Self { search_connections, write_connection, confirmation_connection, options })
    }

    async fn commit_batch(&self, batch: Batch) -> Result<()> {
        let RedisOptions { scan_degree, scan_ef, graph_degree, build_ef, .. } = self.options;
        let mut pipeline = redis::pipe();
        pipeline.atomic().incr(COMMIT_COUNTER_KEY, 1);
        // An update needs its removal: Redis 8.8.0 neither logs nor replicates a VADD that
        // overwrites an element.
        for key in &batch.removals {
            pipeline.cmd("VREM").arg((&key.assistant, &key.id)).ignore();
        }
        for (key, content) in &batch.insertions {
            let is_scanned = self.is_scanned(key.loaded_count);
            let (degree, ef) =
                if is_scanned { (scan_degree, scan_ef) } else { (graph_degree, build_ef) };
            pipeline.cmd("VADD").arg((&key.assistant, encode_vector(&content.embedding), &key.id));
            pipeline.arg((&self.options.quantization, "M", degree, "EF", ef));
            pipeline.arg(("SETATTR", encode_attributes(content)?)).ignore();
        }
        let (commit_number,): (u64,) =
            pipeline.query_async(&mut self.write_connection.clone()).await?;
        // A node syncs its log before it sends any reply, so reading the counter proves that the
        // batch is durable there. WAITAOF would query every replica, and can take a second.
        let mut replica = self.confirmation_connection.clone();
        while replica.get::<_, Option<u64>>(COMMIT_COUNTER_KEY).await? < Some(commit_number) {}
        Ok(())
    }

    async fn wait_until_converged(&self) -> Result<()> {
        let replica_count = self.search_connections.len() - 1;
        let mut connection = self.write_connection.clone();
        Ok(redis::cmd("WAIT").arg((replica_count, 0)).exec_async(&mut connection).await?)
    }

    async fn search_memories(
        &self,
        route: &Route<()>,
        query: &Query,
        vector: &[f32],
    ) -> Result<Vec<Hit>> {
        let mut command = redis::cmd("VSIM");
        command.arg((&route.assistant, encode_vector(vector)));
        command.arg(("WITHSCORES", "WITHATTRIBS", "COUNT", query.k));
        if self.is_scanned(route.loaded_count) {
            command.arg(("TRUTH", "EF", query.k));
        } else {
            command.arg(("EF", self.options.search_ef));
        }
        command.arg(query.filter.map(|filter| ("FILTER", format_filter(filter))));
        let node_index = route.placement % self.search_connections.len();
        let mut connection = self.search_connections[node_index].clone();
        let rows: Vec<(String, f64, String)> = command.query_async(&mut connection).await?;
        rows.iter().map(|(id, score, attributes)| decode_hit(id, *score, attributes)).collect()
    }
}

async fn open_connection(address: &SocketAddr) -> Result<MultiplexedConnection> {
    let info = format!("redis://{address}").into_connection_info()?;
    let client = Client::open(info.set_tcp_settings(TcpSettings::default().set_nodelay(true)))?;
    let config = AsyncConnectionConfig::new().set_response_timeout(None);
    let connection = client.get_multiplexed_async_connection_with_config(&config).await;
    connection.with_context(|| format!("cannot connect to {address}"))
}

fn encode_vector(vector: &[f32]) -> (&'static str, &[u8]) {
    ("FP32", bytemuck::cast_slice(vector))
}

/// Puts the text beside the metadata, so that one `VSIM` returns whole memories.
fn encode_attributes(content: &Content) -> Result<String> {
    let fields = content.metadata_json.strip_suffix('}').context("metadata is not an object")?;
    Ok(format!("{fields}{TEXT_PREFIX}{}}}", serde_json::to_string(&content.text)?))
}

fn decode_hit(id: &str, score: f64, attributes: &str) -> Result<Hit> {
    let parts = attributes.strip_suffix('}').and_then(|fields| fields.split_once(TEXT_PREFIX));
    let (fields, text_json) = parts.with_context(|| format!("no text in {attributes}"))?;
    let text: String = serde_json::from_str(text_json)?;
    // Redis maps the cosine to the range from 0 to 1.
    Ok(Hit::new(id, &text, &format!("{fields}}}"), 2.0 * score - 1.0))
}

fn format_filter(filter: Filter) -> String {
    match filter {
        Filter::Kind(kind) => format!(".kind == {:?}", KINDS[usize::from(kind)]),
        Filter::Tag(tag) => format!("{:?} in .tags", TAGS[usize::from(tag)]),
        Filter::MinImportance(minimum) => format!(".importance >= {minimum}"),
        Filter::ImportantKinds(kinds) => {
            let kinds = kinds.map(|kind| KINDS[usize::from(kind)]);
            format!(".kind in {kinds:?} and .importance == {MAX_IMPORTANCE}")
        }
        Filter::MinTurn(minimum) => format!(".turn >= {minimum}"),
    }
}
