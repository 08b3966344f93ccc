//! Lists the mutations of a model's rules, functions and properties.

use std::collections::{BTreeSet, HashSet};

use fleetcheck_frontend::{Declaration, Mutation, MutationKind, MutationList, Outline, SourceFile};
use fleetcheck_model::FairnessKind;

use crate::syntax::ast::*;
use crate::syntax::parse_items;
use crate::typed::{BinaryOperator, Span};
use crate::{TypedModel, ensure_stack};

const CONJUNCTIONS: [Operator; 2] = [Operator::And, Operator::Binary(BinaryOperator::BitAnd)];
const DISJUNCTIONS: [Operator; 2] = [Operator::Or, Operator::Binary(BinaryOperator::BitOr)];

/// An expression, or its first operand with a prefix of the links of its chain.
#[derive(Clone, Copy)]
struct Term<'a> {
    first: &'a Expression,
    links: &'a [(Operator, Expression)],
}

impl<'a> From<&'a Expression> for Term<'a> {
    fn from(expression: &'a Expression) -> Self {
        match &expression.node {
            ExpressionKind::Chain(first, links) => Self { first, links },
            _ => Self {
                first: expression,
                links: &[],
            },
        }
    }
}

impl<'a> Term<'a> {
    fn get_span(self) -> Span {
        let last = self.links.last().map_or(self.first, |(_, it)| it);
        self.first.span.extend_to(last.span)
    }

    /// Returns the operands if the outermost operator is one of `operators`.
    fn split_operands(self, operators: &[Operator]) -> Option<Vec<Self>> {
        let count = (self.links.iter().rev())
            .take_while(|(it, _)| operators.contains(it))
            .count();
        let (links, last_links) = self.links.split_at(self.links.len() - count);
        let others = last_links.iter().map(|(_, it)| it.into());
        (count > 0).then(|| {
            std::iter::once(Self { links, ..self })
                .chain(others)
                .collect()
        })
    }

    /// Returns the expression within parentheses or a quantifier.
    fn find_body(self, includes_exists: bool) -> Option<Self> {
        match (&self.first.node, self.links) {
            (ExpressionKind::Parenthesized(body) | ExpressionKind::Forall(_, body), []) => {
                Some((&**body).into())
            }
            (ExpressionKind::Exists(_, body), []) if includes_exists => Some((&**body).into()),
            _ => None,
        }
    }
}

struct Mutator<'a> {
    model: &'a TypedModel,
    outline: &'a Outline,
    /// The functions that the rules call, and that no property does.
    function_names: HashSet<&'a str>,
    rule_count: usize,
    rules: BTreeSet<usize>,
    declaration: String,
    mutations: Vec<Mutation>,
}

pub fn list_mutations(model: &TypedModel, outline: &Outline) -> MutationList {
    let items = parse_items(&model.source).unwrap_or_default();
    let properties = outline.invariants.iter().chain(&outline.liveness);
    let mut mutator = Mutator {
        model,
        outline,
        function_names: &list_used_names(model, &items, outline.rules.iter())
            - &list_used_names(model, &items, properties),
        rule_count: 0,
        rules: BTreeSet::new(),
        declaration: String::new(),
        mutations: Vec::new(),
    };
    items.iter().for_each(|item| mutator.mutate_item(item));
    let (name, text) = (model.file_name.clone(), model.source.clone());
    MutationList::new(vec![SourceFile { name, text }], mutator.mutations)
}

/// Returns the words of `declarations`, and of the functions that they name, directly or not.
fn list_used_names<'a>(
    model: &'a TypedModel,
    items: &[Item],
    declarations: impl Iterator<Item = &'a Declaration>,
) -> HashSet<&'a str> {
    let split_words = |text: &'a str| text.split(|it: char| !it.is_alphanumeric() && it != '_');
    let texts = declarations.flat_map(|it| [&it.text, &it.context]);
    let mut names = HashSet::from_iter(texts.flat_map(|it| split_words(it)));
    // A function precedes its callers.
    for item in items.iter().rev() {
        if matches!(&item.node, ItemKind::Function(it) if names.contains(&*it.name.node)) {
            names.extend(split_words(model.get_text(item.span)));
        }
    }
    names
}

impl Mutator<'_> {
    fn add_mutation(&mut self, kind: MutationKind, span: Span, replacement: impl Into<String>) {
        self.mutations.push(Mutation {
            kind,
            file: 0,
            line: span.line,
            range: span.start as usize..span.end as usize,
            replacement: replacement.into(),
            summary: None,
            declaration: self.declaration.clone(),
            rules: self.rules.clone(),
        });
    }

    fn mutate_item(&mut self, item: &Item) {
        match &item.node {
            ItemKind::Function(function) if self.function_names.contains(&*function.name.node) => {
                self.declaration.clone_from(&function.name.node);
                self.rules = (0..self.outline.rules.len()).collect();
                self.mutate_statements(&function.body.statements);
            }
            ItemKind::Rule {
                fairness,
                guard,
                body,
                ..
            } => {
                self.declaration
                    .clone_from(&self.outline.rules[self.rule_count].name);
                // With priorities, the guard of one rule can disable any other.
                self.rules = match self.model.rules.iter().any(|rule| rule.priority != 0) {
                    true => (0..self.outline.rules.len()).collect(),
                    false => [self.rule_count].into(),
                };
                self.rule_count += 1;
                if let Some(fairness) = fairness.as_ref().filter(|_| !self.model.leadsto.is_empty())
                {
                    self.add_mutation(MutationKind::Fairness, fairness.span, "");
                    if fairness.node == FairnessKind::Strong {
                        self.add_mutation(MutationKind::Fairness, fairness.span, "fair");
                    }
                }
                guard.iter().for_each(|it| self.drop_guard(it.into()));
                self.mutate_statements(&body.statements);
            }
            ItemKind::Property(property) => self.mutate_property(property, item.span),
            ItemKind::Ruleset(_, items)
            | ItemKind::Alias(_, items)
            | ItemKind::Choose(_, items) => {
                items
                    .iter()
                    .for_each(|item| ensure_stack(|| self.mutate_item(item)));
            }
            _ => {}
        }
    }

    fn mutate_property(&mut self, property: &Property, span: Span) {
        let (model, condition) = (self.model, &property.condition);
        let premises = model.leadsto.iter().map(|it| &it.premise);
        let mut declared = model
            .invariants
            .iter()
            .chain(&model.liveness)
            .chain(premises);
        let Some(declared) = declared.find(|it| it.header.span == span) else {
            return;
        };
        self.declaration.clone_from(&declared.header.name);
        let conclusion = property.goal.as_ref().unwrap_or(condition);
        self.add_mutation(MutationKind::Property, conclusion.span, "true");
        match (&property.goal, property.kind) {
            (Some(goal), _) => self.add_probe(condition.span.extend_to(goal.span), goal.span),
            (None, PropertyKind::Assertion) => self.probe_premises(condition.into()),
            _ => {}
        }
    }

    /// `conclusion` is the end of `implication`.
    fn add_probe(&mut self, implication: Span, conclusion: Span) {
        let premise = self.model.get_text(Span {
            end: conclusion.start,
            ..implication
        });
        self.add_mutation(
            MutationKind::Premise,
            implication,
            format!("{premise}false"),
        );
    }

    fn probe_premises(&mut self, term: Term) {
        let parts = match term.links.last() {
            Some((Operator::Implies, conclusion)) => {
                self.add_probe(term.get_span(), conclusion.span);
                vec![conclusion.into()]
            }
            _ => (term.split_operands(&CONJUNCTIONS))
                .unwrap_or_else(|| Vec::from_iter(term.find_body(false))),
        };
        parts
            .into_iter()
            .for_each(|it| ensure_stack(|| self.probe_premises(it)));
    }

    /// Drops `guard`, or each of its conjuncts.
    fn drop_guard(&mut self, guard: Term) {
        for conjunct in guard.split_operands(&CONJUNCTIONS).unwrap_or(vec![guard]) {
            self.add_mutation(MutationKind::Guard, conjunct.get_span(), "true");
            ensure_stack(|| self.weaken_guard(conjunct));
        }
    }

    fn weaken_guard(&mut self, guard: Term) {
        use BinaryOperator::{Greater, Less};
        if guard.split_operands(&CONJUNCTIONS).is_some() {
            self.drop_guard(guard);
        } else if let Some(disjuncts) = guard.split_operands(&DISJUNCTIONS) {
            for disjunct in disjuncts {
                self.add_mutation(MutationKind::Guard, disjunct.get_span(), "false");
                ensure_stack(|| self.weaken_guard(disjunct));
            }
        } else if let Some(((Operator::Binary(Less | Greater), _), links)) =
            guard.links.split_last()
        {
            let (span, left) = (guard.get_span(), Term { links, ..guard }.get_span());
            let rest = self.model.get_text(Span {
                start: left.end,
                ..span
            });
            let (before, after) = rest.split_at(rest.find(['<', '>']).map_or(0, |it| it + 1));
            let replacement = format!("{}{before}={after}", self.model.get_text(left));
            self.add_mutation(MutationKind::Guard, span, replacement);
        } else if let Some(body) = guard.find_body(true) {
            ensure_stack(|| self.weaken_guard(body));
        }
    }

    fn mutate_condition(&mut self, condition: &Expression) {
        self.add_mutation(MutationKind::Guard, condition.span, "false");
        self.drop_guard(condition.into());
    }

    /// Mutates `value` if it is a condition, or selects by one. The type checker rejects the edits of integer operators.
    fn mutate_value(&mut self, value: &Expression) {
        use BinaryOperator::*;
        match (&value.node, Term::from(value).links.last()) {
            (ExpressionKind::Conditional(parts), _) => self.mutate_condition(&parts[0]),
            (_, Some((Operator::Binary(Add | Subtract | Multiply | Divide | Remainder), _))) => {}
            (
                ExpressionKind::Chain(..) | ExpressionKind::Forall(..) | ExpressionKind::Exists(..),
                _,
            ) => {
                self.mutate_condition(value);
            }
            _ => {}
        }
    }

    fn mutate_statements(&mut self, statements: &[Statement]) {
        for statement in statements {
            ensure_stack(|| self.mutate_statement(statement));
        }
    }

    fn mutate_statement(&mut self, statement: &Statement) {
        match &statement.node {
            StatementKind::Assign(_, value) => {
                self.add_mutation(MutationKind::Effect, statement.span, "");
                self.mutate_value(value);
            }
            StatementKind::Clear(_)
            | StatementKind::Undefine(_)
            | StatementKind::Call(_)
            | StatementKind::MultisetRemovePred(..) => {
                self.add_mutation(MutationKind::Effect, statement.span, "");
            }
            StatementKind::If(branches, otherwise) => {
                for (condition, body) in branches {
                    self.mutate_condition(condition);
                    self.mutate_statements(body);
                }
                self.mutate_statements(otherwise);
            }
            StatementKind::Switch(_, cases, otherwise) => {
                cases
                    .iter()
                    .for_each(|(_, body)| self.mutate_statements(body));
                self.mutate_statements(otherwise);
            }
            StatementKind::For(_, body)
            | StatementKind::While(_, body)
            | StatementKind::Alias(_, body) => {
                self.mutate_statements(body);
            }
            StatementKind::Return(Some(value)) => self.mutate_value(value),
            _ => {}
        }
    }
}
