//! Splits `SPECIFICATION` and `PROPERTY` formulas into the parts that a search checks.

use itertools::Itertools;

use crate::levels::assign_level;
use crate::limits::{EXPANSION_LIMIT, NESTING_LIMIT, grow_stack};
use crate::rewrite::{push_let_inward, substitute_locals};
use crate::search_values::{LEVEL_VARIABLE, add_level_increment};
use crate::temporal_guards::guard_operands;
use crate::{
    Behavior, Binder, Builtin, Diagnostic, Expr, ExprKind, Fairness, Interpreter, Level, Pattern,
    Result, Span, Specification, Temporal, Value,
};

/// The conjuncts of a `PROPERTY`.
#[derive(Default)]
pub(crate) struct PropertyParts {
    pub initial: Vec<Expr>,
    pub invariants: Vec<Expr>,
    pub actions: Vec<Expr>,
    pub temporal: Vec<Temporal>,
}

/// Returns `None` if there are no `conjuncts`.
pub(crate) fn conjoin_formulas(mut conjuncts: Vec<Expr>) -> Option<Expr> {
    let span = conjuncts.first()?.span;
    match conjuncts.len() {
        1 => conjuncts.pop(),
        _ => Some(Expr::new(ExprKind::Builtin(Builtin::And, conjuncts), span)),
    }
}

pub(crate) struct Decomposer<'a> {
    specification: &'a Specification,
    interpreter: &'a Interpreter<'a>,
    step_count: usize,
    depth: usize,
}

/// Returns `<<A>>_v` and `ENABLED <<A>>_v` for the operands of `WF_v(A)` or `SF_v(A)`.
fn split_fairness(specification: &Specification, operands: &[Expr], span: Span) -> (Expr, Expr) {
    let (action_operands, instance) = operands.split_at(2);
    let create = |builtin, operands| Expr::new(ExprKind::Builtin(builtin, operands), span);
    let change = create(Builtin::ActionAndChange, action_operands.to_vec());
    let mut enabled = create(
        Builtin::Enabled,
        [std::slice::from_ref(&change), instance].concat(),
    );
    if let Some(variable) = specification
        .variables
        .iter()
        .position(|it| it == LEVEL_VARIABLE)
    {
        add_level_increment(&mut enabled, variable);
    }
    (change, enabled)
}

impl<'a> Decomposer<'a> {
    pub fn new(specification: &'a Specification, interpreter: &'a Interpreter<'a>) -> Self {
        Self {
            specification,
            interpreter,
            step_count: 0,
            depth: 0,
        }
    }

    fn get_level(&self, formula: &mut Expr) -> Level {
        assign_level(formula, &self.specification.definitions)
    }

    pub fn split_specification(&mut self, formula: Expr) -> Result<Behavior> {
        let span = formula.span;
        let (mut init_conjuncts, mut next_actions) = (Vec::new(), Vec::new());
        let (mut fairness, mut temporal_assumptions) = (Vec::new(), Vec::new());
        for mut conjunct in self.list_conjuncts(formula)? {
            if self.get_level(&mut conjunct) <= Level::State {
                init_conjuncts.push(conjunct);
            } else if let Some(always) = self.match_always(&conjunct)?
                && let ExprKind::Builtin(Builtin::ActionOrStutter, mut operands) = always.kind
            {
                next_actions.push(operands.remove(0));
            } else if let ExprKind::Builtin(
                kind @ (Builtin::WeakFairness | Builtin::StrongFairness),
                operands,
            ) = &conjunct.kind
            {
                let is_strong = *kind == Builtin::StrongFairness;
                fairness.push(self.create_fairness(is_strong, operands, conjunct.span));
            } else {
                let span = conjunct.span;
                if (self.match_always(&conjunct)?)
                    .is_some_and(|mut operand| self.get_level(&mut operand) < Level::Temporal)
                {
                    return Err(self.specification.refuse_conjunct(span));
                }
                let mut formula = self.convert_formula(conjunct, false)?;
                if !formula.is_liveness_condition() {
                    return Err(self.specification.refuse_conjunct(span));
                }
                self.remove_unused_operands(&mut formula);
                temporal_assumptions.push((span, formula));
            }
        }
        let (Some(init), 1) = (conjoin_formulas(init_conjuncts), next_actions.len()) else {
            let message = "a SPECIFICATION needs an initial predicate and exactly one \
                conjunct of the form `[][Next]_vars`";
            return Err(Diagnostic::invalid(span, message));
        };
        Ok(Behavior {
            init,
            next: next_actions.remove(0),
            fairness,
            temporal_assumptions,
        })
    }

    pub fn split_property(&mut self, formula: Expr) -> Result<PropertyParts> {
        let mut parts = PropertyParts::default();
        for mut conjunct in self.list_conjuncts(formula)? {
            let mut always = self.match_always(&conjunct)?;
            let always_level = always.as_mut().map(|operand| self.get_level(operand));

            match (self.get_level(&mut conjunct), always, always_level) {
                (Level::Constant | Level::State, ..) => parts.initial.push(conjunct),
                (Level::Action, ..) => {
                    let message = "a PROPERTY cannot be an action; write `[][Action]_vars`";
                    return Err(Diagnostic::invalid(conjunct.span, message));
                }
                (_, Some(it), Some(Level::Constant | Level::State)) => parts.invariants.push(it),
                (_, Some(it), Some(Level::Action)) => {
                    if !matches!(it.kind, ExprKind::Builtin(Builtin::ActionOrStutter, _)) {
                        let message = "an action under `[]` must have the form `[Action]_vars`";
                        return Err(Diagnostic::invalid(it.span, message));
                    }
                    parts.actions.push(it);
                }
                _ => {
                    let mut formula = self.convert_formula(conjunct, true)?;
                    self.remove_unused_operands(&mut formula);
                    parts.temporal.push(formula);
                }
            }
        }
        Ok(parts)
    }

    /// Returns `F` if `formula` is `[]F`.
    fn match_always(&mut self, formula: &Expr) -> Result<Option<Expr>> {
        match &formula.kind {
            ExprKind::Builtin(Builtin::Always, operands) => self
                .unfold_formula(operands[0].clone(), Level::Action)
                .map(Some),
            _ => Ok(None),
        }
    }

    fn list_conjuncts(&mut self, formula: Expr) -> Result<Vec<Expr>> {
        let (mut pending, mut conjuncts) = (vec![formula], Vec::new());
        while let Some(formula) = pending.pop() {
            let mut formula = self.unfold_formula(formula, Level::Temporal)?;
            match (self.get_level(&mut formula), formula.kind) {
                (Level::Temporal, ExprKind::Builtin(Builtin::And, operands)) => {
                    pending.extend(operands.into_iter().rev());
                }
                (_, kind) => conjuncts.push(Expr { kind, ..formula }),
            }
        }
        Ok(conjuncts)
    }

    /// Expands definitions, quantifiers and constant conditions at the top of `formula`, while its
    /// level is at least `least_level`.
    fn unfold_formula(&mut self, mut formula: Expr, least_level: Level) -> Result<Expr> {
        while self.get_level(&mut formula) >= least_level {
            let span = formula.span;
            self.step_count += 1;
            if self.step_count > EXPANSION_LIMIT {
                let feature = format!("a temporal formula of more than {EXPANSION_LIMIT} parts");
                return Err(Diagnostic::unsupported(span, feature));
            }
            formula = match formula.kind {
                ExprKind::Call(id, arguments) => {
                    let callee = &self.specification.definitions[id];
                    substitute_locals(&callee.body, &callee.parameters, &arguments)
                }
                ExprKind::Let(definitions, body) => push_let_inward(definitions, *body),
                ExprKind::Binder(binder @ (Binder::Forall | Binder::Exists), bounds, body) => {
                    let mut instances = vec![*body];
                    for bound in bounds {
                        instances = self.expand_bound(&bound.pattern, bound.set, &instances)?;
                    }
                    let junction = match binder {
                        Binder::Forall => Builtin::And,
                        _ => Builtin::Or,
                    };
                    Expr::new(ExprKind::Builtin(junction, instances), span)
                }
                ExprKind::Builtin(Builtin::And | Builtin::Or, mut operands)
                    if operands.len() == 1 =>
                {
                    operands.remove(0)
                }
                ExprKind::Builtin(builtin @ (Builtin::If | Builtin::Implies), mut operands) => {
                    let is_register = self.specification.create_register_test();
                    if self.get_level(&mut operands[0]) > Level::Constant
                        || (self
                            .specification
                            .find_used_node([&operands[0]], is_register))
                        .is_some()
                    {
                        return Ok(Expr::new(ExprKind::Builtin(builtin, operands), span));
                    }
                    operands.push(Expr::new(ExprKind::Constant(Value::Bool(true)), span));
                    let is_true = self
                        .interpreter
                        .evaluate_predicate(&operands[0], None, None)?;
                    operands.remove(if is_true { 1 } else { 2 })
                }
                ExprKind::Case(arms, other) => {
                    let mut result = other.map(|it| *it);
                    for (condition, value) in arms {
                        if self
                            .interpreter
                            .evaluate_predicate(&condition, None, None)?
                        {
                            result = Some(value);
                            break;
                        }
                    }
                    result.ok_or_else(|| Diagnostic::invalid(span, "no CASE condition is true"))?
                }
                kind => return Ok(Expr { kind, span }),
            };
        }
        Ok(formula)
    }

    fn expand_bound(&self, pattern: &Pattern, mut set: Expr, bodies: &[Expr]) -> Result<Vec<Expr>> {
        let span = set.span;
        if self.get_level(&mut set) > Level::Constant {
            let feature = "a temporal formula under a quantifier over a set that is not constant";
            return Err(Diagnostic::unsupported(span, feature));
        }
        let Value::Set(elements) = &self.interpreter.evaluate(&set, &[], None, None)? else {
            return Err(Diagnostic::invalid(span, "expected a set"));
        };
        if elements.len() * bodies.len() > EXPANSION_LIMIT {
            let feature = format!("a temporal formula of more than {EXPANSION_LIMIT} parts");
            return Err(Diagnostic::unsupported(span, feature));
        }
        let instances = bodies.iter().cartesian_product(elements.iter());
        let instances = instances.map(|(body, element)| {
            let (locals, values) = pattern.match_value(element, span)?;
            let values = values.iter().cloned().map(ExprKind::Constant);
            let values = values.map(|kind| Expr::new(kind, span)).collect_vec();
            Ok(substitute_locals(body, locals, &values))
        });
        instances.collect()
    }

    /// `is_claim` tells that `formula` is part of a property, and within no negation or premise.
    fn convert_formula(&mut self, formula: Expr, is_claim: bool) -> Result<Temporal> {
        self.depth += 1;
        if self.depth > NESTING_LIMIT {
            let feature = format!("a temporal formula of more than {NESTING_LIMIT} levels");
            return Err(Diagnostic::unsupported(formula.span, feature));
        }
        let result = grow_stack(|| self.convert_operator(formula, is_claim));
        self.depth -= 1;
        result
    }

    fn convert_operator(&mut self, formula: Expr, is_claim: bool) -> Result<Temporal> {
        use Temporal::{Action, Always, And, Eventually, Not, Or, State};
        let mut formula = self.unfold_formula(formula, Level::Temporal)?;
        let unsupported = Diagnostic::unsupported(formula.span, "this form of temporal formula");
        let (builtin, operands) = match self.get_level(&mut formula) {
            Level::Constant | Level::State => return Ok(State(formula)),
            Level::Action => {
                let message = "an action in a temporal formula must have the form \
                    `[][Action]_vars` or `<><<Action>>_vars`";
                return Err(Diagnostic::invalid(formula.span, message));
            }
            Level::Temporal => match formula.kind {
                ExprKind::Builtin(builtin, operands) => (builtin, operands),
                _ => return Err(unsupported),
            },
        };
        let recur = |formula: Temporal| Always(Eventually(formula.into()).into());
        if let Builtin::WeakFairness | Builtin::StrongFairness = builtin {
            let (change, enabled) = split_fairness(self.specification, &operands, formula.span);
            let enabled = State(enabled);
            let is_disabled = match builtin {
                Builtin::WeakFairness => recur(Not(enabled.into())),
                _ => Eventually(Always(Not(enabled.into()).into()).into()),
            };
            return Ok(Or(vec![is_disabled, recur(Action(change))]));
        }
        if let Builtin::Always | Builtin::Eventually = builtin {
            let operand = self.unfold_formula(operands[0].clone(), Level::Action)?;
            match (builtin, &operand.kind) {
                (Builtin::Always, ExprKind::Builtin(Builtin::ActionOrStutter, _)) => {
                    return Ok(Always(Action(operand).into()));
                }
                (Builtin::Eventually, ExprKind::Builtin(Builtin::ActionAndChange, _)) => {
                    return Ok(Eventually(Action(operand).into()));
                }
                _ => {}
            }
        }
        let operands = operands.into_iter().enumerate().map(|(index, operand)| {
            let is_negated = match builtin {
                Builtin::Not | Builtin::Equivalent => true,
                Builtin::Implies | Builtin::LeadsTo | Builtin::If => index == 0,
                _ => false,
            };
            self.convert_formula(operand, is_claim && !is_negated)
        });
        let mut operands: Vec<_> = operands.try_collect()?;
        if is_claim {
            guard_operands(builtin, &mut operands, &self.specification.definitions);
        }
        let get = |index: usize| operands[index].clone();
        let imply = |premise: Temporal, conclusion| Or(vec![Not(premise.into()), conclusion]);
        Ok(match builtin {
            Builtin::And => And(operands),
            Builtin::Or => Or(operands),
            Builtin::Not => Not(get(0).into()),
            Builtin::Implies => imply(get(0), get(1)),
            Builtin::Equivalent => And(vec![imply(get(0), get(1)), imply(get(1), get(0))]),
            Builtin::If => And(vec![imply(get(0), get(1)), Or(vec![get(0), get(2)])]),
            Builtin::Always => Always(get(0).into()),
            Builtin::Eventually => Eventually(get(0).into()),
            Builtin::LeadsTo => Always(imply(get(0), Eventually(get(1).into())).into()),
            _ => return Err(unsupported),
        })
    }

    /// Reduces each junction that a constant operand decides to that operand, since the predicates of the
    /// others need not have a value. Returns the value of `formula` if that is constant.
    fn remove_unused_operands(&self, formula: &mut Temporal) -> Option<bool> {
        let deciding = matches!(formula, Temporal::Or(_));
        match formula {
            // An evaluation that reads a variable fails without a state.
            Temporal::State(predicate) => (self.interpreter)
                .evaluate_predicate(predicate, None, None)
                .ok(),
            Temporal::Action(_) => None,
            Temporal::Not(operand) => self.remove_unused_operands(operand).map(|value| !value),
            Temporal::Always(operand) | Temporal::Eventually(operand) => {
                self.remove_unused_operands(operand)
            }
            Temporal::And(operands) | Temporal::Or(operands) => {
                let values = Vec::from_iter(
                    operands
                        .iter_mut()
                        .map(|it| self.remove_unused_operands(it)),
                );
                let Some(index) = values.iter().position(|&it| it == Some(deciding)) else {
                    return values.iter().all(Option::is_some).then_some(!deciding);
                };
                *operands = vec![operands.swap_remove(index)];
                Some(deciding)
            }
        }
    }

    /// `operands` are those of `WF` or `SF`.
    fn create_fairness(&self, is_strong: bool, operands: &[Expr], span: Span) -> Fairness {
        let specification = self.specification;
        let (action_name, arguments) = match &operands[0].kind {
            ExprKind::Call(id, arguments) => {
                let definition = &specification.definitions[*id];
                let names = definition
                    .parameters
                    .iter()
                    .map(|it| specification.local_names[*it].clone());
                let texts = arguments
                    .iter()
                    .map(|it| self.interpreter.describe_argument(it));
                (definition.name.clone(), names.zip(texts).collect_vec())
            }
            _ => (specification.get_source_line(operands[0].span), Vec::new()),
        };
        let (action, enabled) = split_fairness(specification, operands, span);
        Fairness {
            name: match arguments.len() {
                0 => action_name.clone(),
                _ => format!(
                    "{action_name}({})",
                    arguments.iter().map(|it| &it.1).join(", ")
                ),
            },
            action_name,
            arguments,
            is_strong,
            action,
            enabled,
        }
    }
}
