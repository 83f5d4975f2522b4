//! Named measurements, printed as one line of text or JSON.

use std::fmt::{self, Display, Formatter};

use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

pub struct Figures {
    label: String,
    values: Vec<(&'static str, f64)>,
}

impl Figures {
    pub fn new(label: impl Into<String>) -> Self {
        Self { label: label.into(), values: Vec::new() }
    }

    /// `None` is a value that this system cannot measure, and is omitted.
    pub fn with(mut self, name: &'static str, value: impl Into<Option<f64>>) -> Self {
        self.values.extend(value.into().map(|value| (name, value)));
        self
    }
}

impl Display for Figures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:", self.label)?;
        for (name, value) in &self.values {
            let precision = if value.fract() == 0.0 || *value >= 100.0 { 0 } else { 2 };
            write!(formatter, " {name}={value:.precision$}")?;
        }
        Ok(())
    }
}

impl Serialize for Figures {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("label", &self.label)?;
        self.values.iter().try_for_each(|(name, value)| map.serialize_entry(name, value))?;
        map.end()
    }
}
