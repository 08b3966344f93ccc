//! Rewrites a model in the plain dialect of Rumur. Every line keeps its number.

mod failures;

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use fleetcheck_model::ir::RECURSION_STACK_BYTES;
use itertools::Itertools;

use crate::TypedModel;
use crate::syntax::{ast, parse_items, tokenize_source};
use crate::typed::{
    BinaryOperator, Call, Domain, Expression, ExpressionKind, Quantifier, Span, Statement,
    StatementKind, VariableId, VariableKind,
};

/// A guard copies its bounds, so the text grows exponentially with the depth of guarded bounds.
const MAX_BOUND_DEPTH: usize = 3;

/// Passes the bounds of a quantifier from its guard to its header, since an expression has no aliases.
/// The variables are undefined in every state. `store_loop_bounds` returns whether the interval has values.
const BOUND_STORAGE: &str = "type LoopBound_: -4611686018427387903..4611686018427387903; \
    var loop_bounds_: array [0..2] of LoopBound_; \
    function store_loop_bounds_(first, last, step: LoopBound_): boolean; begin \
      if (step > 0 & first > last) | (step < 0 & first < last) then return false; end; \
      loop_bounds_[0] := first; loop_bounds_[1] := last; loop_bounds_[2] := step; return true; end; \
    function take_loop_bound_(index: 0..2): LoopBound_; var bound: LoopBound_; begin \
      bound := loop_bounds_[index]; undefine loop_bounds_[index]; return bound; end; ";

/// Returns the text of `model` with its constant overrides applied, without fairness and `leadsto`,
/// and with each `terminal` as a rule that changes nothing. It has the same states.
pub fn export_model(model: &TypedModel) -> String {
    stacker::grow(RECURSION_STACK_BYTES, || {
        let mut exporter = Exporter::new(model);
        let tokens = tokenize_source(&model.source).expect("the model was parsed before");
        exporter.semicolon_ends = (tokens.iter().tuple_windows())
            .filter(|(_, next)| model.get_text(next.span) == ";")
            .map(|(token, next)| (token.span.end, next.span.end))
            .collect();
        exporter.rewrite_code();
        exporter.rewrite_items(&parse_items(&model.source).expect("the model was parsed before"));
        let mut output = exporter.apply_edits(0..model.source.len());
        if output.contains("store_loop_bounds_(") && !model.source.contains(BOUND_STORAGE) {
            output.insert_str(0, BOUND_STORAGE);
        }
        output.split('\n').map(replace_separators).join("\n")
    })
}

/// Replaces the characters that end a `--` comment without starting a line, which Rumur does not know.
/// Only text after such a comment needs a line of its own.
fn replace_separators(line: &str) -> String {
    let (mut output, mut is_in_comment) = (String::new(), false);
    for (index, part) in line
        .split(['\u{85}', '\u{2028}', '\u{2029}', '\x0b', '\x0c'])
        .enumerate()
    {
        let needs_line = is_in_comment && !part.trim().is_empty();
        output.extend((index > 0).then_some(if needs_line { '\n' } else { ' ' }));
        output += part;
        is_in_comment = is_in_comment && !needs_line || part.contains("--");
    }
    output
}

/// Replaces the bytes `start..end` of the source.
struct Edit {
    start: u32,
    end: u32,
    text: String,
}

struct Exporter<'m> {
    model: &'m TypedModel,
    /// Edits at one position apply in the order of this list.
    edits: Vec<Edit>,
    /// The aliases of a header occur once per enclosed item, but are rewritten once.
    visited_spans: HashSet<Span>,
    /// The bounds of intervals whose text is replaced.
    replaced_spans: HashSet<Span>,
    /// For each function, the global variables and `var` parameters that it may write.
    function_writes: Vec<HashSet<VariableId>>,
    /// The end of each semicolon, by the end of the token before it.
    semicolon_ends: HashMap<u32, u32>,
    /// The number of bounds around the text that is rewritten.
    bound_depth: usize,
}

impl<'m> Exporter<'m> {
    fn new(model: &'m TypedModel) -> Self {
        Self {
            model,
            edits: Vec::new(),
            visited_spans: HashSet::new(),
            replaced_spans: HashSet::new(),
            function_writes: vec![HashSet::new(); model.functions.len()],
            semicolon_ends: HashMap::new(),
            bound_depth: 0,
        }
    }

    fn replace_text(&mut self, start: u32, end: u32, text: impl Into<String>) {
        let text = text.into();
        self.edits.push(Edit { start, end, text });
    }

    fn insert_text(&mut self, position: u32, text: impl Into<String>) {
        self.replace_text(position, position, text);
    }

    /// Drops the edits within replaced text, and keeps the line ends of that text.
    fn apply_edits(mut self, range: Range<usize>) -> String {
        self.edits.sort_by_key(|edit| edit.start);
        let source = &self.model.source;
        let (mut output, mut position) = (String::new(), range.start);
        for edit in &self.edits {
            let (start, end) = (edit.start as usize, edit.end as usize);
            if start >= position {
                output += &source[position..start];
                output += &edit.text;
                output.extend(source[start..end].matches('\n'));
                position = end;
            }
        }
        output + &source[position..range.end]
    }

    fn rewrite_items(&mut self, items: &[ast::Item]) {
        for ast::Spanned { node, span } in items {
            match node {
                ast::ItemKind::Section(ast::Section::Constants(bindings)) => {
                    bindings
                        .iter()
                        .for_each(|binding| self.rewrite_constants(binding));
                }
                ast::ItemKind::Rule {
                    fairness: Some(fairness),
                    ..
                } => {
                    self.replace_text(fairness.span.start, fairness.span.end, "");
                }
                ast::ItemKind::Property(ast::Property { goal: Some(_), .. }) => {
                    let end = self
                        .semicolon_ends
                        .get(&span.end)
                        .copied()
                        .unwrap_or(span.end);
                    self.replace_text(span.start, end, "/* Rumur cannot check `leadsto`. */");
                }
                ast::ItemKind::Property(property)
                    if property.kind == ast::PropertyKind::Terminal =>
                {
                    let condition = property.condition.span;
                    let name = property.name.as_deref().unwrap_or_default();
                    let name = name.replace(['"', '”', '\\', '\n'], " ");
                    let mut terminals = self.model.terminals.iter();
                    let (opening, closing) = (terminals
                        .find(|it| it.condition.span.start == condition.start))
                    .and_then(|it| self.format_success_test(&it.condition))
                    .map_or((String::new(), ""), |test| (format!("{test} & ("), ")"));
                    self.replace_text(
                        span.start,
                        condition.start,
                        format!("rule \"terminal: {name}\" {opening}"),
                    );
                    self.replace_text(condition.end, span.end, format!("{closing} ==> begin end"));
                }
                ast::ItemKind::Ruleset(_, items) | ast::ItemKind::Alias(_, items) => {
                    self.rewrite_items(items)
                }
                _ => {}
            }
        }
    }

    /// Replaces the expression of top-level constants by their values.
    fn rewrite_constants(&mut self, binding: &ast::Binding<ast::Expression>) {
        let model = self.model;
        let format_constant = |name: &ast::Name| {
            let constant = (model.constants.iter()).find(|constant| constant.name == name.node);
            let constant = constant.expect("the type checker lists every top-level constant");
            let value = model.types.format_value(constant.type_id, constant.value);
            format!("{}: {value}", name.node)
        };
        let text = binding.names.iter().map(format_constant).join("; ");
        self.replace_text(binding.names[0].span.start, binding.value.span.end, text);
    }

    fn rewrite_code(&mut self) {
        let model = self.model;
        for (index, function) in model.functions.iter().enumerate() {
            // A recursive call can permute the parameters, so this iterates to a fixed point.
            loop {
                let mut writes = self.collect_block_writes(&function.body);
                writes.retain(|&id| model.variables[id].kind != VariableKind::Local);
                if writes == self.function_writes[index] {
                    break;
                }
                self.function_writes[index] = writes;
            }
            self.rewrite_block(&function.body);
        }
        let rules = model.start_states.iter().chain(&model.rules);
        rules
            .clone()
            .for_each(|rule| self.rewrite_block(&rule.body));
        let properties = (model.list_properties())
            .map(|(_, property)| (&property.header, Some(&property.condition)));
        for (header, condition) in rules
            .map(|rule| (&rule.header, rule.guard.as_ref()))
            .chain(properties)
        {
            for expression in header
                .aliases
                .iter()
                .map(|alias| &alias.value)
                .chain(condition)
            {
                if self.visited_spans.insert(expression.span) {
                    self.rewrite_expression(expression);
                }
            }
        }
    }

    /// Returns the variables that `block` may write, with its own aliases resolved.
    fn collect_block_writes(&self, block: &[Statement]) -> HashSet<VariableId> {
        use StatementKind::{Alias, Assign, Call, Clear, Undefine};
        let mut writes = HashSet::new();
        for Statement { kind, .. } in block {
            let (expressions, blocks) = kind.list_parts();
            writes.extend((expressions.into_iter()).flat_map(|it| self.list_expression_writes(it)));
            writes.extend((blocks.into_iter()).flat_map(|it| self.collect_block_writes(it)));
            match kind {
                Assign { target, .. } | Clear(target) | Undefine(target) => {
                    writes.extend(target.find_variable());
                }
                Call(call) => writes.extend(self.list_call_writes(call)),
                Alias { aliases, .. } => {
                    for alias in aliases.iter().rev() {
                        if writes.remove(&alias.variable) {
                            writes.extend(alias.value.find_variable());
                        }
                    }
                }
                _ => {}
            }
        }
        writes
    }

    fn list_expression_writes(&self, expression: &Expression) -> Vec<VariableId> {
        let mut writes = match &expression.kind {
            ExpressionKind::Call(call) => self.list_call_writes(call),
            _ => Vec::new(),
        };
        let operands = expression.kind.list_operands().into_iter();
        writes.extend(operands.flat_map(|it| self.list_expression_writes(it)));
        writes
    }

    /// Returns the variables that the function of `call` may write, with arguments for its parameters.
    fn list_call_writes(&self, call: &Call) -> Vec<VariableId> {
        let parameters = &self.model.functions[call.function].parameters;
        let resolve_variable = |id: &VariableId| match parameters.iter().position(|it| it == id) {
            Some(index) => call.arguments[index].find_variable(),
            None => Some(*id),
        };
        let writes = self.function_writes[call.function].iter();
        writes.filter_map(resolve_variable).collect()
    }

    fn rewrite_block(&mut self, block: &[Statement]) {
        for Statement { kind, span } in block {
            let headers = match kind {
                StatementKind::For { quantifier, .. } => self.guard_loop(quantifier),
                _ => Vec::new(),
            };
            headers
                .iter()
                .for_each(|header| self.insert_text(span.start, header));
            let (expressions, blocks) = kind.list_parts();
            expressions
                .into_iter()
                .for_each(|expression| self.rewrite_expression(expression));
            blocks
                .into_iter()
                .for_each(|block| self.rewrite_block(block));
            for _ in &headers {
                self.insert_text(span.end, "; end");
            }
        }
    }

    fn rewrite_expression(&mut self, expression: &Expression) {
        if self.replaced_spans.contains(&expression.span) {
            return;
        }
        let opening = match &expression.kind {
            ExpressionKind::Forall(quantifier, _) => self
                .guard_interval(quantifier)
                .map(|test| format!("({test} -> ")),
            ExpressionKind::Exists(quantifier, _) => self
                .guard_interval(quantifier)
                .map(|test| format!("({test} & ")),
            // Rumur does not chain `? :`.
            ExpressionKind::Conditional(_) => Some("(".to_owned()),
            _ => None,
        };
        if let Some(opening) = &opening {
            self.insert_text(expression.span.start, opening);
        }
        // Rumur takes `&` and `|` for logical operators if the left operand has a named type.
        let is_bitwise = matches!(
            expression.kind,
            ExpressionKind::Binary(BinaryOperator::BitAnd | BinaryOperator::BitOr, ..)
        );
        for (index, operand) in expression.kind.list_operands().into_iter().enumerate() {
            let is_converted = is_bitwise && index == 0;
            if is_converted {
                self.insert_text(operand.span.start, "((");
            }
            self.rewrite_expression(operand);
            if is_converted {
                self.insert_text(operand.span.end, ") + 0)");
            }
        }
        if opening.is_some() {
            self.insert_text(expression.span.end, ")");
        }
    }

    /// Rumur rejects an empty interval, even in code that never runs. Gives one that has a step a
    /// valid bound, and returns the condition under which it is not empty.
    fn guard_interval(&mut self, quantifier: &Quantifier) -> Option<String> {
        let bounds =
            get_stepped_bounds(quantifier).filter(|_| self.bound_depth <= MAX_BOUND_DEPTH)?;
        let texts = bounds.map(|bound| format!("({})", self.format_bound(bound)));
        // A copy of a bound would repeat its write.
        if (bounds.iter()).any(|it| !self.list_expression_writes(it).is_empty()) {
            for (index, bound) in bounds.into_iter().enumerate() {
                self.replace_bound(bound, format!("take_loop_bound_({index})"));
            }
            return Some(format!("store_loop_bounds_({} + 0)", texts.join(" + 0, ")));
        }
        Some(self.guard_bounds(bounds[1], texts))
    }

    /// Returns the rewritten text of `bound` on one line.
    fn format_bound(&self, bound: &Expression) -> String {
        let mut exporter = Self {
            function_writes: self.function_writes.clone(),
            bound_depth: self.bound_depth + 1,
            ..Self::new(self.model)
        };
        exporter.rewrite_expression(bound);
        let text = exporter.apply_edits(bound.span.start as usize..bound.span.end as usize);
        let tokens = tokenize_source(&text).expect("edits replace whole tokens");
        tokens.iter().map(|token| token.text).join(" ")
    }

    fn guard_bounds(&mut self, to: &Expression, [first, last, step]: [String; 3]) -> String {
        let test =
            format!("(({step} >= 0 & {first} <= {last}) | ({step} <= 0 & {first} >= {last}))");
        self.replace_bound(to, format!("({test} ? {last} : {first})"));
        test
    }

    /// As [`Self::guard_interval`], but returns the headers of the statements around a loop. A call in a
    /// bound may have effects, so aliases evaluate the bounds once.
    fn guard_loop(&mut self, quantifier: &Quantifier) -> Vec<String> {
        let Some(bounds) =
            get_stepped_bounds(quantifier).filter(|it| it.iter().copied().any(has_call))
        else {
            return Vec::from_iter(
                self.guard_interval(quantifier)
                    .map(|test| format!("if {test} then ")),
            );
        };
        let names = bounds.map(|bound| format!("loop_bound_{}", bound.span.start));
        // With `+ 0`, the alias of a variable holds its value.
        let aliases = (names.iter().zip(bounds))
            .map(|(name, bound)| format!("{name}: ({}) + 0", self.format_bound(bound)))
            .join("; ");
        self.replace_bound(bounds[0], names[0].clone());
        self.replace_bound(bounds[2], names[2].clone());
        let test = self.guard_bounds(bounds[1], names);
        vec![format!("alias {aliases} do "), format!("if {test} then ")]
    }

    fn replace_bound(&mut self, bound: &Expression, text: String) {
        self.replaced_spans.insert(bound.span);
        self.replace_text(bound.span.start, bound.span.end, text);
    }
}

/// Returns the first value, the last value and the step of an interval that has a step.
fn get_stepped_bounds(quantifier: &Quantifier) -> Option<[&Expression; 3]> {
    match &quantifier.domain {
        Domain::Interval {
            from,
            to,
            step: Some(step),
        } => Some([from, to, step]),
        _ => None,
    }
}

fn has_call(expression: &Expression) -> bool {
    matches!(expression.kind, ExpressionKind::Call { .. })
        || expression.kind.list_operands().into_iter().any(has_call)
}
