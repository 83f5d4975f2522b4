//! What the earlier lines of an import did to each id.
//!
//! Of several lines with one id, the last wins. So a line may replace the version of the previous
//! line, but no other, and only the last line of an id is reported as skipped.
//!
//! A line that finds its version stored can equal a later line, which an earlier run has imported.
//! So the line that would replace that version is deferred to the end of the input.

use std::io::{self, BufRead, BufReader, Seek, Write};

use recallstore_client::api::{ImportOutcome, ImportedMemory};
use recallstore_model::hash_parts;
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;

use super::disk_map::DiskMap;

const MAX_BUFFER_BYTES: usize = 1 << 20;
/// Set in the hash of a version, and in no line number.
const VERSION_FLAG: u64 = 1 << 63;
/// Set beside the hash of a version that this run has not written.
const FOUND_FLAG: u64 = 1 << 62;
/// Set beside the hash of a version that a deferred line is to replace.
const DEFERRED_FLAG: u64 = 1 << 61;
const HASH_MASK: u64 = !(FOUND_FLAG | DEFERRED_FLAG);

/// Identifies the text, metadata, embedding and expiry of a memory.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionHash(u64);

impl VersionHash {
    pub fn new(parts: [&[u8]; 4]) -> Self {
        let hash_part = |seed, part| xxhash_rust::xxh3::xxh3_64_with_seed(part, seed);
        Self(parts.into_iter().fold(0, hash_part) & HASH_MASK | VERSION_FLAG)
    }
}

#[derive(Serialize, Deserialize)]
pub struct SkippedLine {
    pub number: u64,
    pub assistant: String,
    pub id: String,
    pub outcome: ImportOutcome,
}

#[derive(Serialize, Deserialize)]
pub struct DeferredLine {
    pub number: u64,
    pub assistant: String,
    pub memory: ImportedMemory,
    pub replaceable: VersionHash,
}

pub struct LineVersion {
    pub hash: VersionHash,
    /// Whether the version was stored before its line was sent.
    pub is_found: bool,
}

pub struct History {
    /// For each id, the version of its latest line, or the line's number if it was skipped.
    latest_lines: DiskMap,
    /// JSON Lines of [`SkippedLine`].
    skipped_lines: SpooledTempFile,
    /// For each id, the number of its latest deferred line.
    deferred_numbers: DiskMap,
    /// JSON Lines of [`DeferredLine`].
    deferred_lines: SpooledTempFile,
}

impl History {
    pub fn new() -> Self {
        Self {
            latest_lines: DiskMap::default(),
            skipped_lines: SpooledTempFile::new(MAX_BUFFER_BYTES),
            deferred_numbers: DiskMap::default(),
            deferred_lines: SpooledTempFile::new(MAX_BUFFER_BYTES),
        }
    }

    /// Records a line, and returns the version of the id's previous line unless that was skipped.
    pub fn record_line(
        &mut self,
        assistant: &str,
        id: &str,
        version: LineVersion,
    ) -> io::Result<Option<LineVersion>> {
        let value = version.hash.0 | if version.is_found { FOUND_FLAG } else { 0 };
        let previous = self.latest_lines.update_value(hash_id(assistant, id), |_| value)?;
        let (hash, is_found) = (VersionHash(previous & HASH_MASK), previous & FOUND_FLAG != 0);
        Ok((previous & VERSION_FLAG != 0).then_some(LineVersion { hash, is_found }))
    }

    /// Defers the latest line of an id.
    pub fn defer_line(&mut self, line: &DeferredLine) -> io::Result<()> {
        let key = hash_id(&line.assistant, &line.memory.id);
        self.latest_lines.update_value(key, |_| line.replaceable.0 | FOUND_FLAG | DEFERRED_FLAG)?;
        self.deferred_numbers.update_value(key, |_| line.number)?;
        self.deferred_lines.write_all((serde_json::to_string(line)? + "\n").as_bytes())
    }

    pub fn take_deferred_lines(
        &mut self,
    ) -> io::Result<impl Iterator<Item = io::Result<DeferredLine>> + use<>> {
        let mut file =
            std::mem::replace(&mut self.deferred_lines, SpooledTempFile::new(MAX_BUFFER_BYTES));
        file.rewind()?;
        Ok(BufReader::new(file).lines().map(|json| Ok(serde_json::from_str(&json?)?)))
    }

    /// Whether no later line has the id of `line`.
    pub fn is_last_line(&mut self, line: &DeferredLine) -> io::Result<bool> {
        let key = hash_id(&line.assistant, &line.memory.id);
        Ok(self.latest_lines.update_value(key, |value| value)? & DEFERRED_FLAG != 0
            && self.deferred_numbers.update_value(key, |value| value)? == line.number)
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
