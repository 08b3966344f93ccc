//! The TLA+ expressions of an algorithm, as tokens with their layout.

use std::collections::HashMap;
use std::rc::Rc;

use super::text::Text;
use crate::Span;
use crate::limits::grow_stack;
use crate::syntax::lexer::{Token, TokenKind};

/// The arguments of a macro, by parameter.
pub type Arguments = HashMap<String, Rc<Expression>>;

#[derive(Clone, Default)]
pub struct Expression {
    pieces: Vec<Piece>,
    /// It has an operator that binds less tightly than `=`, outside all brackets.
    pub needs_parentheses: bool,
    /// Includes the tokens of each use of an argument. Saturates.
    pub token_count: usize,
}

#[derive(Clone)]
struct Piece {
    content: Content,
    span: Span,
    column: usize,
    /// Between the previous token and this one: 0, 1, or 2 for more.
    line_break_count: usize,
    follows_space: bool,
}

#[derive(Clone)]
enum Content {
    /// An identifier that is no field name.
    Name(String),
    Argument(Rc<Expression>),
    Other(String),
}

impl Expression {
    /// `tokens` are those of `source`. `arguments` replace the names of their parameters.
    pub fn new(tokens: &[Token], source: &str, arguments: &Arguments) -> Self {
        let get_symbol = |index: usize| match tokens.get(index).map(|it| &it.kind) {
            Some(TokenKind::Symbol(symbol)) => *symbol,
            _ => "",
        };
        let mut expression = Self::default();
        for (index, token) in tokens.iter().enumerate() {
            let (start, end) = (token.span.start as usize, token.span.end as usize);
            let previous_index = index.wrapping_sub(1);
            let is_field = matches!(
                (get_symbol(previous_index), get_symbol(index + 1)),
                ("." | "!", _) | ("[" | ",", "|->" | ":")
            );
            let content = match &token.kind {
                TokenKind::Identifier(name) if !is_field => match arguments.get(name) {
                    Some(argument) => Content::Argument(argument.clone()),
                    None => Content::Name(name.clone()),
                },
                // The width of a tab in a string would depend on its column.
                _ => Content::Other(source[start..end].replace('\t', "\\t")),
            };
            expression.token_count = expression.token_count.saturating_add(match &content {
                Content::Argument(argument) => argument.token_count,
                _ => 1,
            });
            let gap =
                (tokens.get(previous_index)).map_or("", |it| &source[it.span.end as usize..start]);
            let line_feed_count = gap.matches('\n').count();
            expression.pieces.push(Piece {
                content,
                span: token.span,
                column: token.column as usize,
                line_break_count: line_feed_count.clamp(gap.contains('\r').into(), 2),
                follows_space: !gap.is_empty(),
            });
        }
        expression
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    /// Returns the name of which the expression consists.
    pub fn get_name(&self) -> Option<&str> {
        match &self.pieces[..] {
            [piece] => match &piece.content {
                Content::Name(name) => Some(name),
                Content::Argument(argument) => argument.get_name(),
                Content::Other(_) => None,
            },
            _ => None,
        }
    }

    /// Whether the expression is `TRUE`, possibly in parentheses.
    pub fn is_true(&self) -> bool {
        self.pieces.iter().all(|piece| match &piece.content {
            Content::Name(name) => name == "TRUE",
            Content::Other(text) => text == "(" || text == ")",
            Content::Argument(_) => false,
        })
    }

    fn is_multiline(&self) -> bool {
        self.pieces.iter().any(|it| it.line_break_count > 0)
    }

    /// Splits the target of an assignment into its variable and the parts of its path, such as `[i].f`.
    pub fn split_target(&self) -> Option<(String, Vec<Self>)> {
        let (first, rest) = self.pieces.split_first()?;
        let (name, mut path) = match &first.content {
            Content::Name(name) => (name.clone(), Vec::new()),
            Content::Argument(argument) => grow_stack(|| argument.split_target())?,
            Content::Other(_) => return None,
        };
        let mut depth = 0;
        let is_path = rest.iter().enumerate().all(|(index, piece)| {
            let get_text = |piece: &Piece| match &piece.content {
                Content::Other(text) => text.clone(),
                _ => String::new(),
            };
            let (text, is_inside) = (get_text(piece), depth > 0);
            depth += i32::from(text == "[") - i32::from(text == "]" || text == "]_");
            is_inside
                || text == "["
                || text == "."
                || index > 0 && get_text(&rest[index - 1]) == "."
        });
        let pieces = rest.to_vec();
        path.extend((!rest.is_empty()).then(|| Self {
            pieces,
            ..Self::default()
        }));
        is_path.then_some((name, path))
    }

    /// Returns the text in which `translate_name` has replaced each name.
    ///
    /// In several lines, the order of any two columns that can delimit a bulleted list stays the same:
    /// the distance between two tokens of a line never shrinks, and a line starts relative to the last
    /// token that is not to the right of it.
    pub fn format_text(&self, translate_name: &dyn Fn(&str) -> Text) -> Text {
        let is_multiline = self.is_multiline();
        let leftmost = self.pieces.iter().map(|it| it.column).min().unwrap_or(0);
        // The old and the new column of those tokens, in ascending order.
        let mut anchors = vec![(leftmost, 0)];
        let mut text = Text::from("");
        for (index, piece) in self.pieces.iter().enumerate() {
            anchors.truncate(anchors.partition_point(|it| it.0 <= piece.column));
            let (old_column, new_column) = anchors[anchors.len() - 1];
            let column = new_column + (piece.column - old_column);
            if index > 0 && piece.line_break_count > 0 {
                text = (0..piece.line_break_count).fold(text, |it, _| it.start_line(column));
            } else {
                let padding =
                    usize::from(is_multiline) * column.saturating_sub(text.get_end_column());
                text = text + " ".repeat(padding.max((index > 0 && piece.follows_space).into()));
            }
            anchors.push((piece.column, text.get_end_column()));
            let content = match &piece.content {
                Content::Name(name) => translate_name(name),
                Content::Other(other) => other.as_str().into(),
                Content::Argument(argument) => {
                    match grow_stack(|| argument.format_text(translate_name)) {
                        inner if argument.pieces.len() > 1 => inner.parenthesize(),
                        inner => inner,
                    }
                }
            };
            text = text + content.set_origin(piece.span);
        }
        text
    }

    /// As [`Self::format_text`], for the right side of `=` or `\in`.
    pub fn format_operand(&self, translate_name: &dyn Fn(&str) -> Text) -> Text {
        match self.format_text(translate_name) {
            text if self.needs_parentheses => text.parenthesize(),
            text => text,
        }
    }
}
