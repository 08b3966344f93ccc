//! Rules, start states, properties, and the rulesets and aliases around them.

use std::collections::BTreeSet;

use super::Checker;
use super::expressions::evaluate_interval;
use crate::error::{Diagnostic, Result};
use crate::limits::{MAX_HEADER_BYTES, MAX_INSTANCE_COUNT};
use crate::syntax::ast;
use crate::typed::{
    Alias, Domain, Expression, Header, Leadsto, Property, Quantifier, Rule, RulesetParameter, Span,
};

/// The rulesets and aliases that enclose the current item.
#[derive(Default)]
pub struct RuleContext {
    parameters: Vec<RulesetParameter>,
    aliases: Vec<Alias>,
    source_bytes: usize,
}

/// The header of a ruleset, an alias or a `choose`.
enum Group<'a> {
    Ruleset(&'a [ast::Quantifier]),
    Alias(&'a [ast::NameGroup<ast::Expression>]),
    Choose(&'a [ast::Selection]),
}

impl Checker<'_> {
    pub(super) fn check_items(&mut self, items: &[ast::Item]) -> Result<()> {
        items.iter().try_for_each(|item| self.check_item(item))
    }

    fn check_item(&mut self, item: &ast::Item) -> Result<()> {
        self.check_choice_context(item)?;
        match &item.node {
            ast::ItemKind::Section(section) => {
                self.check_section(section)?;
            }
            ast::ItemKind::Function(function) => self.check_function(function, item.span)?,
            ast::ItemKind::StartState { name, body } => {
                let header = self.create_header(
                    name,
                    "startstate",
                    self.model.start_states.len(),
                    item.span,
                )?;
                let start_state = self.check_rule(header, None, body)?;
                self.model.start_states.push(start_state);
            }
            ast::ItemKind::Rule {
                fairness,
                priority,
                name,
                guard,
                body,
            } => {
                let header = self.create_header(name, "rule", self.model.rules.len(), item.span)?;
                let rule = self.check_rule(header, guard.as_ref(), body)?;
                let fairness = fairness.as_ref().map(|fairness| fairness.node);
                if let Some(priority) = priority {
                    self.record_cmurphi_construct("a rule priority", priority.span);
                }
                let priority = priority.as_ref().map_or(0, |priority| priority.node);
                self.model.rules.push(Rule {
                    fairness,
                    priority,
                    ..rule
                });
            }
            ast::ItemKind::Property(property) => self.check_property(property, item.span)?,
            ast::ItemKind::Ruleset(quantifiers, items) => {
                self.check_group(Group::Ruleset(&quantifiers.node), quantifiers.span, items)?
            }
            ast::ItemKind::Alias(aliases, items) => {
                self.check_group(Group::Alias(&aliases.node), aliases.span, items)?
            }
            ast::ItemKind::Choose(selections, items) => {
                self.check_group(Group::Choose(&selections.node), selections.span, items)?
            }
        }
        Ok(())
    }

    /// Refuses the items that have no meaning for an element of a multiset.
    fn check_choice_context(&self, item: &ast::Item) -> Result<()> {
        let mut parameters = self.context.parameters.iter();
        let message = match &item.node {
            _ if !parameters.any(|it| self.model.index_sources.contains_key(&it.variable)) => {
                return Ok(());
            }
            ast::ItemKind::StartState { .. } => "a start state within `choose` is not supported",
            ast::ItemKind::Property(_) => {
                "a property within `choose` is not supported; use `MultisetCount`"
            }
            ast::ItemKind::Rule {
                fairness: Some(_), ..
            } => {
                "a fair rule within `choose` is not supported, because an element has no identity across steps; \
                 use a ruleset over the values of the elements"
            }
            _ => return Ok(()),
        };
        Err(Diagnostic::new(item.span, message))
    }

    fn bind_group(&mut self, group: Group) -> Result<()> {
        match group {
            Group::Ruleset(quantifiers) => quantifiers.iter().try_for_each(|syntax| {
                let quantifier = self.check_quantifier(syntax)?;
                self.add_parameter(quantifier)
            }),
            Group::Choose(selections) => selections.iter().try_for_each(|syntax| {
                let quantifier = self.check_selection(syntax)?;
                self.add_parameter(quantifier)
            }),
            Group::Alias(aliases) => {
                let aliases = self.check_aliases(aliases)?;
                self.context.aliases.extend(aliases);
                Ok(())
            }
        }
    }

    /// Checks the `items` of a group whose header is at `span`.
    fn check_group(&mut self, group: Group, span: Span, items: &[ast::Item]) -> Result<()> {
        let source_bytes = self.context.source_bytes;
        let (parameter_count, alias_count) =
            (self.context.parameters.len(), self.context.aliases.len());
        self.with_scope(|checker| {
            checker.bind_group(group)?;
            checker.context.source_bytes += (span.end - span.start) as usize;
            checker.check_items(items)
        })?;
        self.context.parameters.truncate(parameter_count);
        self.context.aliases.truncate(alias_count);
        self.context.source_bytes = source_bytes;
        Ok(())
    }

    fn add_parameter(&mut self, quantifier: Quantifier) -> Result<()> {
        let variable = quantifier.variable;
        let (first, step, count) = match &quantifier.domain {
            Domain::Type | Domain::Multiset(_) => {
                let bounds = self
                    .model
                    .types
                    .get_bounds(self.model.variables[variable].type_id);
                let (low, high) = bounds.expect("a quantifier has a scalar type");
                (low, 1, high.abs_diff(low) + 1)
            }
            Domain::Interval { from, to, step } => {
                evaluate_interval(from, to, step.as_ref(), quantifier.span)?
            }
        };
        self.context.parameters.push(RulesetParameter {
            variable,
            first,
            step,
            count,
        });
        if let Domain::Multiset(source) = quantifier.domain {
            self.context.aliases.push(source);
        }
        Ok(())
    }

    /// `index` counts the earlier declarations of the same `kind`.
    fn create_header(
        &mut self,
        name: &Option<String>,
        kind: &str,
        index: usize,
        span: Span,
    ) -> Result<Header> {
        let header = Header {
            name: name
                .clone()
                .unwrap_or_else(|| format!("{kind} {}", index + 1)),
            has_generated_name: name.is_none(),
            parameters: self.context.parameters.clone(),
            aliases: self.context.aliases.clone(),
            span,
        };
        self.instance_count = self.instance_count.saturating_add(header.count_instances());
        if self.instance_count > MAX_INSTANCE_COUNT as u64 {
            let message = format!(
                "with this {kind}, the model exceeds the limit of {MAX_INSTANCE_COUNT} rule and property instances"
            );
            return Err(Diagnostic::new(span, message));
        }
        self.header_bytes += self.context.source_bytes;
        if self.header_bytes > MAX_HEADER_BYTES {
            let message = format!(
                "ruleset and alias headers, counted once per enclosed rule, exceed the limit of {MAX_HEADER_BYTES} bytes"
            );
            return Err(Diagnostic::new(span, message));
        }
        Ok(header)
    }

    fn check_rule(
        &mut self,
        header: Header,
        guard: Option<&ast::Expression>,
        body: &ast::Body,
    ) -> Result<Rule> {
        let guard = guard.map(|guard| self.check_predicate(guard)).transpose()?;
        let (locals, body) = self.with_scope(|checker| checker.check_body(body))?;
        Ok(Rule {
            header,
            fairness: None,
            priority: 0,
            guard,
            locals,
            body,
        })
    }

    fn check_property(&mut self, syntax: &ast::Property, span: Span) -> Result<()> {
        let condition = self.check_predicate(&syntax.condition)?;
        let model = &self.model;
        let (kind, index) = match syntax.kind {
            ast::PropertyKind::Assertion => ("invariant", model.invariants.len()),
            ast::PropertyKind::Assumption => ("assume", model.assumptions.len()),
            ast::PropertyKind::Liveness => ("liveness", model.liveness.len() + model.leadsto.len()),
            ast::PropertyKind::Terminal => ("terminal", model.terminals.len()),
            ast::PropertyKind::Cover => ("cover", model.covers.len()),
        };
        let header = self.create_header(&syntax.name, kind, index, span)?;
        let property = self.create_property(header, condition)?;
        match (syntax.kind, &syntax.goal) {
            (_, Some(goal)) => {
                let condition = self.check_predicate(goal)?;
                let goal = self.create_property(property.header.clone(), condition)?;
                let premise = property;
                self.model.leadsto.push(Leadsto { premise, goal });
            }
            (ast::PropertyKind::Assertion, _) => self.model.invariants.push(property),
            (ast::PropertyKind::Assumption, _) => self.model.assumptions.push(property),
            (ast::PropertyKind::Liveness, _) => self.model.liveness.push(property),
            (ast::PropertyKind::Terminal, _) => self.model.terminals.push(property),
            (ast::PropertyKind::Cover, _) => {
                let cover =
                    self.add_cover(syntax, span, property.header.count_instances() as usize);
                self.model.cover_properties.push((cover, property));
            }
        }
        Ok(())
    }

    fn create_property(&self, header: Header, condition: Expression) -> Result<Property> {
        let mut covers = BTreeSet::new();
        let aliases = header.aliases.iter().map(|alias| &alias.value);
        for expression in aliases.chain([&condition]) {
            self.check_property_calls(expression, &mut covers)?;
        }
        Ok(Property {
            header,
            condition,
            covers,
        })
    }
}
