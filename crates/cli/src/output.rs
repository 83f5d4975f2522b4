//! Everything that the commands print. Stored text is untrusted, so it is always escaped.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::{Context, Result};
use comfy_table::{Table, presets};
use recallstore_client::api::Progress;
use serde::Serialize;

/// Whether a terminal could interpret `character` as a command or reorder the line around it.
fn needs_escape(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escape_with(text: &str, escape_character: impl Fn(char) -> String) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if needs_escape(character) {
            escaped += &escape_character(character);
        } else {
            escaped.push(character);
        }
    }
    escaped
}

fn escape_text(text: &str) -> String {
    escape_with(text, |character| character.escape_default().to_string())
}

/// Keeps the value of `json` and puts it on one line.
pub fn escape_json(json: &str) -> String {
    escape_with(json, |character| match character {
        // Valid JSON has these only between tokens, and all the others only inside strings.
        '\t' | '\n' | '\r' => " ".to_owned(),
        _ => format!("\\u{:04x}", u32::from(character)),
    })
}

/// Prints trusted text. A closed pipe is not an error: the reader has all that it needs.
pub fn print_line(text: &str) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Prints to standard error. Messages can quote a server, so they are escaped too.
pub fn print_diagnostic(message: &str) {
    for line in message.lines() {
        let _ = writeln!(io::stderr(), "{}", escape_text(line));
    }
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(&escape_json(&serde_json::to_string(value)?))
}

pub fn print_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<()> {
    print_rows([header.map(str::to_owned)].into_iter().chain(rows))
}

/// Prints one line for each pair of name and value.
pub fn print_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> Result<()> {
    print_rows(fields.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

fn print_rows<const N: usize>(rows: impl Iterator<Item = [String; N]>) -> Result<()> {
    // The last column bypasses the table, which would pad every row to the longest text and wrap
    // cells at 65,535 characters.
    let mut table = Table::new();
    let mut last_cells = Vec::new();
    for row in rows {
        let mut cells = row.iter().map(|cell| escape_text(cell));
        last_cells.extend(cells.next_back());
        table.add_row(cells);
    }
    for column in table.load_style(presets::NOTHING).column_iter_mut() {
        column.set_padding((0, 2));
    }
    let prefixes = table.lines().chain(std::iter::repeat(String::new()));
    let lines: Vec<String> =
        prefixes.zip(last_cells).map(|(prefix, cell)| prefix + &cell).collect();
    print_line(&lines.join("\n"))
}

pub fn format_progress(progress: Progress) -> String {
    format!("{}%", progress.done_bytes * 100 / progress.total_bytes.max(1))
}

pub fn join_values(values: &[impl Display]) -> String {
    values.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn control_characters_are_escaped_and_other_text_is_kept() {
        let escaped = escape_text("é \"日本\" \x1b[2J\u{9b}\u{202e}\n");
        assert_eq!(escaped, r#"é "日本" \u{1b}[2J\u{9b}\u{202e}\n"#);
    }

    #[test]
    fn escaped_json_has_the_same_value() {
        let json = "{\r\n\t\"key\": \"\u{7f}\u{9b}\u{202e}\\n\"}";
        let escaped = escape_json(json);
        assert!(!escaped.contains(needs_escape));
        assert_eq!(escaped.parse::<Value>().unwrap(), json.parse::<Value>().unwrap());
    }
}
