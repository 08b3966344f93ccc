//! What the translation of each part of an algorithm needs to know about the whole.

use std::collections::HashMap;

use super::algorithm::{Algorithm, Declaration, Routine, StatementKind, VariableId};
use super::expression::Expression;
use super::names::Symbol;
use super::scope::Scope;
use super::text::Text;

pub const DEFAULT_VALUE: &str = "defaultInitValue";

pub struct Context<'a> {
    pub algorithm: &'a Algorithm,
    pub scope: &'a Scope,
    pub names: &'a HashMap<Symbol, String>,
    /// `pc` is omitted if it would be constant.
    pub has_pc: bool,
    /// The variables of the translation, in the order of `vars`.
    pub variables: Vec<&'a str>,
    /// How many of those are declared before the definitions of the algorithm.
    pub global_count: usize,
}

/// Whether the body of `routine` is one `while TRUE`.
pub fn is_endless(routine: &Routine) -> bool {
    matches!(&routine.body[..], [statement] if matches!(statement.kind, StatementKind::Loop))
}

pub fn quote_string(text: &str) -> Text {
    format!("\"{text}\"").into()
}

/// Returns the text of an expression in which no name is translated.
pub fn format_constant(expression: &Expression) -> Text {
    expression.format_operand(&|name| name.into())
}

/// Returns the initial value of `variable`, or its set of initial values.
pub fn format_initial_value(variable: &Declaration, translate_name: &dyn Fn(&str) -> Text) -> Text {
    (variable.value.as_ref()).map_or(DEFAULT_VALUE.into(), |it| it.format_operand(translate_name))
}

impl<'a> Context<'a> {
    pub fn new(
        algorithm: &'a Algorithm,
        scope: &'a Scope,
        names: &'a HashMap<Symbol, String>,
    ) -> Self {
        let is_one_step = |routine: &Routine| {
            is_endless(routine)
                && !routine.body[0].can_end_step()
                && routine.list_labels().all(|it| it.modifier.is_none())
        };
        let has_pc = algorithm.has_procedures() || !algorithm.routines.iter().all(is_one_step);
        let mut variables = Vec::from_iter(has_pc.then_some("pc"));
        variables.extend(algorithm.variables.iter().map(|it| it.name.as_str()));
        variables.extend(algorithm.has_procedures().then_some("stack"));
        let global_count = variables.len();
        let locals = (0..algorithm.routines.len()).flat_map(|index| scope.list_variables(index));
        variables.extend(locals.map(|id| names[&Symbol::Variable(id)].as_str()));
        Self {
            algorithm,
            scope,
            names,
            has_pc,
            variables,
            global_count,
        }
    }

    pub fn get_variable_name(&self, id: VariableId) -> &'a str {
        &self.names[&Symbol::Variable(id)]
    }

    pub fn get_routine_name(&self, routine_index: usize) -> &'a str {
        &self.names[&Symbol::Routine(routine_index)]
    }

    pub fn find_label(&self, routine_index: usize, name: &str) -> Option<&'a str> {
        let label = self
            .names
            .get(&Symbol::Label(routine_index, name.to_owned()));
        label.map(String::as_str)
    }

    /// Returns the name in the translation of a label that the routine has.
    pub fn get_label(&self, routine_index: usize, name: &str) -> &'a str {
        self.find_label(routine_index, name)
            .expect("each label has a name")
    }

    pub fn get_first_label(&self, routine_index: usize) -> &'a str {
        let label = self.algorithm.routines[routine_index].body[0]
            .label
            .as_ref();
        self.get_label(
            routine_index,
            &label.expect("a body starts with a label").name,
        )
    }

    /// Whether several processes can run the routine, so that its actions have the parameter `self`, and its
    /// variables are functions.
    pub fn has_parameter(&self, routine_index: usize) -> bool {
        let routine = &self.algorithm.routines[routine_index];
        routine
            .process
            .as_ref()
            .map_or(self.algorithm.has_processes(), |it| it.is_set)
    }

    /// Returns the identifier of the process that runs the routine, if there are processes.
    pub fn format_self(&self, routine_index: usize) -> Option<Text> {
        match self.has_parameter(routine_index) {
            true => Some("self".into()),
            false => (self.algorithm.routines[routine_index].process.as_ref())
                .map(|it| format_constant(&it.identifiers)),
        }
    }

    /// Applies the action `name` of the routine to `process`, if it has that parameter.
    pub fn format_action(
        &self,
        routine_index: usize,
        name: &str,
        process: impl Into<Text>,
    ) -> Text {
        match self.has_parameter(routine_index) {
            true => Text::from(name) + process.into().parenthesize(),
            false => name.into(),
        }
    }

    /// Returns the name in the translation of the variable that `name` denotes in the routine, and whether that
    /// is a function of the process.
    pub fn find_variable(&self, routine_index: usize, name: &str) -> Option<(&'a str, bool)> {
        let id = self.scope.find_variable(routine_index, name)?;
        Some((
            self.get_variable_name(id),
            id.0.is_some_and(|it| self.has_parameter(it)),
        ))
    }
}
