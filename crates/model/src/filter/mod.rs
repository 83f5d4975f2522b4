//! MongoDB-style filters over a memory's metadata, dates and text.
//!
//! A filter is evaluated on one log entry, or on a group of index rows through [`Column`]s.
//! Both use the predicates of one module, so they cannot disagree about an operator.

mod bitmap;
mod column;
mod document;
mod json;
mod parser;
mod predicate;
mod value;

use std::sync::Arc;

pub use bitmap::Bitmap;
pub use column::Column;
use document::Document;
use predicate::Predicate;
use value::Value;

use crate::{DateTime, Entry, StoreError};

/// How many dates can be compared in the time that decoding one value takes.
const DATES_PER_DECODED_VALUE: usize = 16;

#[derive(Clone, Debug)]
pub struct Filter {
    json: Box<str>,
    root: Expression,
    condition_count: usize,
    has_text_condition: bool,
}

/// Only conditions are negated, so treating an undecidable condition as true can only add rows.
#[derive(Clone, Debug)]
enum Expression {
    All(Vec<Expression>),
    Any(Vec<Expression>),
    Condition(Condition),
}

#[derive(Clone, Debug)]
struct Condition {
    field: Field,
    predicate: Predicate,
    is_negated: bool,
}

#[derive(Clone, Debug)]
enum Field {
    /// A dotted path through nested objects.
    Metadata(Arc<str>),
    Date(DateField),
    Text,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateField {
    CreatedAt,
    UpdatedAt,
}

/// The filter data of at most `Bitmap::CAPACITY` rows. It does not include their text.
pub trait RowGroup {
    type Error;

    fn get_column(&mut self, path: &Arc<str>) -> Result<Arc<Column>, Self::Error>;
    fn get_date(&self, field: DateField, row: usize) -> DateTime;
    /// Reports the cost of one condition, in decoded values. An error ends the evaluation.
    fn record_work(&mut self, value_count: usize) -> Result<(), Self::Error>;
}

impl Filter {
    pub fn parse(json: &str) -> Result<Self, StoreError> {
        parser::parse_filter(json)
    }

    /// Whether the filter has no condition, as in `{}` or `{"$and": [{}]}`. Such a filter can
    /// still match nothing, as `{"$or": []}` does.
    pub fn is_empty(&self) -> bool {
        self.condition_count == 0
    }

    pub fn condition_count(&self) -> usize {
        self.condition_count
    }

    pub fn has_text_condition(&self) -> bool {
        self.has_text_condition
    }

    /// The text that was parsed, without surrounding whitespace.
    pub fn as_json(&self) -> &str {
        &self.json
    }

    pub fn matches_entry(&self, entry: Entry<'_>) -> bool {
        self.root.matches_entry(entry, &Document::new(entry.metadata().as_bytes()))
    }

    /// Returns the `candidates` that may match. The answer is exact for each row whose metadata
    /// is available, unless the filter has a text condition.
    pub fn select_rows<G: RowGroup>(
        &self,
        candidates: Bitmap,
        group: &mut G,
    ) -> Result<Bitmap, G::Error> {
        self.root.select_rows(candidates, group)
    }
}

impl Expression {
    fn matches_entry(&self, entry: Entry<'_>, metadata: &Document<'_>) -> bool {
        let is_match = |operand: &Self| operand.matches_entry(entry, metadata);
        match self {
            Self::All(operands) => operands.iter().all(is_match),
            Self::Any(operands) => operands.iter().any(is_match),
            Self::Condition(condition) => condition.matches_entry(entry, metadata),
        }
    }

    fn select_rows<G: RowGroup>(&self, rows: Bitmap, group: &mut G) -> Result<Bitmap, G::Error> {
        match self {
            _ if rows.is_empty() => Ok(rows),
            Self::All(operands) => {
                operands.iter().try_fold(rows, |rows, operand| operand.select_rows(rows, group))
            }
            Self::Any(operands) => operands.iter().try_fold(Bitmap::default(), |found, operand| {
                Ok(found | operand.select_rows(rows - found, group)?)
            }),
            Self::Condition(condition) => condition.select_rows(rows, group),
        }
    }
}

impl Condition {
    fn matches_entry(&self, entry: Entry<'_>, metadata: &Document<'_>) -> bool {
        let matches_value = |value: &Value<'_>| self.predicate.matches_value(value);
        let matches_date = |date| self.predicate.build_date_test()(date);
        let is_satisfied = match &self.field {
            Field::Metadata(path) => metadata.find_value(path).is_some_and(matches_value),
            Field::Date(DateField::CreatedAt) => matches_date(entry.created_at()),
            Field::Date(DateField::UpdatedAt) => matches_date(entry.updated_at()),
            Field::Text => matches_value(&Value::from_text(entry.text().as_bytes().into())),
        };
        is_satisfied != self.is_negated
    }

    fn select_rows<G: RowGroup>(&self, rows: Bitmap, group: &mut G) -> Result<Bitmap, G::Error> {
        match &self.field {
            Field::Metadata(path) => {
                let column = group.get_column(path)?;
                let (satisfied, decoded_count) = column.select_rows(&self.predicate);
                group.record_work(decoded_count)?;
                if self.is_negated {
                    return Ok(rows - satisfied);
                }
                Ok(rows & (satisfied | column.get_unknown_rows()))
            }
            Field::Date(field) => {
                let is_slow = self.predicate.needs_date_text();
                group
                    .record_work(rows.len() / if is_slow { 1 } else { DATES_PER_DECODED_VALUE })?;
                let matches_date = self.predicate.build_date_test();
                Ok(rows.filter(|row| matches_date(group.get_date(*field, row)) != self.is_negated))
            }
            Field::Text => Ok(rows),
        }
    }
}
