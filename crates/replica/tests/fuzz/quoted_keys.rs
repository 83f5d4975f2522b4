//! Release 0.2.0 stored a timestamped key in quotes as an opaque one, so its repeat was a new write.

use recallstore_model::{TimestampedKey, Token};
use recallstore_replica::{MemoryInput, Operation, WriteAction, WriteOptions};

use crate::harness::{ASSISTANTS, Harness, START_TIME};

#[test]
fn a_quoted_key_finds_the_attempt_that_was_stored_with_its_quotes() {
    let harness = Harness::start();
    let add_and_count = |key: String, has_quoted_key| {
        let action = WriteAction::Batch(vec![Operation::Add { memory: MemoryInput::default() }]);
        let idempotency_key = Some(key.into_bytes());
        let options = WriteOptions { idempotency_key, has_quoted_key, ..WriteOptions::default() };
        harness.send_write(ASSISTANTS[0], action, options);
        harness.list_memories(None, &Token::default()).unwrap().len()
    };
    let key = TimestampedKey::format(START_TIME, "n");
    assert_eq!(add_and_count(format!("\"{key}\""), false), 1);
    assert_eq!(add_and_count(key.clone(), true), 1);
    assert_eq!(add_and_count(key, false), 2);
}
