//! The lines and columns of definitions, for editors.

use super::CheckedSpecification;
use crate::{Definition, ExprKind, SourceRange, Span};

/// Where an action or the initial predicate is defined.
pub struct DefinitionRanges {
    /// Of the name and the parameters.
    pub header: SourceRange,
    pub body: SourceRange,
}

impl CheckedSpecification {
    /// Locates `Outline::rules[index]` or, without an index, the initial predicate.
    pub fn locate_action(&self, index: Option<usize>) -> Option<DefinitionRanges> {
        let (specification, behavior) =
            (&self.specification, self.specification.behavior.as_ref()?);
        let (id, span) = match (index, &behavior.init.kind) {
            (Some(index), _) => (self.actions[index], behavior.next.span),
            (None, ExprKind::Call(id, _)) => (Some(*id), behavior.init.span),
            (None, _) => (None, behavior.init.span),
        };
        let (header, body) = id.map_or((span, span), |id| {
            let Definition { span, body, .. } = &specification.definitions[id];
            let header = specification
                .get_source_text(*span)
                .split("==")
                .next()
                .unwrap_or_default();
            (
                Span {
                    end: span.start + header.trim_end().len() as u32,
                    ..*span
                },
                body.span,
            )
        });
        Some(DefinitionRanges {
            header: specification.get_range(header),
            body: specification.get_range(body),
        })
    }

    /// Locates the body of the last definition with `name`.
    pub fn locate_definition(&self, name: &str) -> Option<SourceRange> {
        let definition = self
            .specification
            .definitions
            .iter()
            .rfind(|it| it.name == name)?;
        Some(self.specification.get_range(definition.body.span))
    }
}
