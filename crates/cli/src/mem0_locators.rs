//! Derives the locators that an export of the Python client's mem0 collections would lack.
//!
//! The adapter finds a memory by its id through an assistant `locators/NN`, or `locators` before
//! release 0.5.0. Those names precede `memories/`, so their snapshots lack the locator of a memory
//! that is added during the export.

use std::borrow::Cow;
use std::io;

use recallstore_client::api::{AssistantSelection, ExportRequest, Memory};
use recallstore_model::hash_parts;

use crate::import::disk_map::DiskMap;

/// The adapter has the same number and hash.
const LOCATOR_ASSISTANT_COUNT: u32 = 64;

#[derive(Default)]
pub struct ExportedLocators {
    /// For each locator, the number of the attempt at a page that has exported it, from 1.
    attempt_numbers: DiskMap,
    /// Whether each attempt was complete. The lines of an interrupted one are discarded.
    completions: Vec<bool>,
}

impl ExportedLocators {
    pub fn start_page(&mut self) {
        self.completions.push(false);
    }

    pub fn complete_page(&mut self) {
        *self.completions.last_mut().expect("a page has been started") = true;
    }

    /// Records `memory` if it is a locator. Returns its locator if `request` has missed that.
    pub fn derive_missing_locator(
        &mut self,
        request: &ExportRequest,
        memory: &Memory<'static>,
    ) -> io::Result<Option<Memory<'static>>> {
        let Some((prefix, name)) = split_layout_prefix(&memory.assistant) else { return Ok(None) };
        let is_locator = name == "locators" || name.starts_with("locators/");
        let index = crc32fast::hash(memory.id.as_bytes()) % LOCATOR_ASSISTANT_COUNT;
        let locators = format!("{prefix}locators/{index:02}");
        if !(is_locator || name.starts_with("memories/")) || !is_selected(request, &locators) {
            return Ok(None);
        }
        let is_exported = self.record_locator(&locators, &memory.id)?;
        if is_exported || is_locator {
            return Ok(None);
        }
        let metadata = serde_json::json!({ "partition": memory.assistant });
        Ok(Some(Memory {
            assistant: locators.into(),
            text: memory.assistant.clone(),
            metadata: Cow::Owned(serde_json::value::to_raw_value(&metadata)?),
            client_embedding: Some(None),
            ..memory.clone()
        }))
    }

    /// Returns whether the export already has the locator `id`.
    fn record_locator(&mut self, assistant: &str, id: &str) -> io::Result<bool> {
        let current = self.completions.len() as u64;
        let is_exported =
            |number: u64| number == current || number > 0 && self.completions[number as usize - 1];
        let key = hash_parts(&[assistant.as_bytes(), id.as_bytes()]);
        let keep_or_replace = |number: u64| if is_exported(number) { number } else { current };
        self.attempt_numbers.update_value(key, keep_or_replace).map(is_exported)
    }
}

/// Splits `assistant` after the prefix of a collection or of its entities, if it has one.
fn split_layout_prefix(assistant: &str) -> Option<(&str, &str)> {
    let (_collection, name) = assistant.strip_prefix("mem0/")?.split_once('/')?;
    let name = name.strip_prefix("entities/").unwrap_or(name);
    Some((assistant.strip_suffix(name)?, name))
}

fn is_selected(request: &ExportRequest, assistant: &str) -> bool {
    match &request.assistants {
        Some(AssistantSelection::Named(names)) => names.iter().any(|name| name == assistant),
        _ => assistant.starts_with(request.assistant_prefix.as_deref().unwrap_or_default()),
    }
}
