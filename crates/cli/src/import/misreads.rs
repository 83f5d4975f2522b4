//! Finds the lines that are valid, but would not give the memories that their file holds.

use anyhow::{Result, ensure};
use recallstore_client::api::MemoryRecord;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::escapes::Backslashes;
use super::parser::{DOUBLED_BACKSLASHES, Line};
use super::reader::RecordUnit;
use crate::output::print_diagnostic;

/// The keys that mem0 puts into every payload.
#[derive(Deserialize)]
struct Mem0Keys {
    #[serde(rename = "hash")]
    _hash: IgnoredAny,
    user_id: Option<IgnoredAny>,
    agent_id: Option<IgnoredAny>,
    run_id: Option<IgnoredAny>,
}

/// Must see the lines in their order.
#[derive(Default)]
pub struct MisreadDetector {
    /// Whether a line has shown that `COPY` did not write the file.
    is_plain_json: bool,
    first_doubled_number: Option<u64>,
    first_mem0_number: Option<u64>,
}

impl MisreadDetector {
    pub fn check_line(&mut self, line: &Line, unit: RecordUnit) -> Result<()> {
        self.is_plain_json |= line.backslashes == Backslashes::Json;
        if line.backslashes == Backslashes::Doubled && !self.is_plain_json {
            // Such a line is also how an export writes the text `C:\new`, so that must import.
            ensure!(!line.is_foreign, "{unit} {}: {DOUBLED_BACKSLASHES}", line.number);
            self.first_doubled_number.get_or_insert(line.number);
        }
        // An export of the adapter's own assistants has all of their references.
        let is_export = !line.is_foreign && line.record.assistant.starts_with("mem0/");
        if self.first_mem0_number.is_none() && !is_export && has_mem0_payload(&line.record) {
            self.first_mem0_number = Some(line.number);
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
        if let Some(number) = self.first_mem0_number {
            print_diagnostic(&format!(
                "warning: {unit} {number} is a record of mem0, which its adapter does not find after \
                 an import; move a mem0 store with recallstore.mem0.copy_memories"
            ));
        }
    }
}

fn has_mem0_payload(record: &MemoryRecord) -> bool {
    let json = record.metadata.as_ref().map_or("", |json| json.get());
    json.contains("\"hash\"")
        && serde_json::from_str(json)
            .is_ok_and(|keys: Mem0Keys| keys.user_id.or(keys.agent_id).or(keys.run_id).is_some())
}
