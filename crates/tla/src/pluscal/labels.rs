//! The labelling rules: checks the labels of an algorithm, or adds the missing ones.

use std::collections::HashSet;

use itertools::Itertools;

use super::algorithm::StatementKind::{Assign, Call, Either, Goto, If, Loop, Return, While, With};
use super::algorithm::{Algorithm, Label, Statement, VariableId, list_statements};
use super::options::Options;
use super::scope::Scope;
use crate::limits::grow_stack;
use crate::{Diagnostic, Result};

type Variables = HashSet<VariableId>;

struct Labeler<'a> {
    scope: &'a Scope,
    routine_index: usize,
    /// The prefix of added labels, or `None` if a missing label is an error.
    prefix: Option<&'a str>,
    used_names: HashSet<String>,
    last_number: usize,
}

/// Labels are added if `options` say so, or if the algorithm has neither processes nor labels.
pub fn complete_labels(algorithm: &mut Algorithm, scope: &Scope, options: &Options) -> Result<()> {
    let labels = algorithm.routines.iter().flat_map(|it| it.list_labels());
    let used_names = HashSet::<String>::from_iter(labels.map(|it| it.name.clone()));
    let adds_labels = options.adds_labels || used_names.is_empty() && !algorithm.has_processes();
    let mut labeler = Labeler {
        scope,
        routine_index: 0,
        prefix: adds_labels.then(|| options.label_prefix.as_deref().unwrap_or("Lbl_")),
        used_names,
        last_number: 0,
    };
    // The numbers start in the processes, if there are any.
    let routines = algorithm.routines.iter_mut().enumerate();
    for (index, routine) in routines.sorted_by_key(|it| it.1.process.is_none()) {
        labeler.routine_index = index;
        labeler.require_label(&mut routine.body[0], "it is the first of its body")?;
        labeler.label_block(&mut routine.body, &mut Variables::new(), false)?;
    }
    Ok(())
}

impl Labeler<'_> {
    fn require_label(&mut self, statement: &mut Statement, reason: &str) -> Result<()> {
        while statement.label.is_none() {
            let Some(prefix) = self.prefix else {
                let message = format!("this statement needs a label, because {reason}");
                return Err(Diagnostic::invalid(statement.span, message));
            };
            self.last_number += 1;
            let name = format!("{prefix}{}", self.last_number);
            let label = Label {
                name,
                modifier: None,
                span: statement.span,
            };
            statement.label = Some(label).filter(|it| !self.used_names.contains(&it.name));
        }
        Ok(())
    }

    /// `assigned` holds the variables that the current step may have assigned.
    fn label_block(
        &mut self,
        block: &mut [Statement],
        assigned: &mut Variables,
        is_in_with: bool,
    ) -> Result<()> {
        let assigned_before_block = assigned.clone();
        for index in 0..block.len() {
            let (previous, statement) = (index.checked_sub(1).map(|it| &block[it]), &block[index]);
            let continues_call = previous.is_some_and(|it| matches!(it.kind, Call(..)))
                && matches!(statement.kind, Return | Goto(_));
            let mut targets = self.list_targets(statement)?;
            if let (
                Call(..),
                Some(
                    next @ Statement {
                        kind: Return,
                        label: None,
                        ..
                    },
                ),
            ) = (&statement.kind, block.get(index + 1))
            {
                targets.extend(self.list_targets(next)?);
            }
            // The reference translator compares a `with` only with the step in which its block began, and forgets
            // the assignments before it. Other rules would give the algorithm other states.
            let is_with = matches!(statement.kind, With(_));
            let earlier = if is_with {
                &assigned_before_block
            } else {
                &*assigned
            };
            let reason = match statement.kind {
                While(_) | Loop => Some("it is a `while`"),
                _ if continues_call => None,
                _ if previous
                    .is_some_and(|it| !matches!(it.kind, While(_) | Loop) && it.can_end_step()) =>
                {
                    Some(
                        "the statement before it is or contains a `call`, `return`, `goto` or label",
                    )
                }
                _ => (!is_in_with && !targets.is_disjoint(earlier))
                    .then_some("it assigns a variable that its step may have assigned already"),
            };
            let statement = &mut block[index];
            match (is_in_with, reason, &statement.label) {
                (true, _, Some(label)) => {
                    return Err(Diagnostic::invalid(
                        label.span,
                        "a `with` cannot contain a label",
                    ));
                }
                (true, Some(reason), _) => {
                    let message = format!(
                        "this statement needs a label, because {reason}; but a `with` cannot contain one"
                    );
                    return Err(Diagnostic::invalid(statement.span, message));
                }
                (false, Some(reason), _) => self.require_label(statement, reason)?,
                _ => {}
            }
            if statement.label.is_some() || is_with {
                assigned.clear();
            }
            let initial = assigned.clone();
            for inner in &mut statement.blocks {
                let mut branch = initial.clone();
                grow_stack(|| self.label_block(inner, &mut branch, is_in_with || is_with))?;
                if matches!(statement.kind, If(_) | Either) {
                    assigned.extend(branch);
                }
            }
            assigned.extend(targets);
        }
        Ok(())
    }

    /// Lists the variables that `statement` assigns, apart from those in a block that can have labels.
    fn list_targets(&self, statement: &Statement) -> Result<Variables> {
        let statements = match statement.kind {
            With(_) => list_statements(&statement.blocks[0]),
            _ => vec![statement],
        };
        let (scope, mut targets) = (self.scope, Variables::new());
        for statement in statements {
            match &statement.kind {
                Assign(assignments) => targets.extend(
                    (assignments.iter())
                        .filter_map(|it| scope.find_variable(self.routine_index, &it.variable)),
                ),
                Return => targets.extend(scope.list_variables(self.routine_index)),
                Call(name, _) => targets
                    .extend(scope.list_variables(scope.find_procedure(name, statement.span)?)),
                _ => {}
            }
        }
        Ok(targets)
    }
}
