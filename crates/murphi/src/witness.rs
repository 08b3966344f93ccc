//! Turns a cover into a property that fails when the cover is hit.

use crate::ModelError;
use crate::error::Diagnostic;
use crate::typed::{
    CoverId, Expression, ExpressionKind, Property, Statement, StatementKind, TypeId, TypedModel,
    UnaryOperator,
};

impl TypedModel {
    /// Replaces the covers that `selector` names by invariants or assertions of their negation, so
    /// that a counterexample is a witness. `selector` is a name, or else a 1-based index into
    /// [`TypedModel::covers`]. Returns the name of the new properties.
    pub fn negate_cover(&mut self, selector: &str) -> Result<String, ModelError> {
        let selected = self
            .select_covers(selector)
            .map_err(|diagnostic| diagnostic.render(&self.file_name, &self.source))?;
        let name = format!("witness of cover \"{}\"", self.covers[selected[0]].name);
        for (_, mut property) in self
            .cover_properties
            .extract_if(.., |(cover, _)| selected.contains(cover))
        {
            property.header.name.clone_from(&name);
            self.invariants.push(Property {
                condition: negate_condition(property.condition),
                ..property
            });
        }
        let rules = self
            .start_states
            .iter_mut()
            .chain(&mut self.rules)
            .map(|rule| &mut rule.body);
        let blocks = rules.chain(self.functions.iter_mut().map(|function| &mut function.body));
        negate_statements(blocks.collect(), &selected, &name);
        Ok(name)
    }

    /// Returns at least one cover.
    fn select_covers(&self, selector: &str) -> Result<Vec<CoverId>, Diagnostic> {
        let named: Vec<_> = (0..self.covers.len())
            .filter(|&cover| self.covers[cover].name == selector)
            .collect();
        match selector.parse::<usize>() {
            _ if !named.is_empty() => Ok(named),
            Ok(number) if (1..=self.covers.len()).contains(&number) => Ok(vec![number - 1]),
            _ => {
                let names: Vec<_> = self
                    .covers
                    .iter()
                    .map(|cover| format!("\"{}\"", cover.name))
                    .collect();
                let declared = if names.is_empty() {
                    "none".to_owned()
                } else {
                    names.join(", ")
                };
                Err(Diagnostic::without_span(format!(
                    "the model has no cover \"{selector}\" (declared: {declared})"
                )))
            }
        }
    }
}

fn negate_condition(condition: Expression) -> Expression {
    let span = condition.span;
    Expression::new(
        ExpressionKind::Unary(UnaryOperator::Not, condition.into()),
        TypeId::BOOLEAN,
        span,
    )
}

fn negate_statements(mut blocks: Vec<&mut Vec<Statement>>, selected: &[CoverId], name: &str) {
    while let Some(block) = blocks.pop() {
        for statement in block {
            if let StatementKind::Cover { cover, condition } = &statement.kind
                && selected.contains(cover)
            {
                statement.kind = StatementKind::Assert {
                    condition: negate_condition(condition.clone()),
                    message: Some(name.to_owned()),
                };
            }
            match &mut statement.kind {
                StatementKind::If {
                    branches,
                    otherwise,
                } => blocks.extend(branches.iter_mut().map(|(_, body)| body).chain([otherwise])),
                StatementKind::Switch {
                    cases, otherwise, ..
                } => blocks.extend(cases.iter_mut().map(|(_, body)| body).chain([otherwise])),
                StatementKind::For { body, .. }
                | StatementKind::While { body, .. }
                | StatementKind::Alias { body, .. } => blocks.push(body),
                _ => {}
            }
        }
    }
}
