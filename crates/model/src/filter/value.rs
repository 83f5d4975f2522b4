//! Decoded JSON values, with the equality and the order that filters use.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BTreeMap;

use jiff::{SignedDuration, civil};

use super::json::{decode_string, iter_elements, iter_members};
use crate::DateTime;
use crate::limits::MAX_METADATA_DEPTH;

/// Bounds the recursion on unvalidated text. No operand is deep enough to observe the cut.
const MAX_DECODED_DEPTH: usize = MAX_METADATA_DEPTH + 2;

/// Values order by kind, then by content. Two values are equal exactly when `$eq` says so.
#[derive(Clone, Debug)]
pub(super) enum Value<'a> {
    Null,
    Boolean(bool),
    /// The nearest f64, and the exact magnitude if that is at least 2^53, where distinct integers
    /// share an f64. Rounding is monotonic, so the magnitude only breaks ties.
    Number(f64, Option<DecimalMagnitude>),
    /// A string in RFC 3339 form, with its distance from the Unix epoch.
    Instant(SignedDuration, Cow<'a, [u8]>),
    String(Cow<'a, [u8]>),
    Array(Vec<Value<'a>>),
    Object(BTreeMap<Vec<u8>, Value<'a>>),
}

/// The absolute value of a number literal that is at least 1. The derived order is the numeric one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DecimalMagnitude {
    integer_digit_count: i64,
    /// Without leading and trailing zeros.
    digits: Box<str>,
}

impl DecimalMagnitude {
    fn parse(literal: &str) -> Option<Self> {
        let literal = literal.trim_start_matches('-');
        let (mantissa, exponent) = literal.split_once(['e', 'E']).unwrap_or((literal, "0"));
        let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [integer, fraction].concat();
        let digits = digits.trim_start_matches('0');
        let exponent = i64::from(exponent.parse::<i32>().ok()?);
        Some(Self {
            integer_digit_count: digits.len() as i64 - fraction.len() as i64 + exponent,
            digits: digits.trim_end_matches('0').into(),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Null,
    Boolean,
    Number,
    Instant,
    String,
    Array,
    Object,
}

impl Kind {
    pub fn is_text(self) -> bool {
        matches!(self, Self::Instant | Self::String)
    }

    pub fn is_container(self) -> bool {
        matches!(self, Self::Array | Self::Object)
    }
}

impl<'a> Value<'a> {
    /// Decodes one value that has no surrounding whitespace. A malformed literal becomes null.
    pub fn decode(json: &'a [u8]) -> Self {
        Self::decode_to_depth(json, MAX_DECODED_DEPTH)
    }

    /// Like `decode`, but arrays and objects below `depth` levels are left empty.
    pub fn decode_to_depth(json: &'a [u8], depth: usize) -> Self {
        let decode_child = |json| Self::decode_to_depth(json, depth - 1);
        match json {
            [b'"', ..] => Self::from_text(decode_string(json)),
            [b'[', ..] if depth == 0 => Self::Array(Vec::new()),
            [b'{', ..] if depth == 0 => Self::Object(BTreeMap::new()),
            [b'[', ..] => Self::Array(iter_elements(json).map(decode_child).collect()),
            [b'{', ..] => Self::Object(
                iter_members(json)
                    .map(|(key, value)| (decode_string(key).into_owned(), decode_child(value)))
                    .collect(),
            ),
            b"true" => Self::Boolean(true),
            b"false" => Self::Boolean(false),
            _ => Self::decode_number(json).unwrap_or(Self::Null),
        }
    }

    fn decode_number(json: &[u8]) -> Option<Self> {
        let text = str::from_utf8(json).ok()?;
        let nearest = text.parse::<f64>().ok().filter(|number| number.is_finite())?;
        let is_large = nearest.abs() >= (1_u64 << f64::MANTISSA_DIGITS) as f64;
        let magnitude = if is_large { DecimalMagnitude::parse(text) } else { None };
        // Adding zero turns -0.0 into 0.0.
        Some(Self::Number(nearest + 0.0, magnitude))
    }

    pub fn from_text(text: Cow<'a, [u8]>) -> Self {
        match parse_instant(&text) {
            Some(instant) => Self::Instant(instant, text),
            None => Self::String(text),
        }
    }

    /// Returns the string that a client sees. Formatting is slow, so the text is left empty
    /// unless `needs_text` is true.
    pub fn from_date(date: DateTime, needs_text: bool) -> Self {
        let text = if needs_text { date.to_string() } else { String::new() };
        Self::Instant(SignedDuration::from_micros(date.0), text.into_bytes().into())
    }

    pub fn into_owned(self) -> Value<'static> {
        match self {
            Self::Null => Value::Null,
            Self::Boolean(boolean) => Value::Boolean(boolean),
            Self::Number(nearest, magnitude) => Value::Number(nearest, magnitude),
            Self::Instant(instant, text) => Value::Instant(instant, text.into_owned().into()),
            Self::String(text) => Value::String(text.into_owned().into()),
            Self::Array(values) => Value::Array(values.into_iter().map(Self::into_owned).collect()),
            Self::Object(members) => Value::Object(
                members.into_iter().map(|(key, value)| (key, value.into_owned())).collect(),
            ),
        }
    }

    #[inline]
    pub fn kind(&self) -> Kind {
        match self {
            Self::Null => Kind::Null,
            Self::Boolean(_) => Kind::Boolean,
            Self::Number(..) => Kind::Number,
            Self::Instant(..) => Kind::Instant,
            Self::String(_) => Kind::String,
            Self::Array(_) => Kind::Array,
            Self::Object(_) => Kind::Object,
        }
    }

    /// Returns an integer that never descends as values of one kind ascend, so that most
    /// comparisons need no value. For an instant it is the `DateTime`.
    #[inline]
    pub fn to_coarse_key(&self) -> i64 {
        match self {
            Self::Null | Self::Array(_) | Self::Object(_) => 0,
            Self::Boolean(boolean) => (*boolean).into(),
            Self::Number(nearest, _) => nearest.abs().to_bits() as i64 * nearest.signum() as i64,
            Self::Instant(instant, _) => instant.as_micros() as i64,
            Self::String(text) => {
                let prefix = std::array::from_fn(|index| text.get(index).copied().unwrap_or(0));
                i64::from_be_bytes(prefix) ^ i64::MIN
            }
        }
    }

    pub fn as_text(&self) -> Option<&[u8]> {
        match self {
            Self::Instant(_, text) | Self::String(text) => Some(text),
            _ => None,
        }
    }
}

impl Ord for Value<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Boolean(left), Self::Boolean(right)) => left.cmp(right),
            (Self::Number(left, left_magnitude), Self::Number(right, right_magnitude)) => {
                let order = left_magnitude.cmp(right_magnitude);
                left.total_cmp(right).then(if *left < 0.0 { order.reverse() } else { order })
            }
            (Self::Instant(left, _), Self::Instant(right, _)) => left.cmp(right),
            (Self::String(left), Self::String(right)) => left.cmp(right),
            (Self::Array(left), Self::Array(right)) => left.cmp(right),
            (Self::Object(left), Self::Object(right)) => left.cmp(right),
            _ => self.kind().cmp(&other.kind()),
        }
    }
}

impl PartialOrd for Value<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value<'_> {}

/// Parses exactly the RFC 3339 grammar, to nanoseconds. `jiff::Timestamp` does not fit: it also
/// accepts other ISO 8601 forms, and rejects the common sentinel 9999-12-31T23:59:59Z.
fn parse_instant(text: &[u8]) -> Option<SignedDuration> {
    const EPOCH: civil::DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);
    let (head, suffix) = text.split_first_chunk::<19>()?;
    let separators = [head[4], head[7], head[10], head[13], head[16]];
    if !matches!(separators, [b'-', b'-', b'T' | b't' | b' ', b':', b':']) {
        return None;
    }
    let (fraction, offset_minutes) = match *suffix {
        [ref fraction @ .., b'Z' | b'z'] => (fraction, 0),
        [ref fraction @ .., sign @ (b'+' | b'-'), hour_0, hour_1, b':', minute_0, minute_1] => {
            let hours = parse_digits(&[hour_0, hour_1]).filter(|hours| *hours < 24)?;
            let minutes = parse_digits(&[minute_0, minute_1]).filter(|minutes| *minutes < 60)?;
            (fraction, (hours * 60 + minutes) * if sign == b'-' { -1 } else { 1 })
        }
        _ => return None,
    };
    let nanoseconds = match fraction {
        [] => 0,
        [b'.', digits @ ..] if !digits.is_empty() && digits.iter().all(u8::is_ascii_digit) => {
            let digit_count = digits.len().min(9);
            parse_digits(&digits[..digit_count])? * 10_i32.pow(9 - digit_count as u32)
        }
        _ => return None,
    };
    let year = parse_digits(&head[..4])? as i16;
    let [month, day, hour, minute, second] =
        [5, 8, 11, 14, 17].map(|start| Some(parse_digits(&head[start..start + 2])? as i8));
    // A leap second counts as the second before it.
    let second = if second? == 60 { 59 } else { second? };
    let local = civil::DateTime::new(year, month?, day?, hour?, minute?, second, nanoseconds);
    Some(local.ok()?.duration_since(EPOCH) - SignedDuration::from_mins(offset_minutes.into()))
}

/// `digits` has at most 9 bytes.
pub(super) fn parse_digits(digits: &[u8]) -> Option<i32> {
    digits.iter().try_fold(0, |number, digit| {
        digit.is_ascii_digit().then(|| number * 10 + i32::from(digit - b'0'))
    })
}
