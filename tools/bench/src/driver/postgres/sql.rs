//! The schema and the statements.

use super::PostgresOptions;
use crate::workload::Filter;
use crate::workload::content::MAX_IMPORTANCE;

/// The filtered fields are also stored as integer columns, which is faster than testing jsonb.
/// `STORAGE PLAIN` keeps the embedding in the row, aligned, so that reading it needs no copy.
pub fn build_schema(PostgresOptions { vector_type, .. }: &PostgresOptions) -> String {
    format!(
        "CREATE EXTENSION IF NOT EXISTS vector;
        DROP TABLE IF EXISTS bench_memories;
        CREATE TABLE bench_memories (
            kind int NOT NULL, importance int NOT NULL, tag_mask int NOT NULL, turn int NOT NULL,
            signs varbit STORAGE PLAIN NOT NULL, embedding {vector_type} STORAGE PLAIN NOT NULL,
            assistant text, id text, text text NOT NULL, metadata text NOT NULL,
            PRIMARY KEY (id, assistant));
        CREATE INDEX bench_memories_by_kind ON bench_memories (assistant, kind)"
    )
}

pub const OPTIMIZE_STATEMENTS: [&str; 2] =
    ["CLUSTER bench_memories USING bench_memories_by_kind", "VACUUM FREEZE ANALYZE bench_memories"];

/// Takes each column of a batch as an array. Counting the removed rows makes the removals run
/// before the insertions.
pub fn build_write(options: &PostgresOptions) -> String {
    let PostgresOptions { vector_type, rescore_factor, .. } = options;
    let signs = if rescore_factor.is_some() { "binary_quantize(embedding)" } else { "B''" };
    format!(
        "WITH removed AS (
            DELETE FROM bench_memories AS memory
            USING unnest($1::text[], $2::text[]) AS removal (assistant, id)
            WHERE (memory.assistant, memory.id) = (removal.assistant, removal.id) RETURNING 1)
        INSERT INTO bench_memories
            (assistant, id, text, metadata, kind, importance, tag_mask, turn, embedding, signs)
        SELECT *, {signs} FROM unnest($3::text[], $4::text[], $5::text[], $6::text[],
            $7::int[], $8::int[], $9::int[], $10::int[], $11::{vector_type}[])
            AS insertion (assistant, id, text, metadata, kind, importance, tag_mask, turn, embedding)
        WHERE (SELECT count(*) FROM removed) >= 0"
    )
}

/// The conditions of the searches. Their parameters follow the assistant, the vector and `k`.
pub const CONDITIONS: [&str; 6] = [
    "true",
    "kind = $4",
    "tag_mask & $4 <> 0",
    "importance >= $4",
    "kind IN ($4, $5) AND importance = $6",
    "turn >= $4",
];

/// Returns an index into [`CONDITIONS`], and the parameters of that condition.
pub fn select_condition(filter: Option<Filter>) -> (usize, Vec<i32>) {
    match filter {
        None => (0, vec![]),
        Some(Filter::Kind(kind)) => (1, vec![kind.into()]),
        Some(Filter::Tag(tag)) => (2, vec![1 << tag]),
        Some(Filter::MinImportance(minimum)) => (3, vec![minimum.into()]),
        Some(Filter::ImportantKinds([first, second])) => {
            (4, vec![first.into(), second.into(), MAX_IMPORTANCE.into()])
        }
        Some(Filter::MinTurn(minimum)) => (5, vec![minimum as i32]),
    }
}

/// Vectors have unit length, so the distance, a negated inner product, is the negated cosine.
pub fn build_search(options: &PostgresOptions, condition: &str) -> String {
    let matches = format!("bench_memories WHERE assistant = $1 AND {condition}");
    let (order, limit) = match options.rescore_factor {
        Some(factor) => (
            format!("signs::\"bit\" <~> (SELECT binary_quantize($2::{}))", options.vector_type),
            format!("$3::bigint * {factor}"),
        ),
        None => ("embedding <#> $2".to_owned(), "$3".to_owned()),
    };
    let source = if options.late_fetch || options.rescore_factor.is_some() {
        format!(
            "bench_memories WHERE ctid = ANY (ARRAY(
                SELECT ctid FROM {matches} ORDER BY {order} LIMIT {limit}))"
        )
    } else {
        matches
    };
    format!("SELECT id, text, metadata, embedding <#> $2 FROM {source} ORDER BY 4 LIMIT $3")
}
