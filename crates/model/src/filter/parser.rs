//! Parses and validates a filter, and moves its negations down to the conditions.

use std::cmp::Ordering;

use super::json::{decode_string, iter_elements, iter_members};
use super::period::{join_periods, parse_calendar_period, parse_period};
use super::predicate::{Predicate, fold_case};
use super::value::{Kind, Value};
use super::{ColumnName, Condition, Expression, Field, Filter};
use crate::StoreError;
use crate::limits::{
    MAX_FILTER_BYTES, MAX_FILTER_CONDITIONS, MAX_FILTER_CONVERSIONS, MAX_FILTER_DEPTH,
    MAX_FILTER_VALUES, MAX_METADATA_BYTES, MAX_METADATA_DEPTH, check_range,
};
use crate::metadata::{abbreviate_text, build_type_error, measure_depth};

type ParseResult<T> = Result<T, StoreError>;

/// No filter within the other limits needs more objects. Only empty ones can exceed this.
const MAX_FILTER_OBJECTS: usize = MAX_FILTER_CONDITIONS * MAX_FILTER_DEPTH;

pub(super) fn parse_filter(json: &str) -> ParseResult<Filter> {
    let json = json.trim_ascii();
    check_range("filter size in bytes", json.len(), 0, MAX_FILTER_BYTES)?;
    measure_depth("filter", json.as_bytes())?;
    let mut parser = Parser::default();
    let root = parser.parse_object("filter", json.as_bytes(), 1, false)?;
    let Parser { condition_count, has_text_condition, .. } = parser;
    Ok(Filter { json: json.into(), root, condition_count, has_text_condition })
}

#[derive(Default)]
struct Parser {
    object_count: usize,
    condition_count: usize,
    conversion_count: usize,
    listed_value_count: usize,
    has_text_condition: bool,
}

impl Parser {
    fn parse_object(
        &mut self,
        subject: &str,
        json: &[u8],
        depth: usize,
        is_negated: bool,
    ) -> ParseResult<Expression> {
        check_range("filter depth in levels", depth, 1, MAX_FILTER_DEPTH)?;
        increment_count(&mut self.object_count, MAX_FILTER_OBJECTS, "nested filters")?;
        if !json.starts_with(b"{") {
            return Err(build_type_error(subject, json, "an object"));
        }
        let mut operands = Vec::new();
        for (key, value) in iter_members(json) {
            operands.push(match &*String::from_utf8_lossy(&decode_string(key)) {
                "$not" => self.parse_object("filter $not", value, depth + 1, !is_negated)?,
                operator @ ("$and" | "$or") => {
                    if !value.starts_with(b"[") {
                        let subject = format!("filter {operator}");
                        return Err(build_type_error(&subject, value, "an array of filters"));
                    }
                    let subject = format!("an element of filter {operator}");
                    let operands = iter_elements(value)
                        .map(|json| self.parse_object(&subject, json, depth + 1, is_negated))
                        .collect::<ParseResult<_>>()?;
                    combine_operands(operands, (operator == "$and") != is_negated)
                }
                name => self.parse_field(name, value, is_negated)?,
            });
        }
        Ok(combine_operands(operands, !is_negated))
    }

    fn parse_field(
        &mut self,
        name: &str,
        json: &[u8],
        is_negated: bool,
    ) -> ParseResult<Expression> {
        let field = parse_field_name(name)?;
        self.has_text_condition |= matches!(field, Field::Text);
        let mut parse_condition = |operator: &[u8], json| {
            increment_count(&mut self.condition_count, MAX_FILTER_CONDITIONS, "conditions")?;
            let (predicate, is_negative) =
                self.parse_predicate(Operand { name, operator, json })?;
            if predicate.needs_term_conversion() && !matches!(field, Field::Text) {
                let subject = "metadata conditions with $icontains or an array or object operand";
                increment_count(&mut self.conversion_count, MAX_FILTER_CONVERSIONS, subject)?;
            }
            let is_negated = is_negated != is_negative;
            Ok(Expression::Condition(Condition { field: field.clone(), predicate, is_negated }))
        };
        if !iter_members(json).any(|(key, _)| decode_string(key).starts_with(b"$")) {
            return parse_condition(b"$eq", json);
        }
        let conditions = iter_members(json)
            .map(|(operator, operand)| parse_condition(&decode_string(operator), operand));
        Ok(combine_operands(conditions.collect::<ParseResult<_>>()?, !is_negated))
    }

    /// Also returns whether the operator is the negation of the predicate.
    fn parse_predicate(&mut self, operand: Operand<'_>) -> ParseResult<(Predicate, bool)> {
        let Operand { name, operator, json } = operand;
        let predicate = match operator {
            b"$eq" | b"$ne" => operand.parse_equality(vec![operand])?,
            b"$in" | b"$nin" => operand.parse_equality(self.split_list(operand)?)?,
            b"$gt" => operand.parse_comparison(Ordering::Greater, false)?,
            b"$gte" => operand.parse_comparison(Ordering::Greater, true)?,
            b"$lt" => operand.parse_comparison(Ordering::Less, false)?,
            b"$lte" => operand.parse_comparison(Ordering::Less, true)?,
            b"$exists" => match operand.decode_value()? {
                Value::Boolean(exists) => return Ok((Predicate::Exists, !exists)),
                _ => return Err(operand.build_type_error("true or false")),
            },
            b"$contains" => Predicate::Contains(operand.decode_value()?),
            b"$icontains" if json.starts_with(b"\"") => {
                Predicate::ContainsIgnoringCase(fold_case(&decode_string(json)))
            }
            b"$icontains" => return Err(operand.build_type_error("a string")),
            _ => {
                return Err(StoreError::invalid_request(format!(
                    "filter field {:?} has the unknown operator {:?}; the operators are $eq, $ne, \
                     $gt, $gte, $lt, $lte, $in, $nin, $exists, $contains and $icontains",
                    abbreviate_text(name.as_bytes()),
                    abbreviate_text(operator),
                )));
            }
        };
        Ok((predicate, matches!(operator, b"$ne" | b"$nin")))
    }

    fn split_list<'a>(&mut self, operand: Operand<'a>) -> ParseResult<Vec<Operand<'a>>> {
        if !operand.json.starts_with(b"[") {
            return Err(operand.build_type_error("an array"));
        }
        let mut elements = Vec::new();
        for json in iter_elements(operand.json) {
            increment_count(&mut self.listed_value_count, MAX_FILTER_VALUES, "listed values")?;
            elements.push(Operand { json, ..operand });
        }
        Ok(elements)
    }
}

/// The JSON text of an operand, with the field name and the operator for error messages.
#[derive(Clone, Copy)]
struct Operand<'a> {
    name: &'a str,
    operator: &'a [u8],
    json: &'a [u8],
}

impl Operand<'_> {
    fn decode_value(self) -> ParseResult<Value<'static>> {
        if measure_depth("filter", self.json)? > MAX_METADATA_DEPTH {
            return Err(self.build_type_error(&format!("at most {MAX_METADATA_DEPTH} levels deep")));
        }
        let value = Value::decode(self.json).into_owned();
        if self.name != "$id" || self.operator == b"$exists" {
            return Ok(value);
        }
        // An id that looks like a timestamp is still compared as a string.
        let text = value.as_text().ok_or_else(|| self.build_type_error("a string"))?;
        Ok(Value::String(text.to_vec().into()))
    }

    fn is_for_date(self) -> bool {
        matches!(self.name, "$created_at" | "$updated_at")
    }

    /// Returns the test for any of `elements`, which are operands of the same field.
    fn parse_equality(self, elements: Vec<Self>) -> ParseResult<Predicate> {
        if self.is_for_date() {
            let parse_element = |element: Self| {
                parse_period(&element.decode_value()?).ok_or_else(|| element.build_date_error())
            };
            let periods = elements.into_iter().map(parse_element).collect::<ParseResult<_>>()?;
            return Ok(Predicate::InPeriods(join_periods(periods)));
        }
        let mut values: Vec<_> =
            elements.into_iter().map(Self::decode_value).collect::<ParseResult<_>>()?;
        values.sort_unstable();
        values.dedup();
        Ok(Predicate::OneOf(values))
    }

    fn parse_comparison(self, direction: Ordering, is_inclusive: bool) -> ParseResult<Predicate> {
        let operand = self.decode_value()?;
        if self.is_for_date() && operand.kind() != Kind::Instant {
            let period = operand.as_text().and_then(parse_calendar_period);
            let start = period.ok_or_else(|| self.build_date_error())?.start;
            // A period orders before each of its instants, so it equals none of them.
            let operand = Value::Instant(start, Default::default());
            return Ok(Predicate::Compare { operand, direction, is_inclusive: direction.is_gt() });
        }
        if operand.kind() == Kind::Null || operand.kind().is_container() {
            return Err(self.build_type_error("a number, a string or a boolean"));
        }
        Ok(Predicate::Compare { operand, direction, is_inclusive })
    }

    fn build_date_error(self) -> StoreError {
        self.build_type_error(
            "an RFC 3339 timestamp with Z or an offset, or a UTC date as YYYY[-MM[-DD]]",
        )
    }

    fn build_type_error(self, expected: &str) -> StoreError {
        let [operator, name] = [self.operator, self.name.as_bytes()].map(abbreviate_text);
        build_type_error(&format!("{operator} of filter field {name:?}"), self.json, expected)
    }
}

fn parse_field_name(name: &str) -> ParseResult<Field> {
    check_range("filter field length in bytes", name.len(), 0, MAX_METADATA_BYTES)?;
    match name {
        "$created_at" => Ok(Field::Column(ColumnName::CreatedAt)),
        "$updated_at" => Ok(Field::Column(ColumnName::UpdatedAt)),
        "$id" => Ok(Field::Id),
        "$text" => Ok(Field::Text),
        _ if name.starts_with('$') => Err(StoreError::invalid_request(format!(
            "filter has the unknown key {:?}; the keys that start with $ are $and, $or, $not, \
             $id, $created_at, $updated_at and $text",
            abbreviate_text(name.as_bytes()),
        ))),
        _ => Ok(Field::Column(ColumnName::Metadata(name.into()))),
    }
}

fn combine_operands(operands: Vec<Expression>, is_conjunction: bool) -> Expression {
    match <[Expression; 1]>::try_from(operands) {
        Ok([operand]) => operand,
        Err(operands) if is_conjunction => Expression::All(operands),
        Err(operands) => Expression::Any(operands),
    }
}

fn increment_count(count: &mut usize, limit: usize, subject: &str) -> ParseResult<()> {
    *count += 1;
    if *count > limit {
        return Err(StoreError::invalid_request(format!("filter has more than {limit} {subject}")));
    }
    Ok(())
}
