//! Rule priorities, as one more conjunct of each guard that another rule can block.

use std::collections::BTreeMap;

use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Command, Expr, Function, Interval, Program};

use super::Lowerer;
use super::failures::Cause;
use crate::error::{Diagnostic, Result};

impl Lowerer<'_> {
    /// `program` has its rules and functions.
    pub(super) fn apply_priorities(&mut self, program: &mut Program) -> Result<()> {
        let rules = &self.model.rules;
        if rules.iter().all(|rule| rule.priority == rules[0].priority) {
            return Ok(());
        }
        let get_rule = |command: &Command| &rules[command.instance.declaration as usize];
        let analysis = Analysis::new(program);
        let is_impure = |command: &&Command| !analysis.get_footprint(&command.guard).is_pure();
        if let Some(command) = program.rules.iter().find(is_impure) {
            let message = "in a model with rule priorities, a guard must not write a variable or reach an `assume` or `cover` statement";
            return Err(Diagnostic::new(get_rule(command).header.span, message));
        }
        let mut levels = BTreeMap::<_, Vec<_>>::new();
        for command in &mut program.rules {
            levels
                .entry(get_rule(command).priority)
                .or_default()
                .push(command);
        }
        let (mut is_blocked, level_count) = (Expr::boolean(false), levels.len());
        for (level, commands) in levels.into_values().enumerate() {
            let limit = self.intern_failure(Cause::CallLimit, get_rule(commands[0]).header.span);
            let mut blockers = vec![is_blocked.clone()];
            for command in commands {
                blockers.push(command.guard.clone());
                command.guard = Expr::all([command.guard.clone(), !is_blocked.clone()]);
            }
            if level + 1 < level_count {
                is_blocked = Expr::call(
                    program.functions.len(),
                    Vec::new(),
                    Interval::BOOLEAN,
                    limit,
                );
                program.functions.push(Function {
                    parameter_count: 0,
                    body: Expr::any(blockers),
                });
            }
        }
        Ok(())
    }
}
