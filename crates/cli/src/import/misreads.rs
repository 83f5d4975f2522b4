//! Finds the lines that are valid, but would not give the memories that their file holds.

use anyhow::{Result, ensure};
use recallstore_client::api::MemoryRecord;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::escapes::Backslashes;
use super::parser::{DOUBLED_BACKSLASHES, Line};
use super::reader::RecordUnit;
use crate::output::print_diagnostic;

pub const MEM0_RECORD: &str = "its metadata has the hash and scope of a mem0 record, which the mem0 \
    adapter does not find after an import; move a mem0 store with recallstore.mem0.copy_memories, \
    or pass --allow-mem0-records to store it as a plain memory";

const MD5_DIGIT_COUNT: usize = 32;

/// The keys that mem0 puts into every payload.
#[derive(Deserialize)]
struct Mem0Keys {
    hash: String,
    user_id: Option<IgnoredAny>,
    agent_id: Option<IgnoredAny>,
    run_id: Option<IgnoredAny>,
}

/// The keys that an export always writes, although a record does not need them.
#[derive(Deserialize)]
struct ExportKeys {
    #[serde(rename = "id")]
    _id: String,
    created_at: String,
    updated_at: String,
}

/// Must see the lines in their order.
#[derive(Default)]
pub struct MisreadDetector {
    /// Whether a line has shown that `COPY` did not write the file.
    is_plain_json: bool,
    first_doubled_number: Option<u64>,
}

impl MisreadDetector {
    /// Refuses a line that `COPY` can have written, unless an export can have written it too.
    pub fn check_line(&mut self, line: &Line, unit: RecordUnit) -> Result<()> {
        self.is_plain_json |= line.backslashes == Backslashes::Json;
        if line.backslashes == Backslashes::Doubled && !self.is_plain_json {
            // Such a line is also how an export writes the text `C:\new`, so that must import.
            ensure!(line.is_doubled_export, "{unit} {}: {DOUBLED_BACKSLASHES}", line.number);
            self.first_doubled_number.get_or_insert(line.number);
        }
        Ok(())
    }

    pub fn print_warnings(&self, unit: RecordUnit) {
        if let Some(number) = self.first_doubled_number.filter(|_| !self.is_plain_json) {
            print_diagnostic(&format!(
                "warning: all backslashes of the input are doubled, first in {unit} {number}; if \
                 PostgreSQL's COPY wrote it, import it again with --escapes postgres-copy --overwrite"
            ));
        }
    }
}

/// Whether `json` has an id and both times with the suffix `Z`, as each line of an export does.
/// PostgreSQL writes the offset of a time as digits.
pub fn has_export_keys(json: &[u8]) -> bool {
    serde_json::from_slice(json).is_ok_and(|keys: ExportKeys| {
        keys.created_at.ends_with('Z') && keys.updated_at.ends_with('Z')
    })
}

/// Whether the metadata of `record` has an MD5 digest in `hash`, and the id of a mem0 scope.
pub fn has_mem0_payload(record: &MemoryRecord) -> bool {
    let json = record.metadata.as_ref().map_or("", |json| json.get());
    json.contains("\"hash\"")
        && serde_json::from_str(json).is_ok_and(|keys: Mem0Keys| {
            keys.hash.len() == MD5_DIGIT_COUNT
                && keys.user_id.or(keys.agent_id).or(keys.run_id).is_some()
        })
}
