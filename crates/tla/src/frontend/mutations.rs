//! Lists the mutations of a specification's actions, fairness conditions and properties.

use std::collections::{HashMap, HashSet};

use fleetcheck_frontend::{Mutation, MutationKind, MutationList};
use fleetcheck_model::CancellationToken;
use itertools::Itertools;

use super::CheckedSpecification;
use super::widening::SetWidener;
use crate::config::parse_config;
use crate::interpreter::steps::split_formula;
use crate::limits::grow_stack;
use crate::rewrite::list_callees;
use crate::{
    ActionId, Binder, Builtin, Definition, Expr, ExprKind, Level, LocalId, Span, Specification,
    SymbolTable, is_builtin_source,
};

/// What a subexpression is to the formula around it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Role {
    Action,
    /// A part of a guard that enables more steps if it is true more often.
    Guard,
    /// A part of a value that an action assigns.
    Value,
    /// A part of a property that must be true.
    Property,
}

struct Mutator<'a> {
    specification: &'a Specification,
    /// The definitions that both the actions and the properties use. An edit there would change both.
    shared_spans: HashSet<Span>,
    locals: HashMap<LocalId, &'a Definition>,
    visited: HashSet<(*const Definition, Role, Option<usize>)>,
    rule: Option<usize>,
    declaration: &'a str,
    mutations: Vec<Mutation>,
    /// Indexes into `mutations` that lack their added elements, each with the set to sample for those.
    widenings: Vec<(usize, Span)>,
    /// Each rule with the spans of all expressions that it can evaluate, mutated for it or not.
    used_spans: Vec<(usize, HashSet<Span>)>,
}

impl CheckedSpecification {
    pub fn list_mutations(&self, stop: &CancellationToken) -> MutationList {
        let specification = &self.specification;
        let invariants = specification.get_declared_invariants().iter();
        let properties = invariants.chain(&specification.unexpanded_properties);
        let others = (specification.constraints.iter()).chain(&specification.action_constraints);
        let formulas = properties.clone().chain(others).map(|it| &it.formula);
        let property_spans = list_called_spans(specification, formulas.chain(&specification.view));
        let next = specification.behavior.as_ref().map(|it| &it.next);
        let mut mutator = Mutator {
            specification,
            shared_spans: &property_spans & &list_called_spans(specification, next),
            locals: HashMap::new(),
            visited: HashSet::new(),
            rule: None,
            declaration: "Next",
            mutations: Vec::new(),
            widenings: Vec::new(),
            used_spans: Vec::new(),
        };
        if let Some(next) = next {
            mutator.visit_steps(next, None, &self.actions, &[]);
        }
        mutator.complete_widenings(stop);
        mutator.add_affected_rules();
        mutator.rule = None;
        mutator.mutate_fairness(&property_spans);
        for property in properties {
            mutator.declaration = &property.name;
            mutator.visit_expression(&property.formula, Role::Property);
        }
        mutator.disable_properties();
        let files = 0..specification.sources.len();
        MutationList {
            stored_sources: files
                .map(|it| specification.get_stored_source(it))
                .collect(),
            ..MutationList::new(specification.sources.clone(), mutator.mutations)
        }
    }
}

/// Returns the spans of the definitions that `formulas` call, directly or not.
fn list_called_spans<'a>(
    specification: &'a Specification,
    formulas: impl IntoIterator<Item = &'a Expr>,
) -> HashSet<Span> {
    let ids = list_callees(&specification.definitions, formulas);
    ids.iter()
        .map(|&id| specification.definitions[id].span)
        .collect()
}

/// Returns `x` if `formula` is `x' = e` or `x' \in S`.
fn find_assigned_variable(formula: &Expr) -> Option<&Expr> {
    match &formula.kind {
        ExprKind::Builtin(Builtin::Equal | Builtin::In, operands)
            if let ExprKind::Builtin(Builtin::Prime, primed) = &operands[0].kind =>
        {
            Some(&primed[0])
        }
        _ => None,
    }
}

impl<'a> Mutator<'a> {
    fn get_text(&self, expression: &Expr) -> &'a str {
        self.specification.get_source_text(expression.span)
    }

    fn add_mutation(&mut self, kind: MutationKind, span: Span, replacement: impl Into<String>) {
        if !is_builtin_source(&self.specification.sources[span.file as usize]) {
            self.mutations.push(Mutation {
                kind,
                file: span.file as usize,
                line: self.specification.get_line_number(span),
                range: span.start as usize..span.end as usize,
                replacement: replacement.into(),
                summary: None,
                declaration: self.declaration.to_owned(),
                rules: self.rule.into_iter().collect(),
            });
        }
    }

    fn find_callee(&self, call: &Expr) -> Option<&'a Definition> {
        match call.kind {
            ExprKind::Call(id, _) => Some(&self.specification.definitions[id]),
            ExprKind::Local(id, _) => self.locals.get(&id).copied(),
            _ => None,
        }
    }

    fn is_action(&self, formula: &Expr) -> bool {
        formula.contains_node(&|node| match node.kind {
            ExprKind::Builtin(Builtin::Prime | Builtin::Unchanged, _) => true,
            _ => self
                .find_callee(node)
                .is_some_and(|it| it.level == Level::Action),
        })
    }

    /// Whether the translation of a PlusCal algorithm has added `formula`: the test of `pc` with which
    /// an action begins, or an assignment to `pc` or to the `stack` of procedures.
    fn is_control_flow(&self, formula: &Expr) -> bool {
        let source = &self.specification.sources[formula.span.file as usize].text;
        let begins_action = |definition: &Definition| matches!(&definition.body.kind, ExprKind::Builtin(Builtin::And, operands) if operands[0].span == formula.span);
        let is_generated = match find_assigned_variable(formula).map(|it| self.get_text(it)) {
            Some(name) => name == "pc" || name == "stack" && source.contains("procedure"),
            None => {
                self.get_text(formula).split(['[', ' ']).next() == Some("pc")
                    && self.specification.definitions.iter().any(begins_action)
            }
        };
        is_generated && source.contains("BEGIN TRANSLATION")
    }

    fn declare_locals(&mut self, expression: &'a Expr) {
        if let ExprKind::Let(definitions, _) = &expression.kind {
            self.locals
                .extend(definitions.iter().map(|(id, it)| (*id, it)));
        }
    }

    /// Adds a mutation in which the `set` of an existential quantifier has more elements.
    fn widen_set(&mut self, set: &'a Expr) {
        // A filter and a subtrahend are guards with mutations of their own.
        let mut base = set;
        loop {
            base = match &base.kind {
                ExprKind::Binder(Binder::Filter, bounds, _) => &bounds[0].set,
                ExprKind::Builtin(Builtin::Difference, operands) => &operands[0],
                _ => break,
            }
        }
        let may_change = base.contains_node(&|node| match node.kind {
            ExprKind::Variable(_) | ExprKind::Local(..) => true,
            _ => (self.find_callee(node)).is_some_and(|it| it.level != Level::Constant),
        });
        let index = self.mutations.len();
        if may_change {
            self.add_mutation(MutationKind::Guard, base.span, self.get_text(base));
        }
        (self.widenings).extend((index < self.mutations.len()).then_some((index, set.span)));
    }

    fn complete_widenings(&mut self, stop: &CancellationToken) {
        if self.widenings.is_empty() {
            return;
        }
        let spans = self.widenings.iter().map(|it| it.1);
        let widener = SetWidener::new(self.specification, spans, stop);
        for &(index, span) in &self.widenings {
            if let Some(added) = widener.format_added_set(span) {
                let mutation = &mut self.mutations[index];
                let set = &mutation.replacement;
                mutation.summary = Some(format!(r"{set} \cup <its elements at other times>"));
                // The bullets of a set of several lines must keep their columns.
                let before =
                    &self.specification.sources[mutation.file].text[..mutation.range.start];
                let column = before.chars().rev().take_while(|it| *it != '\n').count();
                let gap = set.contains('\n').then(|| format!("\n{:column$}", ""));
                mutation.replacement =
                    format!(r"(({}{set}) \cup {added})", gap.unwrap_or_default());
            }
        }
    }

    /// Visits the formula of each rule, with `inputs`: the quantifiers and the calls on the way to it.
    fn visit_steps(
        &mut self,
        formula: &'a Expr,
        action: ActionId,
        actions: &[ActionId],
        inputs: &[&'a Expr],
    ) {
        self.declare_locals(formula);
        match split_formula(self.specification, formula, action) {
            Some((parts, inner)) => {
                let inputs = [inputs, &[formula]].concat();
                for part in parts {
                    grow_stack(|| self.visit_steps(part, inner, actions, &inputs));
                }
            }
            None => {
                self.rule = actions.iter().position(|it| *it == action);
                self.declaration =
                    action.map_or("Next", |id| &self.specification.definitions[id].name);
                inputs.iter().for_each(|it| self.visit_inputs(it));
                self.visit_expression(formula, Role::Action);
                let spans = self.list_used_spans(formula, inputs);
                self.used_spans.extend(self.rule.map(|rule| (rule, spans)));
            }
        }
    }

    fn list_used_spans(&mut self, formula: &'a Expr, inputs: &[&'a Expr]) -> HashSet<Span> {
        let (mut pending, mut entered, mut spans) = (vec![formula], HashSet::new(), HashSet::new());
        for input in inputs {
            match &input.kind {
                ExprKind::Binder(_, bounds, _) => pending.extend(bounds.iter().map(|it| &it.set)),
                ExprKind::Call(_, arguments) => pending.extend(arguments),
                _ => {}
            }
        }
        while let Some(node) = pending.pop() {
            spans.insert(node.span);
            self.declare_locals(node);
            let callee = self.find_callee(node);
            let callee = callee.filter(|&it| entered.insert(std::ptr::from_ref(it)));
            pending.extend(callee.map(|it| &it.body));
            node.visit_children(|child| pending.push(child));
        }
        spans
    }

    /// An edit of a definition also changes the rules that use it where it is not mutated, as under a negation.
    fn add_affected_rules(&mut self) {
        for mutation in &mut self.mutations {
            let (file, range) = (mutation.file, &mutation.range);
            let has_edit = |span: &Span| {
                span.file as usize == file
                    && span.start as usize <= range.start
                    && range.end <= span.end as usize
            };
            let users = (self.used_spans.iter()).filter(|(_, spans)| spans.iter().any(has_edit));
            mutation.rules.extend(users.map(|(rule, _)| rule));
        }
    }

    /// Visits the sets of a quantifier, or the arguments of a call.
    fn visit_inputs(&mut self, action: &'a Expr) {
        match &action.kind {
            ExprKind::Binder(binder, bounds, _) => {
                for bound in bounds {
                    if *binder == Binder::Exists {
                        self.widen_set(&bound.set);
                    }
                    self.visit_expression(&bound.set, Role::Value);
                }
            }
            ExprKind::Call(_, arguments) | ExprKind::Local(_, arguments) => {
                for argument in arguments {
                    let is_action = self.is_action(argument);
                    let role = if is_action { Role::Action } else { Role::Value };
                    self.visit_expression(argument, role);
                }
            }
            _ => {}
        }
    }

    /// Visits the body of the definition that `call` names, unless it is shared or a library's.
    fn visit_callee(&mut self, call: &'a Expr, role: Role) {
        let Some(callee) = self.find_callee(call) else {
            return;
        };
        let is_own =
            callee.span.file == call.span.file && !self.shared_spans.contains(&callee.span);
        if (is_own
            || role == Role::Action
            || role == Role::Property && !self.shared_spans.contains(&callee.span))
            && self.visited.insert((callee, role, self.rule))
        {
            let caller = self.declaration;
            if matches!(call.kind, ExprKind::Call(..)) {
                self.declaration = &callee.name;
            }
            self.visit_expression(&callee.body, role);
            self.declaration = caller;
        }
    }

    fn visit_expression(&mut self, expression: &'a Expr, role: Role) {
        self.declare_locals(expression);
        grow_stack(|| match (&expression.kind, role) {
            (ExprKind::Let(_, body), _) => self.visit_expression(body, role),
            (_, Role::Action) => self.mutate_action(expression),
            (_, Role::Guard) => self.weaken_guard(expression),
            (_, Role::Value) => self.mutate_value(expression),
            (_, Role::Property) => self.probe_premises(expression),
        });
    }

    fn drop_guard(&mut self, guard: &'a Expr) {
        if !self.is_control_flow(guard) {
            if !matches!(guard.kind, ExprKind::Builtin(Builtin::And, _)) {
                self.add_mutation(MutationKind::Guard, guard.span, "TRUE");
            }
            self.visit_expression(guard, Role::Guard);
        }
    }

    fn mutate_condition(&mut self, condition: &'a Expr) {
        self.add_mutation(MutationKind::Guard, condition.span, "FALSE");
        self.drop_guard(condition);
    }

    fn mutate_action(&mut self, action: &'a Expr) {
        if let Some(variable) = find_assigned_variable(action) {
            if !self.is_control_flow(action) {
                let replacement = format!("{0}' = {0}", self.get_text(variable));
                self.add_mutation(MutationKind::Effect, action.span, replacement);
                action.visit_children(|child| match &child.kind {
                    // In `x' = x \ S`, to drop `S` is to drop the assignment.
                    ExprKind::Builtin(Builtin::Difference, operands)
                        if self.get_text(&operands[0]) == self.get_text(variable) =>
                    {
                        self.visit_expression(&operands[1], Role::Value)
                    }
                    _ => self.visit_expression(child, Role::Value),
                });
            }
            return;
        }
        match &action.kind {
            _ if !self.is_action(action) => self.drop_guard(action),
            ExprKind::Builtin(Builtin::And, operands) => {
                for operand in operands {
                    self.drop_call(operand);
                    self.visit_expression(operand, Role::Action);
                }
            }
            ExprKind::Builtin(Builtin::Or, operands) => {
                operands
                    .iter()
                    .for_each(|it| self.visit_expression(it, Role::Action));
            }
            ExprKind::Builtin(Builtin::If | Builtin::Implies, operands) => {
                self.mutate_condition(&operands[0]);
                operands[1..]
                    .iter()
                    .for_each(|it| self.visit_expression(it, Role::Action));
            }
            ExprKind::Case(arms, other) => {
                arms.iter().for_each(|(it, _)| self.mutate_condition(it));
                let values = arms.iter().map(|(_, value)| value).chain(other.as_deref());
                values.for_each(|it| self.visit_expression(it, Role::Action));
            }
            ExprKind::Binder(Binder::Exists | Binder::Forall, _, body) => {
                self.visit_inputs(action);
                self.visit_expression(body, Role::Action);
            }
            ExprKind::Call(..) | ExprKind::Local(..) => {
                self.visit_inputs(action);
                self.visit_callee(action, Role::Action);
            }
            ExprKind::Builtin(Builtin::Unchanged, _) => {}
            _ => self.drop_guard(action),
        }
    }

    /// Drops the effects of one call of an operator such as `Send(m)`, which other actions call too.
    fn drop_call(&mut self, call: &'a Expr) {
        let (mut pending, mut kept_texts, mut has_effect) = (vec![call], Vec::new(), false);
        let is_call = matches!(call.kind, ExprKind::Call(..));
        // The text of the argument of each parameter, as in `Set(variable, value)`.
        let mut argument_texts = HashMap::new();
        while let Some(formula) = pending.pop().filter(|_| is_call) {
            let resolve_text = |it: &Expr| match it.kind {
                ExprKind::Local(id, _) if let Some(&text) = argument_texts.get(&id) => text,
                _ => self.get_text(it),
            };
            match (&formula.kind, find_assigned_variable(formula)) {
                (_, Some(variable)) => {
                    has_effect = true;
                    kept_texts.push(resolve_text(variable));
                }
                (ExprKind::Builtin(Builtin::Unchanged, operands), _) => {
                    kept_texts.push(resolve_text(&operands[0]))
                }
                (ExprKind::Call(id, arguments), _)
                    if let callee = &self.specification.definitions[*id]
                        && self.is_action(formula)
                        && !callee.is_recursive =>
                {
                    let texts = arguments.iter().map(resolve_text).collect_vec();
                    argument_texts.extend(callee.parameters.iter().copied().zip(texts));
                    pending.extend(arguments.iter().chain([&callee.body]));
                }
                _ => formula.visit_children(|child| pending.push(child)),
            }
        }
        if has_effect {
            let replacement = format!(
                "UNCHANGED <<{}>>",
                kept_texts.iter().rev().unique().join(", ")
            );
            self.add_mutation(MutationKind::Effect, call.span, replacement);
        }
    }

    fn weaken_guard(&mut self, guard: &'a Expr) {
        match &guard.kind {
            ExprKind::Builtin(Builtin::And, operands) => {
                operands.iter().for_each(|it| self.drop_guard(it))
            }
            ExprKind::Builtin(Builtin::Or, operands) => {
                for operand in operands {
                    self.add_mutation(MutationKind::Guard, operand.span, "FALSE");
                    self.visit_expression(operand, Role::Guard);
                }
            }
            ExprKind::Builtin(Builtin::Less | Builtin::Greater, operands) => {
                let (text, start) = (
                    self.get_text(guard),
                    operands[0].span.end.checked_sub(guard.span.start),
                );
                let find_operator =
                    |start: usize| Some(start + text.get(start..)?.find(['<', '>'])?);
                if let Some(index) = start.and_then(|it| find_operator(it as usize)) {
                    let replacement = format!("{}={}", &text[..=index], &text[index + 1..]);
                    self.add_mutation(MutationKind::Guard, guard.span, replacement);
                }
            }
            ExprKind::Binder(Binder::Exists | Binder::Forall, _, body) => {
                self.visit_expression(body, Role::Guard)
            }
            _ => self.visit_callee(guard, Role::Guard),
        }
    }

    fn mutate_value(&mut self, value: &'a Expr) {
        match &value.kind {
            ExprKind::Builtin(Builtin::If, operands) => self.mutate_condition(&operands[0]),
            ExprKind::Binder(Binder::Filter, _, predicate) => self.drop_guard(predicate),
            ExprKind::Case(arms, _) => arms.iter().for_each(|(it, _)| self.mutate_condition(it)),
            ExprKind::Builtin(Builtin::Difference, operands) => {
                self.add_mutation(MutationKind::Guard, operands[1].span, "{}");
            }
            ExprKind::Except(_, updates) if updates.len() > 1 => {
                (updates.iter())
                    .for_each(|it| self.add_mutation(MutationKind::Effect, it.value.span, "@"));
            }
            _ => self.visit_callee(value, Role::Value),
        }
        value.visit_children(|child| self.visit_expression(child, Role::Value));
    }

    fn probe_premises(&mut self, formula: &'a Expr) {
        match &formula.kind {
            ExprKind::Builtin(Builtin::Implies | Builtin::LeadsTo, operands) => {
                let conclusion = &operands[1];
                // The text between the operands can close the premise's parentheses, and open the conclusion's.
                let offset = |it: u32| it.checked_sub(formula.span.start).map(|it| it as usize);
                let split_text = |text: &'a str| {
                    Some((
                        text.get(..offset(conclusion.span.start)?)?,
                        text.get(offset(conclusion.span.end)?..)?,
                    ))
                };
                if let Some((before, after)) = split_text(self.get_text(formula)) {
                    self.add_mutation(
                        MutationKind::Premise,
                        formula.span,
                        format!("{before}FALSE{after}"),
                    );
                }
                self.visit_expression(conclusion, Role::Property);
            }
            ExprKind::Builtin(Builtin::And | Builtin::Always, operands) => {
                operands
                    .iter()
                    .for_each(|it| self.visit_expression(it, Role::Property));
            }
            ExprKind::Builtin(Builtin::ActionOrStutter, operands) => {
                self.visit_expression(&operands[0], Role::Property)
            }
            ExprKind::Binder(Binder::Forall, _, body) => {
                self.visit_expression(body, Role::Property)
            }
            _ => self.visit_callee(formula, Role::Property),
        }
    }

    fn mutate_fairness(&mut self, property_spans: &HashSet<Span>) {
        let specification = self.specification;
        let fairness = specification.behavior.iter().flat_map(|it| &it.fairness);
        let is_assumed = |span: Span| {
            let mut spans = fairness.clone().map(|it| it.action.span);
            spans.any(|it| it.file == span.file && span.start <= it.start && it.end <= span.end)
        };
        let definitions = (specification.definitions.iter())
            .filter(|it| it.level == Level::Temporal && !property_spans.contains(&it.span))
            .filter(|_| !specification.temporal_properties.is_empty());
        for definition in definitions {
            self.declaration = &definition.name;
            let mut pending = vec![&definition.body];
            while let Some(node) = pending.pop() {
                match node.kind {
                    ExprKind::Builtin(Builtin::WeakFairness | Builtin::StrongFairness, _)
                        if is_assumed(node.span) =>
                    {
                        let weak_text = self.get_text(node).replacen("SF_", "WF_", 1);
                        self.add_mutation(MutationKind::Fairness, node.span, "TRUE");
                        self.add_mutation(MutationKind::Fairness, node.span, weak_text);
                    }
                    _ => node.visit_children(|child| pending.push(child)),
                }
            }
        }
    }

    /// Removes each name of a property from the configuration, with the comma after it.
    fn disable_properties(&mut self) {
        let text = &self.specification.sources[1].text;
        let config = parse_config(text, 1, &mut SymbolTable::default()).unwrap_or_default();
        for name in config.invariants.into_iter().chain(config.properties) {
            let rest = &text[name.span.end as usize..];
            let rest = rest.trim_start().strip_prefix(',').unwrap_or(rest);
            self.mutations.push(Mutation {
                kind: MutationKind::Property,
                file: 1,
                line: self.specification.get_line_number(name.span),
                range: name.span.start as usize..text.len() - rest.len(),
                replacement: String::new(),
                summary: None,
                declaration: name.text,
                rules: Default::default(),
            });
        }
    }
}
