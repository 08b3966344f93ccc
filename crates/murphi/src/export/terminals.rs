//! Turns a `terminal` into a rule that fires where its condition holds without failing.

use std::collections::HashSet;
use std::rc::Rc;

use itertools::Itertools;

use super::Exporter;
use super::declarations::list_declarations;
use super::failures::{get_check_name, join_tests};
use crate::syntax::ast;
use crate::typed::{
    Alias, Expression, ExpressionKind, FunctionId, Property, Span, Statement, StatementKind,
    TypeId, TypedModel,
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

impl Exporter<'_> {
    /// Returns the span of the names and the value of `alias`.
    fn get_binding_span(&self, alias: &Alias) -> Span {
        (self.model.variables[alias.variable].span).extend_to(alias.value.span)
    }

    /// Returns the aliases that the rule of `terminal` binds: from the first that may fail and has only
    /// terminals in its scope, or that needs a variable. Any other item fails together with its alias.
    fn list_moved_aliases<'t>(&self, terminal: &'t Property) -> &'t [Alias] {
        let aliases = &terminal.header.aliases;
        let index = aliases.iter().position(|alias| {
            self.is_computed_aggregate(alias)
                || !self.facts.shared_aliases.contains(&alias.variable)
                    && self.format_operand_tests(&alias.value).is_some()
        });
        &aliases[index.unwrap_or(aliases.len())..]
    }

    /// Whether the rule of `terminal` needs statements to test its condition.
    fn needs_statements(&self, terminal: &Property) -> bool {
        !self.list_moved_aliases(terminal).is_empty() || self.has_write(&terminal.condition)
    }

    /// Replaces each alias that moves into a rule by one that cannot fail, unless other items need it.
    pub(super) fn remove_moved_aliases(&mut self) {
        for terminal in &self.model.terminals {
            for alias in self.list_moved_aliases(terminal) {
                if !self.facts.shared_aliases.contains(&alias.variable)
                    && self.replaced_spans.insert(alias.value.span)
                {
                    let span = self.get_binding_span(alias);
                    self.replace_text(span.start, span.end, format!("unused_{}_: 0", span.start));
                }
            }
            if self.needs_statements(terminal) {
                self.replaced_spans.insert(terminal.condition.span);
            }
        }
    }

    pub(super) fn rewrite_terminal(&mut self, property: &ast::Property, span: Span) {
        let condition = property.condition.span;
        let terminal = (self.model.terminals.iter()).find(|it| it.header.span == span);
        let terminal = terminal.expect("the type checker lists every terminal");
        let name = property.name.as_deref().unwrap_or_default();
        let name = name.replace(['"', '”', '\\', '\n'], " ");
        let header = format!("rule \"terminal: {name}\"");
        if self.needs_statements(terminal) {
            let body = self.format_terminal_body(terminal);
            return self.replace_text(span.start, span.end, format!("{header} {body}"));
        }
        let (opening, closing) = match self.format_success_test(&terminal.condition) {
            Some(test) => (format!("{test} & ("), ")"),
            None => (String::new(), ""),
        };
        self.replace_text(span.start, condition.start, format!("{header} {opening}"));
        self.replace_text(condition.end, span.end, format!("{closing} ==> begin end"));
    }

    fn format_terminal_body(&mut self, terminal: &Property) -> String {
        let (aliases, condition) = (self.list_moved_aliases(terminal), &terminal.condition);
        Rc::make_mut(&mut self.temporaries).is_in_rule = true;
        let mut text = String::new();
        for alias in aliases {
            text += &self.prepare_alias(alias);
            let rewrite = |it: &mut Self| it.rewrite_expression(&alias.value);
            let binding = self.format_span(self.get_binding_span(alias), rewrite);
            text += &format!("alias {binding} do ");
        }
        text += &self.extract_writes(condition);
        let value = format!("({})", self.format_bound(condition));
        text += &self.format_exit(join_tests([
            self.format_success_test(condition),
            Some(value),
        ]));
        let temporaries = std::mem::take(&mut self.temporaries);
        let declarations = self.declare_temporaries(&temporaries);
        format!(
            "{declarations}begin {text}{}end",
            "end; ".repeat(aliases.len())
        )
    }

    /// Appends the check of `function`: a copy that returns whether `function` would succeed.
    pub(super) fn append_check(&mut self, id: FunctionId, syntax: &ast::Function) {
        let function = &self.model.functions[id];
        let result_type = self.get_result_type(id);
        let result = result_type
            .map(|it| format!("var result_{id}_: {}", self.declare_type(it, function.span)));
        let parameters = syntax.parameters.iter().map(|it| {
            let span = it.binding.names[0].span.extend_to(it.binding.value.span);
            let marker = if it.is_reference { "var " } else { "" };
            format!("{marker}{}", self.format_span(span, |_| {}))
        });
        let name = get_check_name(function);
        let mut text = format!(
            "; function {name}({}): boolean; ",
            parameters.chain(result).format("; ")
        );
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
        let (mut body, mut temporaries) = (String::new(), Rc::default());
        if let (Some(first), Some(last)) = (function.body.first(), function.body.last()) {
            body = self.format_span(first.span.extend_to(last.span), |copy| {
                copy.insert_tests(id, &function.body);
                copy.rewrite_block(&function.body);
                temporaries = copy.temporaries.clone();
            }) + "; ";
        }
        text += &self.declare_temporaries(&temporaries);
        text += &format!("begin {body}return {}; end", function.return_type.is_none());
        self.insert_text(function.span.end, text);
    }

    /// Makes each statement of `block`, a part of `function`, return false instead of failing.
    fn insert_tests(&mut self, function: FunctionId, block: &[Statement]) {
        for statement @ Statement { kind, span } in block {
            let (expressions, blocks) = kind.list_parts();
            let writes = self.extract_statement_writes(kind);
            let test = self.format_statement_test(&self.model.functions[function], statement);
            if let Some(text) = self.format_replacement(function, statement, &test) {
                (self.replaced_spans).extend(expressions.iter().map(|it| it.span));
                self.replace_text(span.start, span.end, writes + &text);
                continue;
            }
            match (kind, test) {
                (StatementKind::While { condition, .. }, test) if !writes.is_empty() => {
                    let (exit, value) = (self.format_exit(test), self.format_bound(condition));
                    let flag = self.add_temporary(*span, TypeId::BOOLEAN);
                    self.insert_text(span.start, format!("{flag} := true; "));
                    // The alias takes over `do` and `end` of the loop.
                    let text = format!(
                        "{flag} do {writes}{exit}{flag} := {value}; if {flag} then alias unused_: 0 "
                    );
                    self.replace_bound(condition, text);
                    let closer = self.get_last_token(*span);
                    self.replace_text(closer.start, closer.end, "end; end; end");
                }
                (StatementKind::While { condition, .. }, Some(test)) => {
                    let text = format!("{test} & ({})", self.format_bound(condition));
                    self.replace_bound(condition, text);
                    self.insert_text(span.end, format!("; if !({test}) then return false; end"));
                }
                (_, test) => self.insert_text(span.start, writes + &self.format_exit(test)),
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
            let exit = self.prepare_alias(alias);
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
        &mut self,
        function: FunctionId,
        statement: &Statement,
        test: &Option<String>,
    ) -> Option<String> {
        if let StatementKind::Call(call) = &statement.kind {
            return Some(self.run_check(call, statement.span));
        }
        let require = |condition: String| {
            let test = join_tests([test.clone(), Some(condition)]).unwrap_or_default();
            format!("if !({test}) then return false; end")
        };
        let format = |it| self.format_bound(it);
        Some(match &statement.kind {
            StatementKind::Assert { condition, .. } => require(format!("({})", format(condition))),
            StatementKind::Cover { condition, .. } => {
                require(format!("(({}) | true)", format(condition)))
            }
            StatementKind::Error(_) => "return false".to_owned(),
            StatementKind::Return(Some(value)) if self.get_result_type(function).is_some() => {
                let exit = self.format_exit(test.clone());
                format!("{exit}result_{function}_ := {}; return true", format(value))
            }
            StatementKind::Return(_) => format!("return {}", test.as_deref().unwrap_or("true")),
            _ => return None,
        })
    }
}
