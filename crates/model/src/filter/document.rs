//! Path lookup in the metadata of one entry.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeMap;

use super::json::{decode_string, iter_members};
use super::value::Value;

/// A JSON value that is split and decoded on demand and at most once, so that a filter with
/// many conditions does not scan the metadata once per condition.
pub(super) struct Document<'a> {
    json: &'a [u8],
    members: OnceCell<BTreeMap<Cow<'a, [u8]>, Document<'a>>>,
    value: OnceCell<Value<'a>>,
}

impl<'a> Document<'a> {
    pub fn new(json: &'a [u8]) -> Self {
        Self { json, members: OnceCell::new(), value: OnceCell::new() }
    }

    pub fn find_value(&self, path: &str) -> Option<&Value<'a>> {
        let field = path.split('.').try_fold(self, Self::find_member)?;
        Some(field.value.get_or_init(|| Value::decode(field.json)))
    }

    fn find_member(&self, key: &str) -> Option<&Self> {
        let decode_member = |(key, value)| (decode_string(key), Self::new(value));
        let split_object = || iter_members(self.json).map(decode_member).collect();
        self.members.get_or_init(split_object).get(key.as_bytes())
    }
}
