//! Flow-sensitive simplification of the IR: interval, constant and copy propagation, and removal
//! of dead stores to locals. Besides making code shorter, it makes read and write sets tighter.

mod facts;
mod locals;
mod propagation;

use std::collections::BTreeMap;

use self::facts::Facts;
use self::propagation::Propagation;
use crate::Layout;
use crate::ir::{Base, Command, Condition, Expr, Function, Interval, Kind, Program};

/// Simplifies the routines of one program.
///
/// An `entry_codes` argument has one interval per field. The result behaves like the input in
/// every state whose codes lie in those intervals. A conjunct of the result behaves like its
/// original only where the conjuncts before it hold.
pub struct Optimizer<'a> {
    layout: &'a Layout,
    /// Per function, the fields that it or its callees write by name, and the codes written.
    function_writes: Vec<BTreeMap<usize, Interval>>,
}

impl<'a> Optimizer<'a> {
    pub fn new(program: &'a Program) -> Self {
        let function_writes = vec![BTreeMap::new(); program.functions.len()];
        let mut optimizer = Self {
            layout: &program.layout,
            function_writes,
        };
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for (index, function) in program.functions.iter().enumerate() {
                let mut writes = BTreeMap::new();
                optimizer.visit_writes(&function.body, &mut |base, slot, range| {
                    if base == Base::State {
                        let codes = writes.entry(slot).or_insert(range);
                        *codes = codes.join(range);
                    }
                });
                has_changed |= writes != optimizer.function_writes[index];
                optimizer.function_writes[index] = writes;
            }
        }
        optimizer
    }

    /// Returns the simplified command, and the fields that it writes and may leave undefined.
    pub fn optimize_command(
        &self,
        command: &Command,
        entry_codes: &[Interval],
    ) -> (Command, Vec<usize>) {
        let mut propagation = Propagation::new(self, Facts::for_state(entry_codes));
        let guard = propagation.rewrite_guard(&command.guard);
        let mut body = Expr::skip();
        let mut undefined_fields = Vec::new();
        if guard.get_range().contains(1) {
            body = propagation.rewrite_expr(&command.body);
            undefined_fields = propagation.into_facts().list_undefined_fields();
        }
        let [guard, body] = locals::remove_dead_stores([guard, body]);
        let guard = locals::isolate_conjuncts(guard);
        (
            Command {
                guard,
                body,
                ..command.clone()
            },
            undefined_fields,
        )
    }

    pub fn optimize_condition(&self, condition: &Condition, entry_codes: &[Interval]) -> Condition {
        let value =
            Propagation::new(self, Facts::for_state(entry_codes)).rewrite_expr(&condition.value);
        let [value] = locals::remove_dead_stores([value]);
        Condition {
            value: locals::isolate_conjuncts(value),
            ..condition.clone()
        }
    }

    /// The result is valid in every state.
    pub fn optimize_function(&self, function: &Function) -> Function {
        let facts = Facts::for_function(function.parameter_count);
        let [body] =
            locals::remove_dead_stores(
                [Propagation::new(self, facts).rewrite_expr(&function.body)],
            );
        Function {
            body,
            ..function.clone()
        }
    }

    /// Calls `visit` on each slot that `expr` or a callee may write, with the values written.
    fn visit_writes(&self, expr: &Expr, visit: &mut impl FnMut(Base, usize, Interval)) {
        expr.visit_nodes(&mut |node| {
            let range = match node.get_kind() {
                Kind::Store(_, value) => value.get_range(),
                Kind::Undefine(..) => Interval::from_value(0),
                Kind::Copy(..) | Kind::Address(..) => Interval::FULL,
                Kind::Call(function, ..) => {
                    let writes = &self.function_writes[*function];
                    return writes
                        .iter()
                        .for_each(|(field, codes)| visit(Base::State, *field, *codes));
                }
                _ => return,
            };
            for access in node
                .get_kind()
                .get_accesses()
                .filter(|access| access.is_write)
            {
                access
                    .list_slots()
                    .for_each(|slot| visit(access.location.base, slot, range));
            }
        });
    }
}
