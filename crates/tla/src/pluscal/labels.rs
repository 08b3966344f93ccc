//! Finds the statements before which the translator adds a label.

use std::collections::HashSet;

use super::algorithm::{Algorithm, Statement, StatementId, StatementKind};
use super::term::{Head, Term};
use crate::Builtin;
use crate::limits::grow_stack;

/// Variables, each as the index of the routine that declares it, if any, and its name.
type Assigned<'a> = HashSet<(Option<usize>, &'a str)>;

struct Labeler<'a> {
    algorithm: &'a Algorithm,
    required: HashSet<StatementId>,
}

/// Returns the statements that must start a step, by the labeling rules of PlusCal.
pub fn find_required_labels(algorithm: &Algorithm) -> HashSet<StatementId> {
    let mut labeler = Labeler {
        algorithm,
        required: algorithm
            .routines
            .iter()
            .filter_map(|it| it.entry)
            .collect(),
    };
    for routine in &algorithm.routines {
        let body = std::iter::successors(routine.entry, |&it| algorithm.statements[it].successor);
        labeler.label_block(&Vec::from_iter(body), &mut Assigned::new());
    }
    labeler.required
}

impl<'a> Labeler<'a> {
    /// Returns whether `block` has a label or a jump.
    fn label_block(&mut self, block: &[StatementId], assigned: &mut Assigned<'a>) -> bool {
        use StatementKind::{Call, Either, Goto, If, Loop, Return, While, With};
        let (mut has_step_boundary, mut needs_label, mut follows_call) = (false, false, false);
        let assigned_before_block = assigned.clone();
        for (index, &id) in block.iter().enumerate() {
            let statement = &self.algorithm.statements[id];
            let continues_call = follows_call && matches!(statement.kind, Return | Goto(_));
            let mut targets = self.list_targets(statement);
            if let (Call(_), Some(&next)) = (&statement.kind, block.get(index + 1))
                && let next @ Statement {
                    kind: Return,
                    label: None,
                    ..
                } = &self.algorithm.statements[next]
            {
                targets.extend(self.list_targets(next));
            }
            // For a `with`, the translator considers only the assignments before the block.
            let earlier = match statement.kind {
                With(_) => &assigned_before_block,
                _ => &*assigned,
            };
            if statement.label.is_some()
                || matches!(statement.kind, While(_) | Loop)
                || !continues_call && (needs_label || !targets.is_disjoint(earlier))
            {
                self.required.insert(id);
                assigned.clear();
                has_step_boundary = true;
            }
            follows_call = matches!(statement.kind, Call(_));
            needs_label = (self.list_leaves(statement).iter())
                .any(|it| matches!(it.kind, Call(_) | Return | Goto(_)));
            match statement.kind {
                // The translator forgets the earlier assignments here.
                With(_) => assigned.clear(),
                If(_) | Either => {
                    let initial = std::mem::take(assigned);
                    for inner in &statement.blocks {
                        let mut branch = initial.clone();
                        needs_label |= grow_stack(|| self.label_block(inner, &mut branch));
                        assigned.extend(branch);
                    }
                }
                While(_) | Loop => {
                    grow_stack(|| self.label_block(&statement.blocks[0], &mut Assigned::new()));
                }
                _ => {}
            }
            assigned.extend(targets);
            has_step_boundary |= needs_label;
        }
        has_step_boundary
    }

    /// Lists `statement` or, since a `with` has no label in it, the simple statements within that.
    fn list_leaves(&self, statement: &'a Statement) -> Vec<&'a Statement> {
        if !matches!(statement.kind, StatementKind::With(_)) {
            return vec![statement];
        }
        let (mut pending, mut leaves) = (vec![statement], Vec::new());
        while let Some(node) = pending.pop() {
            let children = node.blocks.iter().flatten();
            pending.extend(children.map(|&id| &self.algorithm.statements[id]));
            leaves.extend(node.blocks.is_empty().then_some(node));
        }
        leaves
    }

    /// Lists the variables that `statement` assigns, apart from those in a block that can have labels.
    fn list_targets(&self, statement: &'a Statement) -> Assigned<'a> {
        let routines = &self.algorithm.routines;
        let own_index = statement.routine_index;
        let list_variables = |index: usize| {
            (routines[index].variables.iter()).map(move |it| (Some(index), it.name.as_str()))
        };
        let find_owner = |name| {
            let is_global = self.algorithm.variables.iter().any(|it| it.name == name);
            let others = (0..routines.len()).filter(|_| !is_global);
            let mut indexes = [own_index].into_iter().chain(others);
            indexes.find(|&index| list_variables(index).any(|it| it.1 == name))
        };
        match &statement.kind {
            StatementKind::Assign(assignments) => (assignments.iter())
                .filter_map(|(target, _)| find_variable(target))
                .map(|name| (find_owner(name), name))
                .collect(),
            StatementKind::Return => list_variables(own_index).collect(),
            StatementKind::Call(call) => (routines.iter())
                .position(|it| it.is_procedure && call.get_name() == Some(&it.name))
                .into_iter()
                .flat_map(list_variables)
                .collect(),
            StatementKind::With(_) => (self.list_leaves(statement).into_iter())
                .flat_map(|it| self.list_targets(it))
                .collect(),
            _ => Assigned::new(),
        }
    }
}

/// Returns the variable of which `target` is a part.
fn find_variable(mut target: &Term) -> Option<&str> {
    while target.head == Head::Builtin(Builtin::Apply) {
        target = &target.children[0];
    }
    target.get_name()
}
