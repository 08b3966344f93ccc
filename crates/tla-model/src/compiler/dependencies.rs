//! What the evaluation of an operator may involve, which a call needs before the body is compiled.

use std::ops::BitOrAssign;

use fleetcheck_tla::{Builtin, Definition, Expr, ExprKind, LocalId};
use rustc_hash::FxHashSet;

use super::environment::{CompiledBinding, Operator};
use crate::fault::grow_stack;

/// An upper bound.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Dependencies {
    /// As in [`crate::code::Facts`], but with the variables that occur only under a prime.
    pub variable_mask: u64,
    /// Outside `ENABLED`.
    pub has_primes: bool,
    pub has_enabled: bool,
    pub has_composition: bool,
}

impl BitOrAssign for Dependencies {
    fn bitor_assign(&mut self, other: Self) {
        self.variable_mask |= other.variable_mask;
        self.has_primes |= other.has_primes;
        self.has_enabled |= other.has_enabled;
        self.has_composition |= other.has_composition;
    }
}

/// The dependencies of each definition, apart from those of its arguments.
pub struct DependencyTable(Vec<Dependencies>);

impl DependencyTable {
    pub fn new(definitions: &[Definition]) -> Self {
        let mut table = Self(vec![Dependencies::default(); definitions.len()]);
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for (id, definition) in definitions.iter().enumerate() {
                let new =
                    table.analyze_expression(&definition.body, &mut |_| Dependencies::default());
                has_changed |= std::mem::replace(&mut table.0[id], new) != new;
            }
        }
        table
    }

    /// Returns the dependencies of `operators` and of the locals that their bodies refer to.
    pub fn analyze_operators(&self, operators: &[Operator]) -> Dependencies {
        let (mut pending, mut visited) = (operators.to_vec(), FxHashSet::default());
        let mut result = Dependencies::default();
        while let Some(operator) = pending.pop() {
            if !visited.insert(operator.get_identity()) {
                continue;
            }
            result |= self.analyze_expression(operator.body, &mut |local| {
                let mut dependencies = Dependencies::default();
                match operator.environment.search_binding(local) {
                    Some(CompiledBinding::Operator(callee, _)) => pending.push(callee),
                    Some(CompiledBinding::Parameter(code, _)) => {
                        dependencies.has_primes = code.facts.has_primes
                    }
                    Some(CompiledBinding::Value(_)) | None => {}
                }
                dependencies
            });
        }
        result
    }

    fn analyze_expression(
        &self,
        expression: &Expr,
        analyze_local: &mut dyn FnMut(LocalId) -> Dependencies,
    ) -> Dependencies {
        use Builtin::{ActionAndChange, ActionOrStutter, Compose, Enabled, Prime, Unchanged};
        let mut result = Dependencies::default();
        grow_stack(|| {
            expression.visit_children(|it| result |= self.analyze_expression(it, analyze_local))
        });
        match expression.kind {
            ExprKind::Variable(variable) => result.variable_mask |= 1 << variable.min(63),
            ExprKind::Call(id, _) => result |= self.0[id],
            ExprKind::Local(local, _) => result |= analyze_local(local),
            ExprKind::Builtin(Prime | Unchanged | ActionOrStutter | ActionAndChange, _) => {
                result.has_primes = true
            }
            ExprKind::Builtin(Compose, _) => {
                (result.has_primes, result.has_composition) = (true, true)
            }
            ExprKind::Builtin(Enabled, _) => {
                (result.has_primes, result.has_enabled) = (false, true)
            }
            _ => {}
        }
        result
    }
}
