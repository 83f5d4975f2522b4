//! Parses JSON input, with errors that name the field.

use recallstore_model::StoreError;
use serde::de::DeserializeOwned;

/// Parses a JSON object. Blank input counts as `{}`. `subject` names the input in errors.
pub fn parse_object<T: DeserializeOwned>(subject: &str, bytes: &[u8]) -> Result<T, StoreError> {
    let text = str::from_utf8(bytes)
        .map_err(|error| StoreError::invalid_request(format!("{subject} is not UTF-8: {error}")))?;
    let json = match text.trim_ascii_start() {
        "" => "{}",
        // serde would also read a struct from an array, by position.
        trimmed if !trimmed.starts_with('{') => {
            let message =
                format!("{subject} must be a JSON object, but starts with `{trimmed:.40}`");
            return Err(StoreError::invalid_request(message));
        }
        _ => text,
    };
    serde_json::from_str(json).map_err(|error| {
        // Tracking the path allocates for every key, so only failed input is parsed that way.
        let deserializer = &mut serde_json::Deserializer::from_str(json);
        let tracked = serde_path_to_error::deserialize::<_, T>(deserializer).err();
        StoreError::invalid_request(
            match tracked.map(|error| error.path().to_string()).as_deref() {
                None | Some("." | "?") => format!("JSON {subject} is invalid: {error}"),
                Some(path) => format!("field {path} of the JSON {subject} is invalid: {error}"),
            },
        )
    })
}
