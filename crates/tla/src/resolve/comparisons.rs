//! Finds what the values of the configuration are compared with.
//!
//! The analysis follows a value through definitions, arguments, bound variables and sets, and does not tell
//! a set from its elements. It merges all calls of an operator.

use std::collections::{BTreeSet, HashMap, HashSet};

use crate::{Binder, Builtin, Definition, DefinitionId, Expr, ExprKind, LocalId, Pattern, Value};

/// The scalars that an expression may yield.
#[derive(Clone, Default)]
pub struct Sources {
    /// The definitions whose value an entry of the configuration gives.
    pub entries: BTreeSet<DefinitionId>,
    pub literals: BTreeSet<Value>,
    /// It may yield others, such as those of a variable.
    pub is_incomplete: bool,
}

/// How the formulas use the value of one entry.
#[derive(Default)]
pub struct Uses {
    /// The other operands of its comparisons.
    pub compared: Sources,
    /// It has other uses too, such as being stored or being a key.
    pub has_other_uses: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Name {
    Definition(DefinitionId),
    Local(LocalId),
}

struct Flows<'a> {
    definitions: &'a [Definition],
    entries: &'a HashMap<DefinitionId, &'a Value>,
    /// The arguments of each parameter, the set of each bound variable, and the body of each `LET` definition.
    bindings: HashMap<LocalId, Vec<&'a Expr>>,
    local_parameters: HashMap<LocalId, &'a [LocalId]>,
    comparisons: Vec<[&'a Expr; 2]>,
    other_operands: Vec<&'a Expr>,
}

/// Adds `value`, or the scalars within it if it is a set.
pub fn collect_scalars(value: &Value, scalars: &mut BTreeSet<Value>) {
    match value {
        Value::Set(elements) => elements.iter().for_each(|it| collect_scalars(it, scalars)),
        _ => _ = scalars.insert(value.clone()),
    }
}

/// Returns the uses of `entries` in the definitions `used_ids`.
pub fn analyze_uses(
    definitions: &[Definition],
    used_ids: &HashSet<DefinitionId>,
    entries: &HashMap<DefinitionId, &Value>,
) -> HashMap<DefinitionId, Uses> {
    let mut flows = Flows {
        definitions,
        entries,
        bindings: HashMap::new(),
        local_parameters: HashMap::new(),
        comparisons: Vec::new(),
        other_operands: Vec::new(),
    };
    let mut pending = Vec::from_iter(used_ids.iter().map(|&id| &definitions[id].body));
    while let Some(node) = pending.pop() {
        node.visit_children(|child| pending.push(child));
        flows.add_node(node);
    }
    let mut uses = HashMap::<_, Uses>::new();
    for id in flows.find_sources(flows.other_operands.clone()).entries {
        uses.entry(id).or_default().has_other_uses = true;
    }
    for operands in &flows.comparisons {
        let [left, right] = operands.map(|operand| flows.find_sources(vec![operand]));
        for (own, other) in [(&left, &right), (&right, &left)] {
            for &id in &own.entries {
                let compared = &mut uses.entry(id).or_default().compared;
                compared.entries.extend(&other.entries);
                compared.literals.extend(other.literals.iter().cloned());
                compared.is_incomplete |= other.is_incomplete;
            }
        }
    }
    uses
}

impl<'a> Flows<'a> {
    fn bind_locals(&mut self, locals: &[LocalId], values: &'a [Expr]) {
        for (&local, value) in locals.iter().zip(values) {
            self.bindings.entry(local).or_default().push(value);
        }
    }

    /// A `LET` must be added before its uses.
    fn add_node(&mut self, node: &'a Expr) {
        use Builtin::*;
        match &node.kind {
            ExprKind::Call(id, arguments) => {
                self.bind_locals(&self.definitions[*id].parameters, arguments);
            }
            ExprKind::Local(id, arguments) if self.local_parameters.contains_key(id) => {
                self.bind_locals(self.local_parameters[id], arguments);
            }
            ExprKind::Let(definitions, _) => {
                for (id, definition) in definitions {
                    self.local_parameters.insert(*id, &definition.parameters);
                    self.bindings.entry(*id).or_default().push(&definition.body);
                }
            }
            ExprKind::Binder(binder, bounds, body) => {
                for bound in bounds {
                    if let Pattern::Name(id) = bound.pattern {
                        self.bindings.entry(id).or_default().push(&bound.set);
                    }
                }
                if *binder == Binder::Function {
                    (self.other_operands).extend(bounds.iter().map(|it| &it.set).chain([&**body]));
                }
            }
            ExprKind::Builtin(
                Equal | NotEqual | In | NotIn | SubsetEq | Intersection | Difference,
                operands,
            ) => self.comparisons.push([&operands[0], &operands[1]]),
            ExprKind::Builtin(SetLiteral | Union | PowerSet | BigUnion | If, _)
            | ExprKind::Case(..) => {}
            _ => node.visit_children(|child| self.other_operands.push(child)),
        }
    }

    fn find_sources(&self, mut pending: Vec<&'a Expr>) -> Sources {
        use Builtin::*;
        let (mut sources, mut visited) = (Sources::default(), HashSet::new());
        while let Some(node) = pending.pop() {
            match &node.kind {
                ExprKind::Constant(value) => collect_scalars(value, &mut sources.literals),
                ExprKind::Call(id, _) if self.entries.contains_key(id) => {
                    sources.entries.insert(*id);
                }
                ExprKind::Call(id, _) => {
                    let is_new = visited.insert(Name::Definition(*id));
                    pending.extend(is_new.then_some(&self.definitions[*id].body));
                }
                ExprKind::Local(id, _) if self.bindings.contains_key(id) => {
                    if visited.insert(Name::Local(*id)) {
                        pending.extend(&self.bindings[id]);
                    }
                }
                ExprKind::Let(_, body) | ExprKind::Binder(Binder::Map, _, body) => {
                    pending.push(body);
                }
                ExprKind::Binder(Binder::Choose | Binder::Filter, bounds, _) => {
                    pending.push(&bounds[0].set);
                }
                ExprKind::Case(arms, other) => {
                    pending.extend(arms.iter().map(|arm| &arm.1).chain(other.as_deref()));
                }
                ExprKind::Builtin(If, operands) => pending.extend(&operands[1..]),
                ExprKind::Builtin(Difference, operands) => pending.push(&operands[0]),
                ExprKind::Builtin(
                    SetLiteral | Union | Intersection | PowerSet | BigUnion,
                    operands,
                ) => pending.extend(operands),
                ExprKind::Builtin(Domain, operands) => match self.find_fields(&operands[0]) {
                    Some(fields) => sources.literals.extend(fields),
                    None => sources.is_incomplete = true,
                },
                _ => sources.is_incomplete = true,
            }
        }
        sources
    }

    /// Returns the field names of `node`, if it is a record or names one.
    fn find_fields(&self, node: &'a Expr) -> Option<impl Iterator<Item = Value> + 'a> {
        let find_body = |node: &&'a Expr| match node.kind {
            ExprKind::Call(id, _) if !self.definitions[id].is_recursive => {
                Some(&self.definitions[id].body)
            }
            _ => None,
        };
        match &std::iter::successors(Some(node), find_body).last()?.kind {
            ExprKind::Record(fields) => Some(fields.iter().map(|it| Value::String(it.0.clone()))),
            _ => None,
        }
    }
}
