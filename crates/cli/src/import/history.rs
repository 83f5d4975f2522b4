//! What the earlier lines of an import did to each id.
//!
//! Of several lines with one id, the last wins. So a line may replace the version of the previous
//! line, but no other, and only the last line of an id is reported as skipped.

use std::io::{self, BufRead, BufReader, Seek, Write};

use recallstore_client::api::ImportOutcome;
use recallstore_model::hash_parts;
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;

use super::disk_map::DiskMap;

const MAX_BUFFER_BYTES: usize = 1 << 20;
/// Set in the hash of a version, and in no line number.
const VERSION_FLAG: u64 = 1 << 63;

/// Identifies the text, metadata and embedding of a memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct VersionHash(u64);

impl VersionHash {
    pub fn new(parts: [&[u8]; 3]) -> Self {
        let hash_part = |seed, part| xxhash_rust::xxh3::xxh3_64_with_seed(part, seed);
        Self(parts.into_iter().fold(0, hash_part) | VERSION_FLAG)
    }
}

#[derive(Serialize, Deserialize)]
pub struct SkippedLine {
    pub number: u64,
    pub assistant: String,
    pub id: String,
    pub outcome: ImportOutcome,
}

pub struct History {
    /// For each id, the version of its latest line, or the line's number if it was skipped.
    latest_lines: DiskMap,
    /// JSON Lines of [`SkippedLine`].
    skipped_lines: SpooledTempFile,
}

impl History {
    pub fn new() -> Self {
        let skipped_lines = SpooledTempFile::new(MAX_BUFFER_BYTES);
        Self { latest_lines: DiskMap::default(), skipped_lines }
    }

    /// Records a line, and returns the version of the id's previous line unless that was skipped.
    pub fn record_line(
        &mut self,
        assistant: &str,
        id: &str,
        version: VersionHash,
    ) -> io::Result<Option<VersionHash>> {
        let previous = self.latest_lines.update_value(hash_id(assistant, id), |_| version.0)?;
        Ok((previous & VERSION_FLAG != 0).then_some(VersionHash(previous)))
    }

    /// Records that the latest line of an id was not stored.
    pub fn record_skip(&mut self, line: &SkippedLine) -> io::Result<()> {
        self.latest_lines.update_value(hash_id(&line.assistant, &line.id), |_| line.number)?;
        self.skipped_lines.write_all((serde_json::to_string(line)? + "\n").as_bytes())
    }

    /// Calls `visit` for each skipped line that is the last of its id.
    pub fn visit_skipped_lines(&mut self, mut visit: impl FnMut(SkippedLine)) -> io::Result<()> {
        self.skipped_lines.rewind()?;
        for json in BufReader::new(&mut self.skipped_lines).lines() {
            let line: SkippedLine = serde_json::from_str(&json?)?;
            let key = hash_id(&line.assistant, &line.id);
            if self.latest_lines.update_value(key, |value| value)? == line.number {
                visit(line);
            }
        }
        Ok(())
    }
}

fn hash_id(assistant: &str, id: &str) -> [u8; 16] {
    hash_parts(&[assistant.as_bytes(), id.as_bytes()])
}
