//! Finds the variable or procedure that a name denotes.

use std::collections::HashMap;

use super::algorithm::{Algorithm, VariableId};
use crate::{Diagnostic, Result, Span};

/// Holds the names as they are declared.
#[derive(Default)]
pub struct Scope {
    /// By the index of the routine that declares it, if it is not global, and its name.
    variables: HashMap<(Option<usize>, String), usize>,
    /// The routine with the first declaration of each variable that is not global.
    first_routines: HashMap<String, usize>,
    procedures: HashMap<String, usize>,
    /// By routine.
    variable_counts: Vec<usize>,
}

impl Scope {
    pub fn new(algorithm: &Algorithm) -> Result<Self> {
        let mut scope = Self::default();
        let report_duplicate = |name: &str, span| {
            Err(Diagnostic::invalid(
                span,
                format!("`{name}` is declared twice"),
            ))
        };
        let locals = algorithm
            .routines
            .iter()
            .enumerate()
            .map(|(index, it)| (Some(index), &it.variables));
        for (owner, variables) in [(None, &algorithm.variables)].into_iter().chain(locals) {
            for (index, variable) in variables.iter().enumerate() {
                let name = &variable.name;
                if name == "pc"
                    || name == "stack" && algorithm.has_procedures()
                    || name == "self" && algorithm.has_processes()
                {
                    let message = format!("`{name}` is reserved, and cannot be declared");
                    return Err(Diagnostic::invalid(variable.span, message));
                } else if scope.variables.contains_key(&(None, name.clone()))
                    || scope
                        .variables
                        .insert((owner, name.clone()), index)
                        .is_some()
                {
                    return report_duplicate(name, variable.span);
                } else if let Some(owner) = owner {
                    scope.first_routines.entry(name.clone()).or_insert(owner);
                }
            }
        }
        for (index, routine) in algorithm.routines.iter().enumerate() {
            scope.variable_counts.push(routine.variables.len());
            if routine.is_procedure
                && scope
                    .procedures
                    .insert(routine.name.clone(), index)
                    .is_some()
            {
                return report_duplicate(&routine.name, routine.span);
            }
        }
        Ok(scope)
    }

    /// A routine can also use the variables of the others.
    pub fn find_variable(&self, routine_index: usize, name: &str) -> Option<VariableId> {
        let find = |owner| Some((owner, *self.variables.get(&(owner, name.to_owned()))?));
        (find(Some(routine_index)).or_else(|| find(None)))
            .or_else(|| find(Some(*self.first_routines.get(name)?)))
    }

    pub fn list_variables(&self, routine_index: usize) -> impl Iterator<Item = VariableId> + use<> {
        (0..self.variable_counts[routine_index]).map(move |index| (Some(routine_index), index))
    }

    /// Returns the index of the routine that the statement at `span` calls.
    pub fn find_procedure(&self, name: &str, span: Span) -> Result<usize> {
        (self.procedures.get(name).copied())
            .ok_or_else(|| Diagnostic::invalid(span, format!("`{name}` is no procedure")))
    }
}
