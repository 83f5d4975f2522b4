//! Rewrites the messages between the standard streams and `rmcp`.
//!
//! `rmcp` parses each message into a `serde_json::Value`, which rounds numbers beyond 64 bits.
//! So metadata and filters pass through it as strings, in both directions.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures_util::future::{MaybeDone, maybe_done};
use rmcp::transport::async_rw::DEFAULT_MAX_LINE_LENGTH;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};
use tokio::io::{
    AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadBuf,
};

/// The arguments of type `JsonObject`.
const OBJECT_ARGUMENTS: [&str; 3] = ["filter", "metadata", "metadata_patch"];
/// Replaces arguments that cannot be parsed. Its value is the error message.
pub const PARSE_ERROR_ARGUMENT: &str = "$parse_error";

type Members = BTreeMap<String, Box<RawValue>>;
/// Returns `None` if the object has another shape than expected, which leaves its message as it is.
type Edit = fn(&mut Members) -> Option<()>;

/// Copies standard input to `server` until either closes.
pub async fn forward_requests(server: impl AsyncWrite + Unpin) -> io::Result<()> {
    // A longer line is forwarded in parts, and `rmcp` refuses it.
    let (max_line_bytes, path) = (DEFAULT_MAX_LINE_LENGTH as u64, ["params", "arguments"]);
    forward_lines(tokio::io::stdin(), server, max_line_bytes, &path, normalize_arguments).await
}

/// Copies `server` to standard output until either closes.
pub async fn forward_responses(server: impl AsyncRead + Unpin) -> io::Result<()> {
    forward_lines(server, tokio::io::stdout(), u64::MAX, &["result"], fill_structured_content).await
}

/// Runs `barrier` once all of `input` has been read, and reports the end only after that.
pub fn delay_end_of_input(
    input: impl AsyncRead + Unpin,
    barrier: impl Future<Output = ()>,
) -> impl AsyncRead + Unpin {
    input.chain(DelayedEnd(Box::pin(maybe_done(barrier))))
}

struct DelayedEnd<F: Future>(Pin<Box<MaybeDone<F>>>);

impl<F: Future> AsyncRead for DelayedEnd<F> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        _: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.as_mut().poll(context).map(Ok)
    }
}

fn normalize_arguments(arguments: &mut Members) -> Option<()> {
    // Some hosts send an empty string for an argument that is not set.
    arguments.retain(|_, value| value.get() != r#""""#);
    for (name, value) in arguments.iter_mut() {
        if OBJECT_ARGUMENTS.contains(&name.as_str()) && value.get().starts_with('{') {
            *value = to_raw_value(value.get()).ok()?;
        }
    }
    // `rmcp` would ignore the whole message, for example because of half a surrogate pair.
    let parse_error = arguments.iter().find_map(|(name, value)| {
        let error = serde_json::from_str::<Value>(value.get()).err()?;
        Some(format!("the argument {name} is invalid: {error}"))
    });
    if let Some(message) = parse_error {
        *arguments =
            Members::from([(PARSE_ERROR_ARGUMENT.to_owned(), to_raw_value(&message).ok()?)]);
    }
    Some(())
}

fn fill_structured_content(result: &mut Members) -> Option<()> {
    let content: Value = serde_json::from_str(result.get("content")?.get()).ok()?;
    // A line break in JSON text is whitespace, but would end the message.
    let json = content[0]["text"].as_str()?.replace(['\n', '\r'], " ");
    *result.get_mut("structuredContent")? = RawValue::from_string(json).ok()?;
    Some(())
}

/// Applies `edit` to the object at `path` in each line that has one.
async fn forward_lines(
    input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    max_line_bytes: u64,
    path: &[&str],
    edit: Edit,
) -> io::Result<()> {
    let mut input = BufReader::new(input);
    loop {
        let mut bounded_input = (&mut input).take(max_line_bytes);
        let mut line = Vec::new();
        if bounded_input.read_until(b'\n', &mut line).await? == 0 {
            return Ok(());
        }
        let json = str::from_utf8(&line).unwrap_or_default().trim_start_matches('\u{feff}');
        if let Some(edited) = edit_object(json, path, edit) {
            line = format!("{edited}\n").into_bytes();
        }
        output.write_all(&line).await?;
        output.flush().await?;
    }
}

fn edit_object(json: &str, path: &[&str], edit: Edit) -> Option<Box<RawValue>> {
    let mut members: Members = serde_json::from_str(json).ok()?;
    match path {
        [] => edit(&mut members)?,
        [name, remaining_path @ ..] => {
            let member = members.get_mut(*name)?;
            *member = edit_object(member.get(), remaining_path, edit)?;
        }
    }
    to_raw_value(&members).ok()
}
