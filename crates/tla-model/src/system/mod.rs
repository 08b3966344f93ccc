//! The compiled formulas of a specification.

pub mod handlers;
pub mod hoisting;
pub mod profile;

use std::ops::Range;

use fleetcheck_model::CancellationToken;
use fleetcheck_tla::{
    Behavior, Binder, Builtin, DefinitionId, Diagnostic, Expr, Named, Result, Specification,
};

use crate::code::nodes::{create_builtin, create_node, remove_caches};
use crate::code::{Closure, Code, NodeKind, Rule};
use crate::compiler::Compiler;
use crate::evaluator::Asymmetries;
use crate::evaluator::{Evaluator, MistakeLog};
use crate::fault::grow_stack;
use crate::planted::PlantedFault;
use crate::temporal::fair_rules::restrict_rule;
use crate::temporal::{TemporalChecks, compile_temporal_checks};
use crate::value::{Group, MAX_GROUP_ORDER, Store, Value, import_value};
use handlers::{split_guarded_handlers, split_handlers};
use profile::SourceLabels;

/// Existential quantifiers are not expanded to more rules than this.
const MAX_RULE_COUNT: usize = 4096;
/// The same within the first conjunct of a rule.
const MAX_CONJUNCT_INSTANCE_COUNT: usize = 64;

/// Two states are duplicates if they agree in `variables` and in the values of `expressions`.
pub struct View {
    pub variables: Vec<usize>,
    /// Their values are stored as additional, *derived* variables.
    pub expressions: Vec<Code>,
    /// The last of `expressions` is whether the invariants that read hidden variables hold.
    pub has_invariants: bool,
}

pub struct System {
    /// An action on a state in which no variable has a value.
    pub init: Code,
    pub rules: Vec<Rule>,
    /// For sets, the steps of the earlier rules that the action constraints exclude, which those rules then lack.
    pub excluded_rules: Range<usize>,
    /// For sets, the rules after those are [fair rules](crate::temporal::fair_rules). These are their lines.
    pub fair_rule_locations: Vec<String>,
    /// By rule, the handlers into which it could not be split. They run only to tell whether they fire.
    pub handler_probes: Vec<Vec<Rule>>,
    pub invariants: Vec<Code>,
    pub initial_properties: Vec<Code>,
    pub action_properties: Vec<Code>,
    pub constraints: Vec<Code>,
    pub action_constraints: Vec<Code>,
    pub view: Option<View>,
    /// See [`Specification::frozen_variables`].
    pub frozen_values: Vec<(usize, Value)>,
    /// They hold in a kept state unless they fail. Without action constraints, they are among `constraints`.
    pub view_checks: Vec<Code>,
    /// The search stores one state of each of its orbits.
    pub group: Group,
    /// The search stores all states, and counts the orbits of this group.
    pub counted_group: Group,
    /// No formula can tell apart the values that one of those groups permutes.
    pub is_symmetry_proved: bool,
    pub temporal: TemporalChecks,
    pub unsupported: Vec<Diagnostic>,
    pub labels: SourceLabels,
}

#[derive(Clone, Copy, PartialEq)]
pub struct SystemOptions {
    pub checks_liveness: bool,
    pub uses_symmetry: bool,
    /// The system has a [`System::counted_group`] instead of a group, and rules instead of predicates on steps.
    pub is_for_sets: bool,
}

impl SystemOptions {
    /// Returns options that are equal if the evaluators of their systems are.
    pub fn get_evaluator_key(self) -> Self {
        Self {
            is_for_sets: self.is_for_sets && self.uses_symmetry,
            ..self
        }
    }
}

impl System {
    /// Gives the frozen variables of the tuple `state` their values.
    pub fn freeze_state(&self, store: &mut Store, state: Value) -> Value {
        let start = store.stack.len();
        store.push_items(state, 0..store.get_items(state).len());
        (self.frozen_values.iter())
            .for_each(|&(variable, value)| store.stack[start + variable] = value);
        store.finish_sequence(start)
    }
}

pub fn compile_system(
    specification: &Specification,
    behavior: &Behavior,
    options: SystemOptions,
    stop: &CancellationToken,
) -> Result<(System, Evaluator)> {
    let mut compiler = Compiler::new(specification);
    compiler.order_sites.is_closed = !options.uses_symmetry || specification.symmetry.is_empty();
    compiler.order_sites.ignores_skipped_errors = options.is_for_sets;
    if !compiler.order_sites.is_closed {
        compiler.order_sites.symmetric_operands = specification.list_symmetric_operands();
    }
    let next = compiler.compile_formula(&behavior.next)?;
    let view = specification
        .view
        .as_ref()
        .map(|view| compiler.compile_formula(view));
    let generators = specification
        .symmetry
        .iter()
        .filter(|_| options.uses_symmetry);
    let generators: Vec<_> = generators
        .map(|generator| import_value(&mut compiler.store, generator))
        .collect();
    let mut system = System {
        rules: Vec::new(),
        excluded_rules: 0..0,
        fair_rule_locations: Vec::new(),
        handler_probes: Vec::new(),
        view_checks: Vec::new(),
        frozen_values: (specification.frozen_variables.iter())
            .map(|(variable, value)| (*variable, import_value(&mut compiler.store, value)))
            .collect(),
        counted_group: Group::default(),
        is_symmetry_proved: false,
        invariants: compile_formulas(&mut compiler, &specification.invariants)?,
        initial_properties: compile_formulas(&mut compiler, &specification.initial_properties)?,
        action_properties: (compile_formulas(&mut compiler, &specification.action_properties)?
            .iter())
        .map(test_narrow_action_first)
        .collect(),
        constraints: compile_formulas(&mut compiler, &specification.constraints)?,
        action_constraints: compile_formulas(&mut compiler, &specification.action_constraints)?,
        view: view
            .transpose()?
            .map(|view| split_view(&view, specification.variables.len())),
        group: Group::generate(&mut compiler.store, &generators).ok_or_else(|| {
            Diagnostic::unsupported(
                None,
                format!("a SYMMETRY group of more than {MAX_GROUP_ORDER} permutations"),
            )
        })?,
        temporal: match options.checks_liveness {
            true => compile_temporal_checks(&mut compiler, specification, behavior)?,
            false => TemporalChecks::default(),
        },
        // The initial states need not be symmetric, so their formula comes last, and is not watched.
        init: {
            compiler.order_sites.is_closed = true;
            compiler.compile_primed_formula(&behavior.init)?
        },
        unsupported: compiler.unsupported,
        labels: SourceLabels::default(),
    };
    // A view with all variables merges no states, but its other parts can still fail.
    let has_all_variables = |view: &mut View| view.variables.len() == specification.variables.len();
    for code in (system.view.take_if(has_all_variables).into_iter()).flat_map(|it| it.expressions) {
        let singleton = create_builtin(Builtin::SetLiteral, [code]);
        (system.view_checks).push(create_builtin(Builtin::IsFiniteSet, [singleton]));
    }
    // A successor that violates such an invariant then has a new key, so the search does not drop it.
    // The other states all have the same value, so their number stays.
    if let Some(view) = &mut system.view {
        let invariants = specification.list_hidden_invariants().into_iter();
        let hidden_mask = (0..specification.variables.len())
            .filter(|variable| !view.variables.contains(variable))
            .fold(0, |mask, variable| mask | 1 << variable.min(63));
        let invariants = Vec::from_iter(
            invariants.filter_map(|index| select_conjuncts(&system.invariants[index], hidden_mask)),
        );
        view.has_invariants = !invariants.is_empty();
        view.expressions.extend(
            (view.has_invariants)
                .then(|| create_node(NodeKind::Attempt(create_builtin(Builtin::And, invariants)))),
        );
    }
    if system.action_constraints.is_empty() {
        system.constraints.append(&mut system.view_checks);
    }
    let mut evaluator = Evaluator::new(compiler.routines, compiler.store, stop.clone());
    evaluator.mistakes = MistakeLog::new(specification);
    evaluator.asymmetries = Asymmetries::new(specification, &system.group, &compiler.order_sites);
    system.is_symmetry_proved = evaluator.asymmetries.is_proved();
    // Separate handlers change the order of successors, on which a representative depends.
    let has_ordered_successors =
        system.view.is_some() || !system.group.is_trivial() && !system.is_symmetry_proved;
    if options.is_for_sets {
        system.counted_group = std::mem::take(&mut system.group);
    }
    let has_constraints =
        !(specification.constraints.is_empty() && system.action_constraints.is_empty());
    let splits_handlers = !has_ordered_successors || options.is_for_sets && system.view.is_none();
    let split_action = |evaluator: &mut Evaluator, action: Closure| {
        let (definitions, mut rules) = (Vec::new(), Vec::new());
        split_rule(
            evaluator,
            Rule {
                action,
                definitions,
                handler_names: Vec::new(),
            },
            MAX_RULE_COUNT,
            &mut rules,
        );
        // The names of the rules must not depend on the space.
        if !has_ordered_successors {
            rules = rules.iter().flat_map(split_handlers).collect();
        }
        if splits_handlers {
            let split_guards = |rule| split_guarded_handlers(rule, specification);
            rules = rules.iter().flat_map(split_guards).collect();
        }
        (rules.into_iter())
            .flat_map(|rule| split_first_conjunct(evaluator, rule))
            .collect::<Vec<_>>()
    };
    let mut rules = split_action(&mut evaluator, next.into());
    let has_excluded_rules = options.is_for_sets && !system.action_constraints.is_empty();
    let declared_count = rules.len();
    system.excluded_rules = declared_count..declared_count * (1 + usize::from(has_excluded_rules));
    let first_fair_rule = options.is_for_sets.then_some(system.excluded_rules.end);
    let fair_rules = (system.temporal).resolve_fairness(
        &mut rules,
        &mut evaluator,
        split_action,
        has_constraints,
        first_fair_rule,
    );
    let constraint = create_builtin(Builtin::And, system.action_constraints.clone());
    let is_excluded = create_builtin(Builtin::Not, [constraint.clone()]);
    let excluded_rules = Vec::from_iter(
        rules
            .iter()
            .take(system.excluded_rules.len())
            .map(|it| restrict_rule(it, is_excluded.clone())),
    );
    for (rule, location) in fair_rules {
        // They add no name to the coverage.
        let definitions = rules
            .first()
            .map_or(Vec::new(), |it| it.definitions.clone());
        rules.push(Rule {
            action: rule.action,
            definitions,
            handler_names: Vec::new(),
        });
        system.fair_rule_locations.push(location);
    }
    for rule in rules.iter_mut().filter(|_| has_excluded_rules) {
        *rule = restrict_rule(rule, create_node(NodeKind::Attempt(constraint.clone())));
    }
    rules.splice(declared_count..declared_count, excluded_rules);
    system.labels = SourceLabels::new(specification, &rules);
    for rule in rules.iter().filter(|_| !splits_handlers) {
        let mut probes = split_guarded_handlers(rule, specification);
        probes.retain(|probe| !probe.handler_names.is_empty());
        system.handler_probes.push(probes);
    }
    system.rules = rules;
    Ok((system, evaluator))
}

fn compile_formulas<'a>(
    compiler: &mut Compiler<'a>,
    formulas: &'a [Named<Expr>],
) -> Result<Vec<Code>> {
    (formulas.iter())
        .map(|named| compiler.compile_formula(&named.formula))
        .collect()
}

/// Rewrites each conjunct `[A]_v` of `property` in which `A` reads few of the variables of `v`. The
/// test of `v` would make a rule read every variable that it writes.
fn test_narrow_action_first(property: &Code) -> Code {
    match &property.kind {
        NodeKind::Builtin(Builtin::And, conjuncts) => create_builtin(
            Builtin::And,
            conjuncts
                .iter()
                .map(test_narrow_action_first)
                .collect::<Vec<_>>(),
        ),
        NodeKind::Builtin(Builtin::Or, operands)
            if let [stutter, action, subscript] = &operands[..]
                && let (NodeKind::Attempt(_), NodeKind::Unchanged(variables, _)) =
                    (&stutter.kind, &subscript.kind)
                && 3 * action.facts.variable_mask.count_ones() as usize <= variables.len() =>
        {
            create_builtin(
                Builtin::Or,
                [
                    create_node(NodeKind::Attempt(action.clone())),
                    property.clone(),
                ],
            )
        }
        _ => property.clone(),
    }
}

/// Returns the conjunction of the conjuncts of `code` that read a variable in `variable_mask`, if there is one.
fn select_conjuncts(code: &Code, variable_mask: u64) -> Option<Code> {
    (code.facts.variable_mask & variable_mask != 0).then_some(())?;
    let select = |code| grow_stack(|| select_conjuncts(code, variable_mask));
    Some(match &code.kind {
        NodeKind::Builtin(Builtin::And, conjuncts) => {
            let mut conjuncts = Vec::from_iter(conjuncts.iter().filter_map(select));
            conjuncts.pop_if(|_| PlantedFault::DroppedHiddenConjunct.is_planted());
            create_builtin(Builtin::And, conjuncts)
        }
        NodeKind::Deferred(_, body) => select(body)?,
        NodeKind::Scope(registers, body) => {
            create_node(NodeKind::Scope(registers.clone(), select(body)?))
        }
        _ => code.clone(),
    })
}

fn split_view(view: &Code, variable_count: usize) -> View {
    let (mut is_included, mut expressions) = (vec![false; variable_count], Vec::new());
    let mut pending = vec![view];
    while let Some(code) = pending.pop() {
        match &remove_caches(code).kind {
            NodeKind::Variable(variable) => is_included[*variable] = true,
            NodeKind::Record(_, items) => pending.extend(items),
            _ => expressions.push(code.clone()),
        }
    }
    let variables: Vec<_> = (0..variable_count)
        .filter(|&variable| is_included[variable])
        .collect();
    View {
        variables,
        expressions,
        has_invariants: false,
    }
}

/// Splits disjunctions, and existential quantifiers over constant sets into at most `max_count`
/// instances.
fn split_rule(evaluator: &mut Evaluator, mut rule: Rule, max_count: usize, rules: &mut Vec<Rule>) {
    let code = rule.action.code.clone();
    match &code.kind {
        NodeKind::Deferred(_, body) | NodeKind::Scope(_, body) | NodeKind::Action(_, body) => {
            if let NodeKind::Action(definition, _) = code.kind {
                rule.definitions.push(definition);
            }
            rule.action.code = body.clone();
            split_rule(evaluator, rule, max_count, rules);
        }
        NodeKind::Builtin(Builtin::Or, disjuncts) => {
            for disjunct in disjuncts {
                rule.action.code = disjunct.clone();
                split_rule(evaluator, rule.clone(), max_count, rules);
            }
        }
        NodeKind::Binder(Binder::Exists, bounds, body)
            if let Some(elements) =
                list_constant_elements(evaluator, &rule.action, &bounds[0].1)
                && (1..=max_count).contains(&elements.len()) =>
        {
            rule.action.code = body.clone();
            for &element in &elements {
                let mut instance = rule.clone();
                instance.action.bindings.push((bounds[0].0, element));
                split_rule(evaluator, instance, max_count / elements.len(), rules);
            }
        }
        _ => {
            rule.definitions.extend(find_callee(&code));
            rules.push(rule);
        }
    }
}

/// Splits `(A \/ B) /\ C` into rules that keep the name of `rule`, and the order of its successors.
fn split_first_conjunct(evaluator: &mut Evaluator, rule: Rule) -> Vec<Rule> {
    let NodeKind::Builtin(Builtin::And, conjuncts) = &rule.action.code.kind else {
        return vec![rule];
    };
    let Some((first, others)) = conjuncts.split_first().filter(|it| is_disjunction(it.0)) else {
        return vec![rule];
    };
    let (mut disjunction, mut parts) = (rule.clone(), Vec::new());
    disjunction.action.code = first.clone();
    split_rule(
        evaluator,
        disjunction,
        MAX_CONJUNCT_INSTANCE_COUNT,
        &mut parts,
    );
    let others = &others[..others.len() - usize::from(PlantedFault::DroppedConjunct.is_planted())];
    for part in &mut parts {
        part.definitions.clone_from(&rule.definitions);
        part.action.code = create_builtin(
            Builtin::And,
            [std::slice::from_ref(&part.action.code), others].concat(),
        );
    }
    parts
}

/// Whether `code` is a disjunction of actions.
fn is_disjunction(code: &Code) -> bool {
    match &code.kind {
        NodeKind::Deferred(_, body) | NodeKind::Scope(_, body) | NodeKind::Action(_, body) => {
            is_disjunction(body)
        }
        NodeKind::Builtin(Builtin::Or, disjuncts) => disjuncts.iter().all(|it| it.facts.has_primes),
        _ => false,
    }
}

/// Returns the action that is the whole body of some existential quantifiers.
fn find_callee(code: &Code) -> Option<DefinitionId> {
    match &code.kind {
        NodeKind::Action(definition, _) => Some(*definition),
        NodeKind::Binder(Binder::Exists, _, body) | NodeKind::Scope(_, body) => find_callee(body),
        _ => None,
    }
}

fn list_constant_elements(
    evaluator: &mut Evaluator,
    closure: &Closure,
    set: &Code,
) -> Option<Vec<Value>> {
    if set.facts.reads_state {
        return None;
    }
    evaluator.begin_evaluation(None, &closure.bindings);
    let set = evaluator.evaluate(set).ok()?;
    Some(evaluator.get_store().get_elements(set).ok()?.to_vec())
}
