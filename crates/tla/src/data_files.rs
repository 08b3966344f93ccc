//! `JsonDeserialize` and `ndJsonDeserialize`: replaces each call with a constant file name by the file's value.

use std::collections::{HashMap, HashSet};

use fleetcheck_frontend::{Value as NeutralValue, parse_json};
use fleetcheck_model::CancellationToken;
use indexmap::IndexMap;

use crate::levels::{assign_level, assign_levels};
use crate::limits::grow_stack;
use crate::resolve::Formulas;
use crate::rewrite::{has_free_locals, list_callees};
use crate::{
    Builtin, DefinitionId, Diagnostic, Expr, ExprKind, Interpreter, Level, Result, Specification,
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
    /// Returns `None` unless `expression` is a constant.
    fn evaluate_constant(&self, expression: &Expr) -> Option<Result<Value>> {
        let is_constant = !has_free_locals(expression)
            && assign_level(&mut expression.clone(), &self.specification.definitions)
                == Level::Constant;
        let interpreter =
            Interpreter::with_cancellation_token(self.specification, self.stop.clone());
        is_constant.then(|| interpreter.evaluate(expression, &[], None, None))
    }

    fn replace_calls(&mut self, node: &mut Expr) -> Result<()> {
        // The file of a branch that a constant condition excludes need not exist.
        if let ExprKind::Builtin(Builtin::If, operands) = &mut node.kind
            && operands[1..].iter().any(|it| it.contains_node(&|it| matches!(it.kind, ExprKind::Call(id, _) if self.operators.contains_key(&id))))
            && let Some(Ok(Value::Bool(condition))) = self.evaluate_constant(&operands[0])
        {
            *node = operands.swap_remove(if condition { 1 } else { 2 });
            return self.replace_calls(node);
        }
        let mut result = Ok(());
        node.visit_children_mut(|child| {
            if result.is_ok() {
                result = grow_stack(|| self.replace_calls(child));
            }
        });
        result?;
        if let ExprKind::Call(id, arguments) = &node.kind
            && let (Some(&is_sequence), [.., argument]) = (self.operators.get(id), &arguments[..])
            && let Some(name) = self.evaluate_constant(argument).transpose()?
        {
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
        let sources = self
            .specification
            .sources
            .iter()
            .filter(|it| !is_builtin_source(it));
        let is_separator = |it: char| !it.is_alphanumeric() && it != '_';
        let words = HashSet::<_>::from_iter(sources.flat_map(|it| it.text.split(is_separator)));
        let is_key_used = |key: &str| key.split(is_separator).all(|it| words.contains(it));
        let value = parse_json(&(self.read_file)(name)?, is_sequence, &is_key_used)?;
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
