//! Expresses fairness by the rules of the next-state action where that is possible. Such a
//! constraint needs no predicates: the edges of the graph tell where it is enabled and taken.

use std::sync::Arc;

use fleetcheck_model::{Fairness, FairnessKind, Instance, QueryKind};
use fleetcheck_tla::{Binder, Builtin, ExprKind, Result, Specification};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::fair_rules::{list_weaker_actions, require_inclusion, restrict_rule};
use super::late_guards::find_guarded_part;
use super::{TemporalChecks, add_predicate};
use crate::code::Rule;
use crate::code::nodes::{create_builtin, create_constant, create_node, remove_caches};
use crate::code::signature::SignatureWriter;
use crate::code::{Closure, Code, Node, NodeKind};
use crate::compiler::Compiler;
use crate::evaluator::Evaluator;
use crate::value::Value;

/// A `WF_v(A)` or `SF_v(A)`.
pub struct FairAction {
    name: String,
    /// The file name and the line of `A`.
    location: String,
    kind: FairnessKind,
    /// `A`.
    action: Code,
    /// The variables of `v`, if it lists each variable of the specification and nothing else.
    variables: Option<Vec<usize>>,
    /// The variables of `v`, if it lists nothing else.
    listed_variables: Option<Vec<usize>>,
    /// `ENABLED` ranges over the variables of an instantiated module.
    is_instantiated: bool,
    enabled: Code,
    taken: Code,
}

fn list_variables(subscript: &Code) -> Option<Vec<usize>> {
    match &remove_caches(subscript).kind {
        NodeKind::Variable(variable) => Some(vec![*variable]),
        NodeKind::Record(_, items) => items
            .iter()
            .map(list_variables)
            .collect::<Option<Vec<_>>>()
            .map(|it| it.concat()),
        _ => None,
    }
}

/// Makes each step of `action` compare the old and new values of `variables`, as `<<A>>_v` does.
/// That fails if the first that changes takes a value of another kind.
fn add_comparison(action: &Code, variables: &[usize]) -> Code {
    let kind = match &action.kind {
        NodeKind::Binder(Binder::Exists, bounds, body) => NodeKind::Binder(
            Binder::Exists,
            bounds.clone(),
            add_comparison(body, variables),
        ),
        NodeKind::Scope(registers, body) => {
            NodeKind::Scope(registers.clone(), add_comparison(body, variables))
        }
        _ => {
            let comparison = discard_result(create_node(NodeKind::Changed(variables.to_vec())));
            return create_builtin(Builtin::And, [action.clone(), comparison]);
        }
    };
    Arc::new(Node { kind, ..**action })
}

fn negate_condition(condition: Code) -> Code {
    create_builtin(Builtin::Not, [condition])
}

fn create_attempt(condition: Code) -> Code {
    create_node(NodeKind::Attempt(condition))
}

/// Returns a condition that holds unless the evaluation of `condition` fails.
fn discard_result(condition: Code) -> Code {
    create_builtin(Builtin::Or, [condition, create_constant(Value::TRUE)])
}

/// Returns `taken` in a form that cannot fail unless `enabled` holds, which it evaluates only then.
fn suppress_disabled_errors(taken: Code, enabled: Code) -> Code {
    let is_false = create_attempt(negate_condition(taken.clone()));
    let outcomes = [
        create_attempt(taken.clone()),
        create_builtin(Builtin::And, [enabled, taken]),
    ];
    let conjuncts = [
        negate_condition(is_false),
        create_builtin(Builtin::Or, outcomes),
    ];
    create_builtin(Builtin::And, conjuncts)
}

impl FairAction {
    pub fn compile<'a>(
        compiler: &mut Compiler<'a>,
        fairness: &'a fleetcheck_tla::Fairness,
    ) -> Result<Self> {
        let (ExprKind::Builtin(_, operands), ExprKind::Builtin(_, enabled_operands)) =
            (&fairness.action.kind, &fairness.enabled.kind)
        else {
            unreachable!("they are `<<A>>_v` and its `ENABLED`");
        };
        let variables = list_variables(&compiler.compile_formula(&operands[1])?);
        let variable_count = compiler.routines.variable_count;
        let action = compiler.compile_formula(&operands[0])?;
        let enabled = compiler.compile_formula(&fairness.enabled)?;
        let taken = compiler.compile_formula(&fairness.action)?;
        Ok(Self {
            name: fairness.name.clone(),
            location: compiler
                .get_specification()
                .format_location(operands[0].span),
            listed_variables: variables.clone(),
            kind: match fairness.is_strong {
                true => FairnessKind::Strong,
                false => FairnessKind::Weak,
            },
            action,
            variables: variables.filter(|list| list.iter().unique().count() == variable_count),
            is_instantiated: enabled_operands.len() > 1,
            // TLC evaluates a weakly fair action only where it is enabled.
            taken: match fairness.is_strong {
                true => taken,
                false => suppress_disabled_errors(taken, enabled.clone()),
            },
            enabled,
        })
    }

    /// Returns an action property that fails on the steps within the constraints on which a disjunct with
    /// a [late guard](super::late_guards) makes `taken` fail, and holds on all others.
    pub fn compile_step_check<'a>(
        &self,
        compiler: &mut Compiler<'a>,
        specification: &'a Specification,
    ) -> Result<Option<Code>> {
        // With another subscript, `taken` is evaluated on every step.
        let (Some(variables), Some(part)) = (&self.variables, find_guarded_part(&self.action))
        else {
            return Ok(None);
        };
        let mut disjuncts = vec![
            create_attempt(discard_result(part)),
            create_attempt(create_node(NodeKind::Unchanged(variables.clone(), None))),
            create_attempt(discard_result(self.taken.clone())),
        ];
        for constraint in &specification.constraints {
            disjuncts.push(negate_condition(
                compiler.compile_successor_test(&constraint.formula)?,
            ));
        }
        for constraint in &specification.action_constraints {
            disjuncts.push(negate_condition(
                compiler.compile_formula(&constraint.formula)?,
            ));
        }
        disjuncts.push(discard_result(self.taken.clone()));
        Ok(Some(create_builtin(Builtin::Or, disjuncts)))
    }
}

impl TemporalChecks {
    /// `split_action` must have made `rules` of the next-state action. With `has_constraints`, a
    /// rule may be enabled without an edge. Returns the [rules of the fair actions](super::fair_rules) if
    /// `first_fair_rule` is given, which is the index that the first one gets. Each has the line of its action.
    pub fn resolve_fairness(
        &mut self,
        rules: &mut [Rule],
        evaluator: &mut Evaluator,
        split_action: impl Fn(&mut Evaluator, Closure) -> Vec<Rule>,
        has_constraints: bool,
        first_fair_rule: Option<usize>,
    ) -> Vec<(Rule, String)> {
        let actions = std::mem::take(&mut self.fair_actions);
        let mut writer = SignatureWriter::default();
        let mut rules_by_signature = FxHashMap::<_, Vec<usize>>::default();
        for rule in (0..rules.len()).filter(|_| !actions.is_empty()) {
            if let Some(signature) = writer.write_closure(&rules[rule].action) {
                rules_by_signature.entry(signature).or_default().push(rule);
            }
        }
        self.is_machine_closed = !self.has_assumptions;
        let (mut comparisons, mut fair_rules) = (Vec::new(), Vec::new());
        for action in actions {
            let parts = split_action(evaluator, action.action.clone().into());
            let mut find_rules =
                |part: &Rule| rules_by_signature.get(&writer.write_closure(&part.action)?);
            let own_rules = parts
                .iter()
                .map(&mut find_rules)
                .collect::<Option<Vec<_>>>();
            self.is_machine_closed &= own_rules.is_some() && !action.is_instantiated;
            let mut fairness = Fairness {
                instance: Instance {
                    name: action.name,
                    ..Instance::default()
                },
                kind: action.kind,
                rules: Vec::new(),
                enabled: None,
                taken: None,
            };
            if action.variables.is_some() {
                self.unevaluated_actions.push(action.taken.clone());
            }
            match own_rules.zip(action.variables.clone()) {
                Some((own_rules, variables)) => {
                    fairness.rules = own_rules
                        .into_iter()
                        .flatten()
                        .copied()
                        .sorted()
                        .dedup()
                        .collect();
                    comparisons
                        .extend(fairness.rules.iter().map(|&rule| (rule, variables.clone())));
                }
                None => 'labels: {
                    // Both spaces create these rules, so that their stores have the same values.
                    let mut is_included = |evaluator: &mut Evaluator, closure: &Closure| {
                        let mut actions = list_weaker_actions(&closure.code).into_iter();
                        actions.any(|code| {
                            let bindings = closure.bindings.clone();
                            let parts = split_action(evaluator, Closure { code, bindings });
                            parts.iter().all(|part| find_rules(part).is_some())
                        })
                    };
                    let is_whole_included = is_included(evaluator, &action.action.clone().into());
                    let inclusions = Vec::from_iter(
                        parts
                            .iter()
                            .map(|it| is_whole_included || is_included(evaluator, &it.action)),
                    );
                    let checked_parts =
                        Vec::from_iter(parts.iter().zip(inclusions).map(|(part, is_included)| {
                            match is_included || find_rules(part).is_some() {
                                true => part.clone(),
                                false => require_inclusion(evaluator.get_store(), part, rules),
                            }
                        }));
                    let is_comparable = self.has_comparable_values || action.variables.is_some();
                    match (
                        action.listed_variables.filter(|_| is_comparable),
                        first_fair_rule,
                    ) {
                        (Some(variables), Some(first)) => {
                            let changed = create_node(NodeKind::Changed(variables));
                            let start = first + fair_rules.len();
                            fairness.rules = (start..start + parts.len()).collect();
                            fair_rules.extend(checked_parts.iter().map(|it| {
                                (restrict_rule(it, changed.clone()), action.location.clone())
                            }));
                            break 'labels;
                        }
                        (Some(_), None) => {}
                        (None, _) => {
                            let cause = "the subscript of this fair action is no list of variables with comparable values";
                            (self.set_obstacle)
                                .get_or_insert(format!("{}: {cause}", action.location));
                        }
                    }
                    let taken = add_predicate(&mut self.step_predicates, action.taken);
                    fairness.taken = Some(taken);
                    if let Some(variables) = action.variables.filter(|_| !action.is_instantiated) {
                        self.step_generators
                            .extend(parts.into_iter().map(|mut part| {
                                part.action.code = add_comparison(&part.action.code, &variables);
                                (part.action, taken)
                            }));
                    }
                }
            }
            if fairness.taken.is_some() || has_constraints || action.is_instantiated {
                fairness.enabled = Some(add_predicate(&mut self.state_predicates, action.enabled));
            }
            self.fairness.push(fairness);
        }
        for (rule, variables) in comparisons.into_iter().unique() {
            rules[rule].action.code = add_comparison(&rules[rule].action.code, &variables);
        }
        if self.is_machine_closed && (!has_constraints || self.fairness.is_empty()) {
            (self.queries).retain(|query| query.kind != QueryKind::FairnessWitness);
        }
        for query in &mut self.queries {
            if query.kind == QueryKind::FinitePrefix && !self.is_machine_closed {
                query.kind = QueryKind::Lasso;
            }
        }
        fair_rules
    }
}
