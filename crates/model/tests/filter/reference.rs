//! A plain evaluator over `serde_json::Value` that shares no code with the product's.

use std::cmp::Ordering;

use serde_json::Value;

/// `memory` is the metadata with the members `$text`, `$created_at` and `$updated_at` added.
pub fn matches_filter(filter: &Value, memory: &Value) -> bool {
    let is_match = |filter| matches_filter(filter, memory);
    filter.as_object().unwrap().iter().all(|(key, argument)| match key.as_str() {
        "$and" => argument.as_array().unwrap().iter().all(is_match),
        "$or" => argument.as_array().unwrap().iter().any(is_match),
        "$not" => !is_match(argument),
        path => {
            let field = &find_values(memory, "", path);
            let test_field = if path.ends_with("_at") { test_date } else { test_field };
            match argument.as_object() {
                Some(tests) if tests.keys().any(|key| key.starts_with('$')) => {
                    tests.iter().all(|(operator, operand)| test_field(field, operator, operand))
                }
                _ => test_field(field, "$eq", argument),
            }
        }
    })
}

/// Visits every nested member, and returns those whose full name is `path`.
fn find_values<'a>(parent: &'a Value, prefix: &str, path: &str) -> Vec<&'a Value> {
    let mut values = Vec::new();
    for (key, value) in parent.as_object().into_iter().flatten() {
        values.extend((format!("{prefix}{key}") == path).then_some(value));
        values.extend(find_values(value, &format!("{prefix}{key}."), path));
    }
    values
}

/// Handles only the characters that the generator uses.
fn fold_case(text: &str) -> String {
    text.to_uppercase().replace("E\u{301}", "É")
}

/// A year, month or day equals the dates whose text starts with it.
fn test_date(field: &[&Value], operator: &str, operand: &Value) -> bool {
    match (operator, operand.as_str()) {
        ("$eq", Some(period)) if period.len() <= 10 => {
            field[0].as_str().unwrap().starts_with(period)
        }
        ("$ne", _) => !test_date(field, "$eq", operand),
        ("$in", _) => operand.as_array().unwrap().iter().any(|item| test_date(field, "$eq", item)),
        ("$nin", _) => !test_date(field, "$in", operand),
        _ => test_field(field, operator, operand),
    }
}

fn test_field(field: &[&Value], operator: &str, operand: &Value) -> bool {
    let elements = field.iter().filter_map(|value| value.as_array()).flatten();
    let mut values = field.iter().copied().chain(elements.clone());
    let mut orders = values.clone().filter_map(|value| compare_scalars(value, operand));
    let mut texts = field.iter().filter_map(|value| value.as_str());
    match operator {
        "$exists" => field.is_empty() != *operand,
        "$eq" => values.any(|value| are_equal(value, operand)),
        "$ne" => !test_field(field, "$eq", operand),
        "$in" => operand.as_array().unwrap().iter().any(|item| test_field(field, "$eq", item)),
        "$nin" => !test_field(field, "$in", operand),
        "$gt" => orders.any(Ordering::is_gt),
        "$gte" => orders.any(Ordering::is_ge),
        "$lt" => orders.any(Ordering::is_lt),
        "$lte" => orders.any(Ordering::is_le),
        "$contains" => {
            elements.clone().any(|element| are_equal(element, operand))
                || operand.as_str().is_some_and(|part| texts.any(|text| text.contains(part)))
        }
        "$icontains" => {
            let part = fold_case(operand.as_str().unwrap());
            elements.filter_map(Value::as_str).any(|element| fold_case(element) == part)
                || texts.any(|text| fold_case(text).contains(&part))
        }
        _ => panic!("unknown operator {operator}"),
    }
}

fn are_equal(left: &Value, right: &Value) -> bool {
    match (left, right) {
        (Value::Null, Value::Null) => true,
        (Value::Array(left), Value::Array(right)) => {
            left.len() == right.len()
                && left.iter().zip(right).all(|(left, right)| are_equal(left, right))
        }
        (Value::Object(left), Value::Object(right)) => {
            left.len() == right.len()
                && left
                    .keys()
                    .all(|key| right.contains_key(key) && are_equal(&left[key], &right[key]))
        }
        _ => compare_scalars(left, right) == Some(Ordering::Equal),
    }
}

fn compare_scalars(left: &Value, right: &Value) -> Option<Ordering> {
    match (left, right) {
        (Value::Bool(left), Value::Bool(right)) => Some(left.cmp(right)),
        (Value::Number(left), Value::Number(right)) => {
            // Every generated number is a multiple of one half.
            let [left, right] = [left, right].map(|number| match number.as_i128() {
                Some(integer) => integer * 2,
                None => (number.as_f64().unwrap() * 2.0) as i128,
            });
            Some(left.cmp(&right))
        }
        (Value::String(left), Value::String(right)) => {
            match [left, right].map(|text| text.parse::<jiff::Timestamp>()) {
                [Ok(left), Ok(right)] => Some(left.as_nanosecond().cmp(&right.as_nanosecond())),
                _ => Some(left.cmp(right)),
            }
        }
        _ => None,
    }
}
