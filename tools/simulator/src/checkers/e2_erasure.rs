//! E2: after a requested compaction, no file holds content that was dead at the request.

use memchr::memmem;
use recallstore_model::{EmbeddingKind, Entry, KEY_ASSISTANT};

use crate::Simulation;
use crate::disk::scan_entries;
use crate::model::{Record, get_entry_id, holds_entry};

/// Shorter byte strings occur by chance.
const MIN_PATTERN_BYTES: usize = 9;
/// Codes of smaller vectors are mostly padding.
const MIN_CODE_DIMENSION: usize = 16;

/// Call after each tick.
pub fn check_finished_request(simulation: &mut Simulation, node: usize) {
    let process = simulation.get_process_mut(node);
    let finished =
        process.compaction_request.take_if(|_| process.replica.get_status().compaction.is_none());
    let Some(watermark) = finished else { return };
    let model = &simulation.model;
    let is_dead = |record: &Record| {
        holds_entry(&watermark, record.entry.as_entry())
            // E1 requires that member changes stay whole.
            && record.entry.as_entry().assistant() != KEY_ASSISTANT
            && model.iter_superseders(record, &watermark).next().is_some()
    };
    let disk = simulation.nodes[node].disk.lock();
    let files: Vec<_> = disk.image.iter_recoverable_files().collect();
    let bytes = files.iter().map(|(.., inode)| &inode.cached[..]).collect::<Vec<_>>().concat();
    let list_files_with = |pattern: &[u8]| -> Vec<_> {
        let found =
            files.iter().filter(|(.., inode)| memmem::find(&inode.cached, pattern).is_some());
        found.map(|(directory, name, _)| format!("{}/{name}", directory.as_str())).collect()
    };
    for entry in scan_entries(&bytes).filter(|entry| has_content(*entry)) {
        let is_erased = model.find_record(get_entry_id(entry)).is_some_and(is_dead);
        require!(
            "E2",
            !is_erased,
            "node {node} has {entry:?} in {:?}",
            list_files_with(entry.as_bytes())
        );
    }
    let records = model.iter_records().filter(|record| has_content(record.entry.as_entry()));
    let (dead, others): (Vec<_>, Vec<_>) = records.partition(|record| is_dead(record));
    // Updates and repeated attempts share content with other versions.
    let shared_parts = others
        .iter()
        .map(|record| record.entry.as_entry())
        .flat_map(|entry| [entry.as_bytes().to_vec(), encode_embedding(entry)]);
    let shared = shared_parts.collect::<Vec<_>>().concat();
    for entry in dead.iter().map(|record| record.entry.as_entry()) {
        let code = encode_embedding(entry);
        let vector = if code.is_empty() { &[] } else { entry.embedding_bytes() };
        let fields = [
            ("text", entry.text().as_bytes()),
            ("metadata", entry.metadata().as_bytes()),
            ("vector", vector),
            ("code", &code),
        ];
        for (field, pattern) in fields {
            require!(
                "E2",
                pattern.len() < MIN_PATTERN_BYTES
                    || memmem::find(&bytes, pattern).is_none()
                    || memmem::find(&shared, pattern).is_some(),
                "node {node} has the {field} of {entry:?} in {:?}",
                list_files_with(pattern)
            );
        }
    }
    tracing::debug!("check: erased content is in no file");
}

fn has_content(entry: Entry<'_>) -> bool {
    entry.operation().has_content() && !entry.is_bare()
}

/// Returns the index code of a client vector, or nothing if it would not be distinctive.
fn encode_embedding(entry: Entry<'_>) -> Vec<u8> {
    let dimension = entry.embedding_bytes().len() / 4;
    if entry.embedding_kind() != EmbeddingKind::Client || dimension < MIN_CODE_DIMENSION {
        return Vec::new();
    }
    let mut code = vec![0; recallstore_vector::get_code_bytes(dimension)];
    recallstore_vector::encode_vector(entry.embedding_bytes(), &mut code);
    code
}
