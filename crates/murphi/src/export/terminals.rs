//! Turns a `terminal` into a rule that fires where its condition holds without failing.

use std::collections::HashSet;

use itertools::Itertools;

use super::Exporter;
use super::declarations::list_declarations;
use super::failures::{get_check_name, join_tests};
use crate::syntax::ast;
use crate::typed::{
    Alias, Expression, ExpressionKind, Function, FunctionId, Property, Span, Statement,
    StatementKind, TypedModel,
};

/// Returns the functions that a `terminal` or an alias around one calls, directly or not.
pub(super) fn collect_terminal_callees(model: &TypedModel) -> HashSet<FunctionId> {
    let aliases = model.terminals.iter().flat_map(|it| &it.header.aliases);
    let conditions = model.terminals.iter().map(|it| &it.condition);
    let mut expressions = Vec::from_iter(aliases.map(|it| &it.value).chain(conditions));
    let (mut statements, mut callees) = (Vec::<&Statement>::new(), HashSet::new());
    loop {
        let call = if let Some(Expression { kind, .. }) = expressions.pop() {
            expressions.extend(kind.list_operands());
            let ExpressionKind::Call(call) = kind else {
                continue;
            };
            call
        } else if let Some(Statement { kind, .. }) = statements.pop() {
            let (operands, blocks) = kind.list_parts();
            expressions.extend(operands);
            statements.extend(blocks.into_iter().flatten());
            let StatementKind::Call(call) = kind else {
                continue;
            };
            call
        } else {
            return callees;
        };
        if callees.insert(call.function) {
            statements.extend(&model.functions[call.function].body);
        }
    }
}

/// Returns the statement that ends a check unless `test` holds.
fn format_exit(test: Option<String>) -> String {
    test.map_or_else(String::new, |it| {
        format!("if !({it}) then return false; end; ")
    })
}

impl Exporter<'_> {
    /// Returns the span of the names and the value of `alias`.
    fn get_binding_span(&self, alias: &Alias) -> Span {
        (self.model.variables[alias.variable].span).extend_to(alias.value.span)
    }

    /// Returns the aliases that move into the rule of `terminal`: from the first that may fail and has
    /// only terminals in its scope. Any other item fails together with its alias.
    fn list_moved_aliases<'t>(&self, terminal: &'t Property) -> &'t [Alias] {
        let aliases = &terminal.header.aliases;
        let index = aliases.iter().position(|alias| {
            !self.facts.shared_aliases.contains(&alias.variable)
                && self.format_argument_test(&alias.value).is_some()
        });
        &aliases[index.unwrap_or(aliases.len())..]
    }

    /// Replaces each alias that moves into a rule by one that cannot fail.
    pub(super) fn remove_moved_aliases(&mut self) {
        for terminal in &self.model.terminals {
            for alias in self.list_moved_aliases(terminal) {
                if self.replaced_spans.insert(alias.value.span) {
                    let span = self.get_binding_span(alias);
                    self.replace_text(span.start, span.end, format!("unused_{}_: 0", span.start));
                }
            }
        }
    }

    pub(super) fn rewrite_terminal(&mut self, property: &ast::Property, span: Span) {
        let condition = property.condition.span;
        let terminal = (self.model.terminals.iter()).find(|it| it.header.span == span);
        let terminal = terminal.expect("the type checker lists every terminal");
        let name = property.name.as_deref().unwrap_or_default();
        let name = name.replace(['"', '”', '\\', '\n'], " ");
        let (mut opening, mut closing) = (format!("rule \"terminal: {name}\" "), String::new());
        let aliases = self.list_moved_aliases(terminal);
        if aliases.is_empty() {
            closing += " ==> begin end";
        } else {
            opening += "begin ";
            for alias in aliases {
                opening.extend(
                    self.format_argument_test(&alias.value)
                        .map(|it| format!("assume {it}; ")),
                );
                let rewrite = |it: &mut Self| it.rewrite_expression(&alias.value);
                let binding = self.format_span(self.get_binding_span(alias), rewrite);
                opening += &format!("alias {binding} do ");
            }
            opening += "assume ";
            closing += &"; end".repeat(aliases.len() + 1);
        }
        if let Some(test) = self.format_success_test(&terminal.condition) {
            opening += &format!("{test} & (");
            closing.insert(0, ')');
        }
        self.replace_text(span.start, condition.start, opening);
        self.replace_text(condition.end, span.end, closing);
    }

    /// Appends the check of `function`: a copy that returns whether `function` would succeed.
    pub(super) fn append_check(&mut self, function: &Function, syntax: &ast::Function) {
        let parameters = syntax.parameters.iter().map(|it| {
            let span = it.binding.names[0].span.extend_to(it.binding.value.span);
            let marker = if it.is_reference { "var " } else { "" };
            format!("{marker}{}", self.format_span(span, |_| {}))
        });
        let name = get_check_name(function);
        let mut text = format!("; function {name}({}): boolean; ", parameters.format("; "));
        for section in &syntax.body.sections {
            let (keyword, spans) = list_declarations(section);
            if let (Some(first), Some(&last)) = (spans.first(), spans.last()) {
                let rewrite = |it: &mut Self| it.rewrite_section(section);
                text += &format!(
                    "{keyword} {}; ",
                    self.format_span(first.extend_to(last), rewrite)
                );
            }
        }
        text += "begin ";
        if let (Some(first), Some(last)) = (function.body.first(), function.body.last()) {
            text += &self.format_span(first.span.extend_to(last.span), |copy| {
                copy.insert_tests(function, &function.body);
                copy.rewrite_block(&function.body);
            });
            text += "; ";
        }
        text += &format!("return {}; end", function.return_type.is_none());
        self.insert_text(function.span.end, text);
    }

    /// Makes each statement of `block`, a part of `function`, return false instead of failing.
    fn insert_tests(&mut self, function: &Function, block: &[Statement]) {
        for statement @ Statement { kind, span } in block {
            let (expressions, blocks) = kind.list_parts();
            // A test would repeat a write.
            let is_pure = (expressions.iter()).all(|it| self.list_expression_writes(it).is_empty());
            let test = is_pure.then(|| self.format_statement_test(function, statement));
            let test = test.flatten();
            if let Some(text) = self.format_replacement(kind, &test) {
                (self.replaced_spans).extend(expressions.iter().map(|it| it.span));
                self.replace_text(span.start, span.end, text);
                continue;
            }
            match (kind, test) {
                (StatementKind::While { condition, .. }, Some(test)) => {
                    let text = format!("{test} & ({})", self.format_bound(condition));
                    self.replace_bound(condition, text);
                    self.insert_text(span.end, format!("; if !({test}) then return false; end"));
                }
                (_, test) => self.insert_text(span.start, format_exit(test)),
            }
            if let StatementKind::Alias { aliases, .. } = kind {
                self.insert_alias_tests(aliases, *span);
            }
            blocks
                .into_iter()
                .for_each(|it| self.insert_tests(function, it));
        }
    }

    /// An alias can depend on the earlier ones, so each test splits the statement at `span`.
    fn insert_alias_tests(&mut self, aliases: &[Alias], span: Span) {
        let mut closers = "end".to_owned();
        for alias in aliases {
            let start = self.get_binding_span(alias).start;
            let exit = format_exit(self.format_argument_test(&alias.value));
            // The alias of a `put` statement has no name in the source.
            if start == alias.value.span.start {
                return self.insert_text(span.start, exit);
            }
            self.insert_text(start, format!("unused_{start}_: 0 do {exit}alias "));
            closers += "; end";
        }
        let closer = self.get_last_token(span);
        self.replace_text(closer.start, closer.end, closers);
    }

    /// Returns the statement that replaces `statement`, whose operands succeed if `test` holds.
    fn format_replacement(
        &self,
        statement: &StatementKind,
        test: &Option<String>,
    ) -> Option<String> {
        let require = |condition: String| {
            let test = join_tests([test.clone(), Some(condition)]).unwrap_or_default();
            format!("if !({test}) then return false; end")
        };
        let format = |it| self.format_bound(it);
        Some(match statement {
            StatementKind::Call(call) => require(self.format_check_call(call)),
            StatementKind::Assert { condition, .. } => require(format!("({})", format(condition))),
            StatementKind::Cover { condition, .. } => {
                require(format!("(({}) | true)", format(condition)))
            }
            StatementKind::Error(_) => "return false".to_owned(),
            StatementKind::Return(Some(value))
                if !self.list_expression_writes(value).is_empty() =>
            {
                format!("alias unused_: {} do return true; end", format(value))
            }
            StatementKind::Return(_) => format!("return {}", test.as_deref().unwrap_or("true")),
            _ => return None,
        })
    }
}
