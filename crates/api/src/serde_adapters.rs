//! JSON representations that differ from a type's own serde implementation.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::marker::PhantomData;

use recallstore_model::{DateTime, EntityTag, KeyId, Origin, Timestamp, VectorId};
use serde::de::{Error, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A type whose JSON form is the string that `Display` writes.
pub(crate) trait TextForm: Display + Copy {
    const EXPECTED: &str;
    fn parse_text(text: &str) -> Option<Self>;
}

macro_rules! implement_text_form {
    ($type:ty, $expected:literal, $parse:expr) => {
        impl TextForm for $type {
            const EXPECTED: &str = $expected;

            fn parse_text(text: &str) -> Option<Self> {
                let parse: fn(&str) -> Option<Self> = $parse;
                parse(text)
            }
        }
    };
}

/// 0001-01-01T00:00:00Z, where the date types of Python and .NET start.
pub(crate) const MIN_DATE_TIME: DateTime = DateTime(-62_135_596_800_000_000);

implement_text_form!(
    DateTime,
    "an RFC 3339 timestamp with Z or an offset, from 0001-01-01T00:00Z to 9999-12-30T22:00Z",
    |text| DateTime::parse(text).filter(|date| *date >= MIN_DATE_TIME)
);
implement_text_form!(EntityTag, "an ETag", EntityTag::parse);
implement_text_form!(KeyId, "24 hexadecimal digits", |text| KeyId::parse(text));
implement_text_form!(Origin, "NAME.INCARNATION", |text| text.parse().ok());
implement_text_form!(Timestamp, "a decimal integer", |text| text.parse().ok().map(Timestamp));
implement_text_form!(VectorId, "32 hexadecimal digits", |text| {
    u128::from_str_radix(text, 16).ok().map(|number| VectorId(number.to_be_bytes()))
});

pub(crate) struct Text<T>(pub T);

impl<T: TextForm> Serialize for Text<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de, T: TextForm> Deserialize<'de> for Text<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(TextVisitor(PhantomData)).map(Self)
    }
}

/// Parses without copying the string, of which a search response has five for each result.
struct TextVisitor<T>(PhantomData<T>);

impl<T: TextForm> Visitor<'_> for TextVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
        T::parse_text(text).ok_or_else(|| E::invalid_value(Unexpected::Str(text), &T::EXPECTED))
    }
}

pub(crate) mod text {
    use super::*;

    pub fn serialize<T: TextForm, S: Serializer>(value: &T, output: S) -> Result<S::Ok, S::Error> {
        Text(*value).serialize(output)
    }

    pub fn deserialize<'de, T: TextForm, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        Ok(Text::deserialize(input)?.0)
    }
}

pub(crate) mod optional_text {
    use super::*;

    pub fn serialize<T: TextForm, S: Serializer>(
        value: &Option<T>,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        value.map(Text).serialize(output)
    }

    pub fn deserialize<'de, T: TextForm, D: Deserializer<'de>>(
        input: D,
    ) -> Result<Option<T>, D::Error> {
        Ok(Option::<Text<T>>::deserialize(input)?.map(|text| text.0))
    }
}

/// `None` means absent, and `Some(None)` means `null`.
pub(crate) mod nullable_text {
    use super::*;

    pub fn serialize<T: TextForm, S: Serializer>(
        value: &Option<Option<T>>,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        optional_text::serialize(&value.flatten(), output)
    }

    pub fn deserialize<'de, T: TextForm, D: Deserializer<'de>>(
        input: D,
    ) -> Result<Option<Option<T>>, D::Error> {
        optional_text::deserialize(input).map(Some)
    }
}

/// For a map whose values have a text form.
pub(crate) mod text_values {
    use super::*;

    pub fn serialize<K: Serialize, T: TextForm, S: Serializer>(
        map: &BTreeMap<K, T>,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        output.collect_map(map.iter().map(|(key, value)| (key, Text(*value))))
    }

    pub fn deserialize<'de, K: Deserialize<'de> + Ord, T: TextForm, D: Deserializer<'de>>(
        input: D,
    ) -> Result<BTreeMap<K, T>, D::Error> {
        let map = BTreeMap::<K, Text<T>>::deserialize(input)?;
        Ok(map.into_iter().map(|(key, text)| (key, text.0)).collect())
    }
}

/// Makes `None` mean "absent" only, by passing `null` on to `T`.
pub(crate) fn deserialize_present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(input).map(Some)
}

/// An unsigned integer that may be written as `10.0`, which JSON Schema counts as an integer.
pub(crate) struct Integer<T>(pub T);

impl<'de, T: TryFrom<u64>> Deserialize<'de> for Integer<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let number = serde_json::Number::deserialize(input)?;
        let is_integer =
            |value: &f64| value.fract() == 0.0 && (0.0..u64::MAX as f64).contains(value);
        let value = number.as_u64().or_else(|| Some(number.as_f64().filter(is_integer)? as u64));
        value.and_then(|value| value.try_into().ok()).map(Self).ok_or_else(|| {
            let bit_count = 8 * size_of::<T>();
            D::Error::custom(format!("`{number}` is not an unsigned {bit_count}-bit integer"))
        })
    }
}

pub(crate) fn deserialize_integer<'de, T: TryFrom<u64>, D: Deserializer<'de>>(
    input: D,
) -> Result<T, D::Error> {
    Ok(Integer::deserialize(input)?.0)
}

/// Accepts `null`, and an unsigned integer with or without a fraction of zero.
pub fn deserialize_optional_integer<'de, T: TryFrom<u64>, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::<Integer<T>>::deserialize(input)?.map(|integer| integer.0))
}

/// Stops at the first excess element, because decoded elements are much larger than their JSON.
pub(crate) fn deserialize_bounded<
    'de,
    T: Deserialize<'de>,
    D: Deserializer<'de>,
    const MAX_COUNT: usize,
>(
    input: D,
) -> Result<Vec<T>, D::Error> {
    input.deserialize_seq(BoundedVisitor::<T, MAX_COUNT>(PhantomData))
}

struct BoundedVisitor<T, const MAX_COUNT: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const MAX_COUNT: usize> Visitor<'de>
    for BoundedVisitor<T, MAX_COUNT>
{
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut elements = Vec::new();
        while let Some(element) = sequence.next_element()? {
            if elements.len() == MAX_COUNT {
                return Err(Error::custom(format!("the array has more than {MAX_COUNT} elements")));
            }
            elements.push(element);
        }
        Ok(elements)
    }
}

pub(crate) fn is_false(value: &bool) -> bool {
    !value
}
