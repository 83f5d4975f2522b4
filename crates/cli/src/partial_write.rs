//! Marks the failure of a command that writes with several requests.

use std::fmt;

/// The context of an error that follows other requests of its command. A refusal then does not
/// mean that the command has written nothing.
#[derive(Debug)]
pub struct PartialWrite(pub String);

impl fmt::Display for PartialWrite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
