//! The operators of `Sequences`, on tuples and on strings.

use itertools::Itertools;

use super::check_set_size;
use crate::{Builtin, Diagnostic, Result, SymbolTable, Value, ValueKind};

pub fn apply_sequence_operator(builtin: Builtin, operands: &[Value]) -> Result<Value> {
    let elements = &**operands[0].expect_sequence()?;
    Ok(Value::Tuple(match (builtin, elements) {
        (Builtin::Len, _) => return Ok(Value::Int(elements.len() as i32)),
        (Builtin::Head | Builtin::Tail, []) => {
            let message = format!("{builtin:?} of the empty sequence is undefined");
            return Err(Diagnostic::invalid(None, message));
        }
        (Builtin::Head, [head, ..]) => return Ok(head.clone()),
        (Builtin::Tail, [_, tail @ ..]) => tail.into(),
        (Builtin::Append, _) => [elements, &operands[1..]].concat().into(),
        (Builtin::Concat, _) => {
            let suffix = operands[1].expect_sequence()?;
            check_set_size((elements.len() + suffix.len()) as f64)?;
            [elements, suffix].concat().into()
        }
        _ => {
            let (first, last) = (operands[1].expect_int()?, operands[2].expect_int()?);
            if first > last {
                [].into()
            } else if first >= 1 && last as usize <= elements.len() {
                elements[first as usize - 1..last as usize].into()
            } else {
                let length = elements.len();
                let message = format!("the SubSeq range {first}..{last} is not within 1..{length}");
                return Err(Diagnostic::invalid(None, message));
            }
        }
    }))
}

/// Applies a sequence operator to the UTF-16 code units of strings.
pub fn apply_string_operator(
    builtin: Builtin,
    operands: &[Value],
    symbols: &SymbolTable,
) -> Result<Value> {
    if builtin == Builtin::Concat && operands[1].get_kind() != ValueKind::String {
        return Err(operands[1].report_expected("a string"));
    }
    let sequences = operands.iter().map(|operand| match operand {
        Value::String(text) => Value::Tuple(
            text.as_str()
                .encode_utf16()
                .map(|unit| Value::Int(unit.into()))
                .collect(),
        ),
        _ => operand.clone(),
    });
    Ok(
        match apply_sequence_operator(builtin, &sequences.collect_vec())? {
            Value::Tuple(ref units) => {
                let units: Vec<_> = units
                    .iter()
                    .map(|it| it.expect_int().map(|it| it as u16))
                    .try_collect()?;
                Value::String(symbols.get_symbol(&String::from_utf16_lossy(&units)))
            }
            length => length,
        },
    )
}
