//! Splits JSON text into the text of its members and elements, without decoding them.
//!
//! Nothing here validates. Malformed text, which only a faulty peer can store, gives some
//! deterministic result in linear time.

use std::borrow::Cow;

/// Yields the quoted key and the value of each member. Yields nothing unless `json` is an object.
#[inline]
pub(super) fn iter_members(json: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let (mut scanner, mut separator) = (Scanner { json, offset: 0 }, b'{');
    std::iter::from_fn(move || {
        let key = scanner.take_value_after(std::mem::replace(&mut separator, b','))?;
        Some((key, scanner.take_value_after(b':')?))
    })
}

/// Yields each element. Yields nothing unless `json` is an array.
#[inline]
pub(super) fn iter_elements(json: &[u8]) -> impl Iterator<Item = &[u8]> {
    let (mut scanner, mut separator) = (Scanner { json, offset: 0 }, b'[');
    std::iter::from_fn(move || scanner.take_value_after(std::mem::replace(&mut separator, b',')))
}

/// Returns the UTF-8 content of a quoted string.
#[inline]
pub(super) fn decode_string(json: &[u8]) -> Cow<'_, [u8]> {
    match json {
        [b'"', content @ .., b'"'] if content.iter().all(|byte| *byte != b'\\') => content.into(),
        _ => decode_escaped_string(json).into(),
    }
}

#[cold]
fn decode_escaped_string(json: &[u8]) -> Vec<u8> {
    serde_json::from_slice::<String>(json).unwrap_or_default().into_bytes()
}

struct Scanner<'a> {
    json: &'a [u8],
    offset: usize,
}

impl<'a> Scanner<'a> {
    #[inline(always)]
    fn take_value_after(&mut self, separator: u8) -> Option<&'a [u8]> {
        self.take_token_byte().filter(|byte| *byte == separator)?;
        let first_byte = self.take_token_byte()?;
        let start = self.offset - 1;
        match first_byte {
            b'"' => self.skip_string()?,
            b'[' | b'{' => self.skip_container()?,
            b']' | b'}' => return None,
            _ => self.skip_literal(),
        }
        self.json.get(start..self.offset)
    }

    #[inline(always)]
    fn take_byte(&mut self) -> Option<u8> {
        let byte = *self.json.get(self.offset)?;
        self.offset += 1;
        Some(byte)
    }

    /// Takes the next byte that is not whitespace.
    #[inline(always)]
    fn take_token_byte(&mut self) -> Option<u8> {
        std::iter::from_fn(|| self.take_byte()).find(|byte| *byte > b' ')
    }

    #[inline(always)]
    fn skip_string(&mut self) -> Option<()> {
        loop {
            match self.take_byte()? {
                b'"' => return Some(()),
                b'\\' => self.offset += 1,
                _ => {}
            }
        }
    }

    #[inline(always)]
    fn skip_container(&mut self) -> Option<()> {
        let mut depth = 1_usize;
        while depth > 0 {
            match self.take_byte()? {
                b'"' => self.skip_string()?,
                b'[' | b'{' => depth += 1,
                b']' | b'}' => depth -= 1,
                _ => {}
            }
        }
        Some(())
    }

    #[inline(always)]
    fn skip_literal(&mut self) {
        while !matches!(self.json.get(self.offset), None | Some(..=b' ' | b',' | b']' | b'}')) {
            self.offset += 1;
        }
    }
}
