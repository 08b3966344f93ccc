//! Infers the types of all variables by abstract interpretation, and with them whether the failure of an
//! evaluation can depend on a hidden variable.
//!
//! An operator may take a hidden value only if the types prove that it cannot fail on that value, and a hidden
//! value may skip only what cannot fail. See `journal/design/hidden-errors.md`.

mod builtins;
mod calls;
mod facts;
mod integers;
mod type_tests;
mod types;

use std::collections::{BTreeSet, HashMap};
use std::slice;
use std::sync::Arc;

use itertools::Itertools;

use self::calls::{Recursion, Scope};
use self::facts::Facts;
pub use self::facts::HiddenRead;
pub use self::integers::COUNTER_STEP_LIMIT;
use self::integers::Integers;
use self::types::Type;
use crate::limits::grow_stack;
use crate::{
    Binder, Bound, DefinitionId, Expr, ExprKind, Interpreter, Pattern, Span, Specification, Symbol,
    Update, Value, ValueKind, VariableId,
};

/// The inference gives up after this many expressions.
const MAX_VISIT_COUNT: usize = 1 << 21;
/// A larger type is replaced by that of all values.
const MAX_TYPE_NODE_COUNT: usize = 1 << 11;
/// A bound that grows in a later iteration is widened.
const EXACT_ITERATION_COUNT: usize = 6;

/// What holds for the evaluations in all reachable states.
#[derive(Default)]
pub struct Findings {
    /// A use of a hidden variable that may decide whether an evaluation fails, or a type test holds.
    pub partial_read: Option<HiddenRead>,
    /// By equation that assigns a hidden variable, whether the evaluation of its value may fail.
    pub hidden_assignments: HashMap<Span, bool>,
    /// A use of a hidden variable in the message of a `Print` or an `Assert`.
    pub printed_read: Option<HiddenRead>,
    /// No comparison of two values of one variable fails.
    pub has_comparable_variables: bool,
    pub has_finite_hidden_values: bool,
    /// By the set of each `CHOOSE` and the operand of each `SetToSeq` or `ToString`, whether it may have a model
    /// value that the `SYMMETRY` permutes.
    pub ordered_operands: HashMap<*const Expr, bool>,
}

/// Analyzes the steps of `specification`, and `formulas` on them. Returns `None` if that takes too long.
pub fn infer_findings<'a>(
    specification: &'a Specification,
    hidden: &'a BTreeSet<VariableId>,
    formulas: &[&'a Expr],
) -> Option<Findings> {
    let behavior = specification.behavior.as_ref()?;
    let mut inference = Inference {
        specification,
        interpreter: Interpreter::new(specification),
        hidden,
        variable_types: vec![Type::default(); specification.variables.len()],
        assigned_types: Vec::new(),
        declared_types: Vec::new(),
        is_initial: true,
        is_operand: false,
        has_mapped_primes: false,
        known_calls: HashMap::new(),
        domains: HashMap::new(),
        recursions: Vec::new(),
        visit_count: 0,
        findings: Findings::default(),
    };
    inference.extend_variable_types(&[&behavior.init]);
    inference.is_initial = false;
    let (hidden_tests, visible_tests): (Vec<_>, Vec<_>) =
        (specification.split_invariants().0.into_iter())
            .filter(|_| !hidden.is_empty())
            .partition(|it| hidden.contains(&it.variable));
    // No invariant bounds the state between the steps of a composition.
    let is_composition =
        |node: &Expr| matches!(node.kind, ExprKind::Builtin(crate::Builtin::Compose, _));
    let roots = formulas.iter().copied().chain([&behavior.next]);
    let has_composition = specification
        .find_used_node(roots, is_composition)
        .is_some();
    for test in visible_tests.iter().filter(|_| !has_composition) {
        let elements = inference
            .infer_operand(test.set, &Scope::default())
            .value_type
            .get_elements();
        let declared = if test.is_inclusion {
            Type::create_set(elements)
        } else {
            elements
        };
        inference.declared_types.push((test.variable, declared));
    }
    // The primed variables under `ENABLED` have the values that it assigns.
    let (mut actions, predicates): (Vec<_>, Vec<_>) = formulas.iter().copied().partition(|&it| {
        specification
            .find_used_node([it], |node| count_enabled_operands(node) > 0)
            .is_some()
    });
    actions.push(&behavior.next);
    inference.has_mapped_primes = (specification)
        .find_used_node(actions.iter().copied(), |node| {
            count_enabled_operands(node) > 1
        })
        .is_some();
    inference.extend_variable_types(&actions);
    for formula in predicates {
        inference.infer_facts(formula, &Scope::default());
    }
    let unproved = hidden_tests
        .iter()
        .find(|it| !inference.prove_type_test(it));
    let read = unproved.map(|it| (it.set.span, it.variable));
    inference.findings.partial_read = inference.findings.partial_read.or(read);
    inference.findings.has_comparable_variables =
        inference.variable_types.iter().all(Type::is_comparable);
    inference.findings.has_finite_hidden_values =
        (hidden.iter()).all(|&it| inference.variable_types[it].is_finite());
    (!inference.is_exhausted()).then_some(inference.findings)
}

impl Specification {
    /// Whether every value that a fair action assigns, even before a false guard, is comparable with all values
    /// of its variable. The action then fails on a step only if the enumeration of its own steps does.
    pub fn has_comparable_fair_actions(&self) -> bool {
        let fairness = self.behavior.iter().flat_map(|it| &it.fairness);
        let formulas = Vec::from_iter(fairness.map(|it| &it.enabled));
        formulas.is_empty()
            || infer_findings(self, &BTreeSet::new(), &formulas)
                .is_some_and(|it| it.has_comparable_variables)
    }
}

fn count_enabled_operands(node: &Expr) -> usize {
    match &node.kind {
        ExprKind::Builtin(crate::Builtin::Enabled, operands) => operands.len(),
        _ => 0,
    }
}

struct Inference<'a> {
    specification: &'a Specification,
    interpreter: Interpreter<'a>,
    hidden: &'a BTreeSet<VariableId>,
    variable_types: Vec<Type>,
    /// By variable, the values that the current iteration has assigned.
    assigned_types: Vec<Type>,
    /// What the invariants state about the visible variables.
    declared_types: Vec<(VariableId, Type)>,
    /// Whether the formula assigns unprimed variables.
    is_initial: bool,
    /// Whether the current expression is within an operand or an argument, and so assigns no hidden variable.
    is_operand: bool,
    /// An `ENABLED` may range over the variables of an instantiated module, which have no types.
    has_mapped_primes: bool,
    /// The definitions without parameters that the current iteration has analyzed.
    known_calls: HashMap<DefinitionId, Facts<'a>>,
    /// The values of constant sets.
    domains: HashMap<*const Expr, Option<Arc<[Value]>>>,
    recursions: Vec<Recursion<'a>>,
    visit_count: usize,
    findings: Findings,
}

/// Returns the union of `old` and `new` for `iteration` of a fixed point, such that the iterations end.
fn extend_type(old: &Type, new: &Type, iteration: usize) -> Type {
    let new = new.map_integers(|it| it);
    limit_type(match iteration < EXACT_ITERATION_COUNT {
        true => old.join(&new),
        false => old.merge(&new, Integers::widen),
    })
}

fn limit_type(value_type: Type) -> Type {
    match value_type.count_nodes(MAX_TYPE_NODE_COUNT) < MAX_TYPE_NODE_COUNT {
        true => value_type,
        false => Type::create_any(),
    }
}

impl<'a> Inference<'a> {
    fn is_exhausted(&self) -> bool {
        self.visit_count > MAX_VISIT_COUNT
    }

    /// Adds the values that `formulas` can assign, until no type changes.
    fn extend_variable_types(&mut self, formulas: &[&'a Expr]) {
        for iteration in 0.. {
            self.assigned_types = vec![Type::default(); self.variable_types.len()];
            self.known_calls.clear();
            self.findings = Findings::default();
            self.infer_list(formulas.iter().copied(), &Scope::default());
            let pairs = self.variable_types.iter().zip(&self.assigned_types);
            let types = Vec::from_iter(pairs.map(|(old, new)| extend_type(old, new, iteration)));
            if types == self.variable_types || self.is_exhausted() {
                break;
            }
            self.variable_types = types;
        }
    }

    /// Accounts for a formula that may assign a value of `value_type` to `target`. Returns whether that is hidden.
    fn assign_variable(&mut self, target: &Facts, value_type: &Type) -> bool {
        let mut is_hidden = false;
        for &(variable, is_primed) in &target.variables {
            if is_primed != self.is_initial {
                let stored = match is_primed {
                    true => value_type.map_integers(Integers::convert_to_next_state),
                    false => value_type.clone(),
                };
                self.assigned_types[variable] = self.assigned_types[variable].join(&stored);
                is_hidden |= self.hidden.contains(&variable);
            }
        }
        is_hidden
    }

    /// Accounts for an operator whose result depends on the order or the names of the values in `operand`.
    fn record_ordered_operand(&mut self, operand: &Expr, value_type: &Type) {
        let is_permuted =
            value_type.may_contain_atom(&|it| !self.specification.is_fixed_by_symmetry(it));
        *self.findings.ordered_operands.entry(operand).or_default() |= is_permuted;
    }

    /// Accounts for an operator that may fail on `operand`, unless `is_safe`.
    fn require(&mut self, is_safe: bool, operand: &mut Facts) {
        if !is_safe {
            operand.is_partial = true;
            self.findings.partial_read = self.findings.partial_read.or(operand.read);
        }
    }

    fn require_all(&mut self, is_safe: bool, operands: &mut [Facts]) {
        (operands.iter_mut()).for_each(|it| self.require(is_safe, it));
    }

    fn require_kind(&mut self, kind: ValueKind, operands: &mut [Facts]) {
        (operands.iter_mut()).for_each(|it| self.require(it.value_type.is_kind(kind), it));
    }

    /// Describes `conditions`, each of which may skip the later ones and `value`.
    fn infer_conditional(&mut self, mut conditions: Vec<Facts<'a>>, value: Facts<'a>) -> Facts<'a> {
        self.require_kind(ValueKind::Bool, &mut conditions);
        (conditions.into_iter().rev()).fold(value, |value, mut condition| {
            self.require(!value.is_partial, &mut condition);
            Facts {
                variables: value.variables.clone(),
                ..Facts::combine(value.value_type.clone(), &[condition, value])
            }
        })
    }

    fn infer_list(
        &mut self,
        nodes: impl IntoIterator<Item = &'a Expr>,
        scope: &Scope<'a>,
    ) -> Vec<Facts<'a>> {
        Vec::from_iter(nodes.into_iter().map(|it| self.infer_facts(it, scope)))
    }

    fn infer_operand(&mut self, node: &'a Expr, scope: &Scope<'a>) -> Facts<'a> {
        let is_outer_operand = std::mem::replace(&mut self.is_operand, true);
        let facts = self.infer_facts(node, scope);
        self.is_operand = is_outer_operand;
        facts
    }

    fn infer_facts(&mut self, node: &'a Expr, scope: &Scope<'a>) -> Facts<'a> {
        self.visit_count += 1;
        if self.is_exhausted() {
            return Facts::default();
        }
        let mut facts = grow_stack(|| self.infer_node(node, scope));
        facts.value_type = limit_type(facts.value_type);
        facts
    }

    fn infer_node(&mut self, node: &'a Expr, scope: &Scope<'a>) -> Facts<'a> {
        match &node.kind {
            ExprKind::Constant(value) => Facts {
                value_type: Type::from_value(value),
                constant: Some(node),
                ..Facts::default()
            },
            &ExprKind::Variable(variable) => Facts {
                value_type: (self.declared_types.iter().filter(|it| it.0 == variable))
                    .fold(self.variable_types[variable].clone(), |it, bound| {
                        it.bound_integers(&bound.1)
                    }),
                read: (self.hidden.contains(&variable)).then_some((node.span, variable)),
                variables: vec![(variable, false)],
                is_variable: true,
                ..Facts::default()
            },
            ExprKind::Call(id, arguments) => self.infer_call(node, *id, arguments, scope),
            ExprKind::Local(id, arguments) => self.infer_local(*id, arguments, scope),
            ExprKind::Let(definitions, body) => {
                self.infer_facts(body, &scope.bind_definitions(definitions))
            }
            ExprKind::Lambda(..) => unreachable!("an operator is only an argument"),
            ExprKind::Builtin(builtin, operands) => {
                self.infer_builtin(node, *builtin, operands, scope)
            }
            ExprKind::Case(arms, other) => {
                let mut conditions = self.infer_list(arms.iter().map(|arm| &arm.0), scope);
                self.require_all(other.is_some(), &mut conditions);
                let values = arms.iter().map(|arm| &arm.1).chain(other.as_deref());
                let values = self.infer_list(values, scope);
                self.infer_conditional(conditions, Facts::join(&values))
            }
            ExprKind::Binder(binder, bounds, body) => {
                self.infer_binder(*binder, bounds, body, scope)
            }
            ExprKind::Record(fields) => {
                let (keys, items) = self.infer_fields(fields, scope);
                let types = items.iter().map(|it| it.value_type.clone());
                Facts::combine(Type::create_record(keys, types.collect()), &items)
            }
            ExprKind::RecordSet(fields) => {
                let (keys, mut sets) = self.infer_fields(fields, scope);
                self.require_all(false, &mut sets);
                let types = sets.iter().map(|it| it.value_type.get_elements());
                let record = Type::create_record(keys, types.collect());
                Facts::combine(Type::create_set(record), &sets)
            }
            ExprKind::Except(function, updates) => {
                let function = self.infer_facts(function, scope);
                updates.iter().fold(function, |function, update| {
                    self.infer_update(function, &update.path, update, scope)
                })
            }
        }
    }

    /// Returns the sorted keys and their values.
    fn infer_fields(
        &mut self,
        fields: &'a [(Symbol, Expr)],
        scope: &Scope<'a>,
    ) -> (Arc<[Value]>, Vec<Facts<'a>>) {
        let fields = fields.iter().sorted_by_key(|it| &it.0).collect_vec();
        let keys = fields.iter().map(|it| Value::String(it.0.clone()));
        let values = self.infer_list(fields.iter().map(|it| &it.1), scope);
        (keys.collect(), values)
    }

    /// Describes `function` after `update`, of whose path `keys` are the rest.
    fn infer_update(
        &mut self,
        mut function: Facts<'a>,
        keys: &'a [Expr],
        update: &'a Update,
        scope: &Scope<'a>,
    ) -> Facts<'a> {
        let Some((key, other_keys)) = keys.split_first() else {
            return self.infer_facts(&update.value, &scope.bind_value(update.old_value, function));
        };
        let mut key = self.infer_facts(key, scope);
        let mut old_item = function.create_part(function.value_type.select_items(&key.value_type));
        old_item.read = old_item.read.or(key.read);
        let new_item = self.infer_update(old_item, other_keys, update, scope);
        self.require_key(&mut function, &mut key);
        self.require(!new_item.is_partial, &mut key);
        let result = (function.value_type).update_items(&key.value_type, &new_item.value_type);
        Facts::combine(result, &[function, key, new_item])
    }

    /// Accounts for an operator that fails, or reports a mistake, unless `function` is defined on `key`.
    fn require_key(&mut self, function: &mut Facts, key: &mut Facts) {
        let is_defined = function.value_type.is_defined_on(&key.value_type);
        self.require(
            is_defined || function.value_type.has_fixed_domain(),
            function,
        );
        // An application evaluates a function constructor only at its key.
        self.require(is_defined && !function.is_partial, key);
    }

    /// Returns the elements of `set`, if it is constant.
    fn evaluate_domain(&mut self, set: &Facts) -> Option<Arc<[Value]>> {
        let constant = set.constant?;
        let domain = self.domains.entry(constant).or_insert_with(|| {
            let value = self.interpreter.evaluate(constant, &[], None, None);
            value.ok()?.expect_set().ok().cloned()
        });
        domain.clone()
    }

    fn infer_binder(
        &mut self,
        binder: Binder,
        bounds: &'a [Bound],
        body: &'a Expr,
        scope: &Scope<'a>,
    ) -> Facts<'a> {
        let mut operands = self.infer_list(bounds.iter().map(|it| &it.set), scope);
        self.require_kind(ValueKind::Set, &mut operands);
        let elements = Vec::from_iter(operands.iter().map(|it| it.value_type.get_elements()));
        let mut inner = scope.clone();
        for ((bound, set), element) in bounds.iter().zip(&mut operands).zip(&elements) {
            let Pattern::Tuple(locals) = &bound.pattern else {
                let local = bound.pattern.get_locals()[0];
                inner = inner.bind_value(local, set.create_part(element.clone()));
                continue;
            };
            self.require(false, set);
            for (&local, index) in locals.iter().zip(1..) {
                let item = element.select_items(&Type::from_value(&Value::Int(index)));
                inner = inner.bind_value(local, set.create_part(item));
            }
        }
        let mut body = self.infer_facts(body, &inner);
        if !matches!(binder, Binder::Map | Binder::Function) {
            self.require_kind(ValueKind::Bool, slice::from_mut(&mut body));
        }
        let item = body.value_type.clone();
        let result = match binder {
            Binder::Forall | Binder::Exists => {
                self.require(!body.is_partial, &mut body);
                Type::create_boolean()
            }
            Binder::Choose => {
                self.record_ordered_operand(&bounds[0].set, &elements[0]);
                self.require(false, &mut body);
                elements[0].clone()
            }
            Binder::Filter => Type::create_set(elements[0].clone()),
            Binder::Map => {
                self.require(item.is_comparable(), &mut body);
                Type::create_set(item)
            }
            Binder::Function if bounds.len() > 1 => {
                let domains = operands.iter().map(|it| self.evaluate_domain(it));
                let domains = domains.collect::<Option<Vec<_>>>();
                match (domains.as_deref()).and_then(|it| crate::list_combinations(it).ok()) {
                    Some(keys) => {
                        let keys = keys.map(|it| Value::Tuple(it.into()));
                        Type::create_record(keys.collect(), vec![item])
                    }
                    None => Type::create_map(Type::create_tuple(elements), item),
                }
            }
            Binder::Function => match self.evaluate_domain(&operands[0]) {
                Some(keys) => Type::create_record(keys, vec![item]),
                None => Type::create_map(elements[0].clone(), item),
            },
        };
        self.require_all(!body.is_partial, &mut operands);
        operands.push(body);
        Facts::combine(result, &operands)
    }
}
