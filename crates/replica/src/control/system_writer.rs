//! Writes the entries of the system assistant, which no request can name.

use std::sync::Arc;

use recallstore_model::{DateTime, SYSTEM_ASSISTANT, StoreError};
use recallstore_storage::ExecutionMode;

use crate::write::WritePath;
use crate::{
    EmbeddingInput, MemoryInput, Operation, PreparedWrite, RequestError, RequestResult,
    WriteAction, WriteOptions, WriteRequest,
};

/// Invariant: its writes skip the validation of requests, so each names only the system assistant.
#[derive(Clone, Copy)]
pub(crate) struct SystemWriter<'a> {
    pub writes: WritePath<'a>,
}

impl SystemWriter<'_> {
    pub fn prepare_batch(
        &self,
        operations: Vec<Operation>,
        options: &WriteOptions,
        mode: ExecutionMode,
    ) -> RequestResult<PreparedWrite> {
        let request = WriteRequest {
            assistant: SYSTEM_ASSISTANT.to_owned(),
            action: WriteAction::Batch(operations),
            options: options.clone(),
        };
        self.writes.prepare_valid_write(&Arc::new(request), mode)
    }

    /// Prepares a put for each pair of an id and a text in `records`. It blocks.
    pub fn prepare_records(
        &self,
        records: impl IntoIterator<Item = (String, String)>,
    ) -> Result<PreparedWrite, StoreError> {
        let puts = records.into_iter().map(|(id, text)| build_system_put(id, text, None));
        let result =
            self.prepare_batch(puts.collect(), &WriteOptions::default(), ExecutionMode::Blocking);
        result.map_err(|error| match error {
            RequestError::Failed(error) => error,
            RequestError::Retry(_) => unreachable!("the mode is Blocking"),
        })
    }
}

pub(crate) fn build_system_put(
    id: String,
    text: String,
    created_at: Option<DateTime>,
) -> Operation {
    let embedding = EmbeddingInput::None;
    Operation::Put {
        id,
        memory: MemoryInput { text, created_at, embedding, ..MemoryInput::default() },
    }
}
