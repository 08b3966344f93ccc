//! `JsonDeserialize` and `ndJsonDeserialize`: replaces each call with a constant file name by the file's value.

use std::collections::HashMap;

use fleetcheck_frontend::{Value as NeutralValue, parse_json_values};
use fleetcheck_model::CancellationToken;
use indexmap::IndexMap;

use crate::levels::{assign_level, assign_levels};
use crate::limits::grow_stack;
use crate::resolve::Formulas;
use crate::rewrite::{has_free_locals, list_callees};
use crate::{
    DefinitionId, Diagnostic, Expr, ExprKind, Interpreter, Level, Result, Specification,
    SymbolTable, Value, is_builtin_source,
};

/// Returns the text of the file with the given name, or the reason why it cannot be read.
pub type DataReader<'a> = dyn FnMut(&str) -> std::result::Result<String, String> + 'a;

/// The end of the names of both operators.
pub(crate) const OPERATOR_SUFFIX: &str = "JsonDeserialize";

struct Binder<'a, 'b> {
    specification: &'a mut Specification,
    /// The definitions of the operators, each with whether it reads a sequence of values.
    operators: HashMap<DefinitionId, bool>,
    read_file: &'a mut DataReader<'b>,
    stop: &'a CancellationToken,
}

/// Reads only the files that the assumptions and `formulas` use. A call whose argument is no constant stays unsupported.
pub(crate) fn bind_data_files(
    specification: &mut Specification,
    formulas: &Formulas,
    read_file: &mut DataReader,
    stop: &CancellationToken,
) -> Result<()> {
    let definitions = specification.definitions.iter().enumerate();
    let builtins = definitions
        .filter(|(_, it)| is_builtin_source(&specification.sources[it.body.span.file as usize]));
    let operators = HashMap::from_iter(
        builtins.filter_map(|(id, it)| Some((id, it.name.strip_suffix(OPERATOR_SUFFIX)? == "nd"))),
    );
    if operators.is_empty() {
        return Ok(());
    }
    assign_levels(&mut specification.definitions);
    let roots = formulas
        .values()
        .chain(specification.assumptions.iter().map(|it| &it.formula));
    let used_ids = itertools::sorted(list_callees(&specification.definitions, roots));
    let mut binder = Binder {
        specification,
        operators,
        read_file,
        stop,
    };
    for id in used_ids {
        let mut body = binder.specification.definitions[id].body.clone();
        binder.replace_calls(&mut body)?;
        binder.specification.definitions[id].body = body;
    }
    for index in 0..binder.specification.assumptions.len() {
        let mut formula = binder.specification.assumptions[index].formula.clone();
        binder.replace_calls(&mut formula)?;
        binder.specification.assumptions[index].formula = formula;
    }
    Ok(())
}

impl Binder<'_, '_> {
    fn replace_calls(&mut self, node: &mut Expr) -> Result<()> {
        let mut result = Ok(());
        node.visit_children_mut(|child| {
            if result.is_ok() {
                result = grow_stack(|| self.replace_calls(child));
            }
        });
        result?;
        if let ExprKind::Call(id, arguments) = &node.kind
            && let (Some(&is_sequence), [.., argument]) = (self.operators.get(id), &arguments[..])
            && !has_free_locals(argument)
            && assign_level(&mut argument.clone(), &self.specification.definitions)
                == Level::Constant
        {
            let interpreter =
                Interpreter::with_cancellation_token(self.specification, self.stop.clone());
            let name = interpreter.evaluate(argument, &[], None, None)?;
            drop(interpreter);
            let value = match &name {
                Value::String(name) => (self.read_value(name.as_str(), is_sequence))
                    .map_err(|reason| format!("cannot read {}: {reason}", name.as_str())),
                other => Err(format!(
                    "the name of a file must be a string, not {}",
                    other.abbreviate()
                )),
            };
            node.kind = ExprKind::Constant(
                value.map_err(|message| Diagnostic::invalid(node.span, message))?,
            );
        }
        Ok(())
    }

    fn read_value(&mut self, name: &str, is_sequence: bool) -> std::result::Result<Value, String> {
        let mut values = parse_json_values(&(self.read_file)(name)?)?;
        let value = match (is_sequence, values.len()) {
            (true, _) => NeutralValue::Sequence(values),
            (false, 1) => values.remove(0),
            (false, count) => return Err(format!("it has {count} JSON values instead of one")),
        };
        Ok(convert_value(&value, &mut self.specification.symbols))
    }
}

/// As in TLC, new strings rank in the order of the file, and the last of equal keys counts.
fn convert_value(value: &NeutralValue, symbols: &mut SymbolTable) -> Value {
    match value {
        NeutralValue::Boolean(value) => Value::Bool(*value),
        NeutralValue::Integer(value) => Value::Int(*value as i32),
        NeutralValue::String(text) => Value::String(symbols.declare_symbol(text)),
        NeutralValue::Sequence(items) => {
            Value::Tuple(items.iter().map(|it| convert_value(it, symbols)).collect())
        }
        NeutralValue::Record(fields) => {
            let pairs = (fields.iter()).map(|(key, value)| {
                (
                    Value::String(symbols.declare_symbol(key)),
                    convert_value(value, symbols),
                )
            });
            Value::from_pairs(IndexMap::<_, _>::from_iter(pairs))
        }
        _ => unreachable!("JSON has no other values"),
    }
}
