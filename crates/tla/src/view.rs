//! The variables that a `VIEW` hides, and the formulas that depend on them.
//!
//! If only the assignments of hidden variables read one, states with equal views have equal steps and
//! properties, so the view hides no violation other than a failure of such an assignment, for which see
//! [`inference`](crate::inference).

mod freezing;

use std::collections::{BTreeSet, HashMap, HashSet};

use crate::inference::{Findings, HiddenRead, infer_findings};
use crate::limits::grow_stack;
use crate::{
    Binder, Builtin, Definition, DefinitionId, Expr, ExprKind, LocalId, Specification, VariableId,
};

type VariableSet = BTreeSet<VariableId>;

impl Specification {
    /// Excludes the variable of `TLCGet("level")`, which no user declares.
    fn count_declared_variables(&self) -> usize {
        self.variables.len() - usize::from(self.has_level_variable())
    }

    /// Gives the specification of the same configuration without its `VIEW`.
    pub fn remove_view(&mut self) {
        let span = self.view.take().map(|view| view.span).unwrap_or_default();
        if self.has_level_variable() {
            let create_variable = |index| Expr::new(ExprKind::Variable(index), span);
            let variables = (0..self.count_declared_variables()).map(create_variable);
            let tuple = ExprKind::Builtin(Builtin::Tuple, variables.collect());
            self.view = Some(Expr::new(tuple, span));
        }
    }

    /// Lists the declared variables that are not whole items of the view.
    pub fn list_hidden_variables(&self) -> VariableSet {
        self.split_view().0
    }

    /// Returns the hidden variables, and an item of the view that is no variable.
    fn split_view(&self) -> (VariableSet, Option<&Expr>) {
        let Some(view) = &self.view else {
            return Default::default();
        };
        let mut hidden = VariableSet::from_iter(0..self.count_declared_variables());
        let (mut pending, mut entered, mut other) = (vec![view], HashSet::new(), None);
        while let Some(node) = pending.pop() {
            match &node.kind {
                ExprKind::Variable(variable) => _ = hidden.remove(variable),
                ExprKind::Builtin(Builtin::Tuple, items) => pending.extend(items),
                ExprKind::Builtin(Builtin::MappedVariable, operands) => pending.push(&operands[0]),
                ExprKind::Record(fields) => pending.extend(fields.iter().map(|field| &field.1)),
                ExprKind::Call(id, arguments) if arguments.is_empty() && entered.insert(id) => {
                    pending.push(&self.definitions[*id].body);
                }
                _ => other = Some(node),
            }
        }
        (hidden, other)
    }

    /// Lists the indexes of the invariants that can differ between states with equal views. One that reads
    /// the level has a meaning only in the first such state.
    pub fn list_hidden_invariants(&self) -> Vec<usize> {
        let hidden = self.list_hidden_variables();
        let level = VariableSet::from_iter(self.count_declared_variables()..self.variables.len());
        let is_hidden = |index: &usize| {
            let formula = &self.invariants[*index].formula;
            self.find_variable(formula, &hidden).is_some()
                && self.find_variable(formula, &level).is_none()
        };
        (0..self.invariants.len()).filter(is_hidden).collect()
    }

    fn find_variable(&self, formula: &Expr, variables: &VariableSet) -> Option<HiddenRead> {
        let get_variable = |node: &Expr| match node.kind {
            ExprKind::Variable(variable) => variables.get(&variable).copied(),
            _ => None,
        };
        let node = self.find_used_node([formula], |node| get_variable(node).is_some())?;
        Some((node.span, get_variable(node)?))
    }

    /// Returns a use of a hidden variable on which a step, its failure, a constraint or a safety property depends.
    pub fn find_hidden_read(&self) -> Option<HiddenRead> {
        self.analyze_hidden_variables().err()
    }

    /// Whether the `VIEW` is proved, and each variable that it hides has finitely many values.
    pub fn has_finite_hidden_values(&self) -> bool {
        (self.analyze_hidden_variables()).is_ok_and(|it| it.has_finite_hidden_values)
    }

    /// Fails with the result of [`Self::find_hidden_read`].
    fn analyze_hidden_variables(&self) -> Result<Findings, HiddenRead> {
        let hidden = self.list_hidden_variables();
        let (Some(view), Some(behavior), Some(&first)) =
            (&self.view, &self.behavior, hidden.first())
        else {
            return Ok(Findings::default());
        };
        // The new value of a variable of which the view has a part can change the view.
        let is_unused = |it: &VariableId| self.find_variable(view, &[*it].into()).is_none();
        let mut finder = ReadFinder {
            specification: self,
            unused: hidden.iter().copied().filter(is_unused).collect(),
            hidden,
            locals: HashMap::new(),
            assignments: HashMap::new(),
            tested_locals: HashSet::new(),
        };
        let named = [
            &self.constraints,
            &self.action_constraints,
            &self.action_properties,
        ];
        let mut formulas = self.split_invariants().1;
        formulas.extend(named.into_iter().flatten().map(|it| &it.formula));
        finder.list_assignments(&behavior.next)?;
        (formulas
            .iter()
            .find_map(|it| self.find_variable(it, &finder.hidden)))
        .map_or(Ok(()), Err)?;
        let findings = infer_findings(self, &finder.hidden, &formulas).ok_or((view.span, first))?;
        findings.partial_read.map_or(Ok(findings), Err)
    }
}

/// Returns the variable that `node` is.
pub(crate) fn get_variable(node: &Expr) -> Option<VariableId> {
    match &node.kind {
        ExprKind::Variable(variable) => Some(*variable),
        ExprKind::Builtin(Builtin::MappedVariable, operands) => get_variable(&operands[0]),
        _ => None,
    }
}

struct ReadFinder<'a> {
    specification: &'a Specification,
    hidden: VariableSet,
    /// The hidden variables of which the view has no part.
    unused: VariableSet,
    /// The definitions of the `LET`s around actions. Only their uses count as reads.
    locals: HashMap<LocalId, &'a Definition>,
    tested_locals: HashSet<LocalId>,
    /// The results of [`Self::list_assignments`]. An entry is `None` while it is being computed.
    assignments: HashMap<DefinitionId, Option<VariableSet>>,
}

impl<'a> ReadFinder<'a> {
    /// Lists the hidden variables that `action` may assign, unless it depends on one.
    fn list_assignments(&mut self, action: &'a Expr) -> Result<VariableSet, HiddenRead> {
        use Builtin::{And, Equal, If, Or, Prime, Unchanged};
        let (conditions, alternatives): (Vec<_>, Vec<_>) = match &action.kind {
            ExprKind::Builtin(And, conjuncts) => {
                let mut assigned = VariableSet::new();
                for conjunct in conjuncts {
                    for variable in grow_stack(|| self.list_assignments(conjunct))? {
                        // A second assignment is a test.
                        (assigned.insert(variable).then_some(()))
                            .ok_or((conjunct.span, variable))?;
                    }
                }
                return Ok(assigned);
            }
            ExprKind::Builtin(Equal, operands)
                if let ExprKind::Builtin(Prime, target) = &operands[0].kind
                    && let Some(variable) = get_variable(&target[0])
                    && self.unused.contains(&variable) =>
            {
                return Ok([variable].into());
            }
            ExprKind::Builtin(Unchanged, operands) => return self.list_unchanged(&operands[0]),
            ExprKind::Builtin(Or, disjuncts) => (Vec::new(), disjuncts.iter().collect()),
            ExprKind::Builtin(If, operands) => (vec![&operands[0]], operands[1..].iter().collect()),
            ExprKind::Case(arms, other) => (
                arms.iter().map(|arm| &arm.0).collect(),
                (arms.iter().map(|arm| &arm.1).chain(other.as_deref())).collect(),
            ),
            ExprKind::Binder(Binder::Exists, bounds, body) => {
                (bounds.iter().map(|bound| &bound.set).collect(), vec![body])
            }
            ExprKind::Let(definitions, body) => {
                (self.locals).extend(definitions.iter().map(|(id, it)| (*id, it)));
                (Vec::new(), vec![body])
            }
            ExprKind::Local(id, arguments)
                if let Some(&definition) = self.locals.get(id).filter(|it| !it.is_recursive) =>
            {
                (arguments.iter().collect(), vec![&definition.body])
            }
            ExprKind::Call(id, arguments) if self.assignments.get(id) != Some(&None) => {
                arguments.iter().try_for_each(|it| self.refuse_reads(it))?;
                if !self.assignments.contains_key(id) {
                    self.assignments.insert(*id, None);
                    let body = &self.specification.definitions[*id].body;
                    let assigned = grow_stack(|| self.list_assignments(body))?;
                    self.assignments.insert(*id, Some(assigned));
                }
                return Ok(self.assignments[id].clone().unwrap_or_default());
            }
            _ => (vec![action], Vec::new()),
        };
        (conditions.into_iter()).try_for_each(|it| self.refuse_reads(it))?;
        let mut assigned = VariableSet::new();
        for alternative in alternatives {
            assigned.extend(grow_stack(|| self.list_assignments(alternative))?);
        }
        Ok(assigned)
    }

    fn list_unchanged(&mut self, operand: &'a Expr) -> Result<VariableSet, HiddenRead> {
        let items = match &operand.kind {
            _ if let Some(variable) = get_variable(operand) => {
                return Ok(self.hidden.get(&variable).into_iter().copied().collect());
            }
            ExprKind::Builtin(Builtin::Tuple, items) => items,
            ExprKind::Call(id, arguments)
                if arguments.is_empty() && !self.specification.definitions[*id].is_recursive =>
            {
                std::slice::from_ref(&self.specification.definitions[*id].body)
            }
            _ => return self.refuse_reads(operand).map(|()| VariableSet::new()),
        };
        let mut assigned = VariableSet::new();
        for item in items {
            assigned.extend(grow_stack(|| self.list_unchanged(item))?);
        }
        Ok(assigned)
    }

    fn refuse_reads(&mut self, expression: &'a Expr) -> Result<(), HiddenRead> {
        if let Some(read) = self.specification.find_variable(expression, &self.hidden) {
            return Err(read);
        }
        let mut pending = vec![expression];
        while let Some(node) = pending.pop() {
            if let ExprKind::Local(id, _) = &node.kind
                && let Some(&definition) = self.locals.get(id)
                && self.tested_locals.insert(*id)
            {
                grow_stack(|| self.refuse_reads(&definition.body))?;
            }
            node.visit_children(|child| pending.push(child));
        }
        Ok(())
    }
}
