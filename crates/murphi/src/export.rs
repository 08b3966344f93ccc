//! Rewrites a model in the plain dialect of Rumur. Every line keeps its number.

mod declarations;
mod facts;
mod failures;
mod temporaries;
mod terminals;

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use fleetcheck_model::ir::RECURSION_STACK_BYTES;
use itertools::Itertools;

use self::facts::ModelFacts;
use self::temporaries::Temporaries;
use crate::syntax::{ast, parse_items, tokenize_source};
use crate::typed::{
    BinaryOperator, Domain, Expression, ExpressionKind, Quantifier, Span, Statement, StatementKind,
};
use crate::{TypedModel, parse_model};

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

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The test of a `terminal` needs a variable of a type that has no name.
    #[error(
        "line {line}: to export a `terminal` that uses this value, declare its type by name: \
         it has an `enum` or `scalarset` whose name is missing or hidden"
    )]
    UnnamedType { line: u32 },
    #[error("line {line}: cannot export {construct}, which Rumur does not support")]
    CmurphiConstruct { construct: &'static str, line: u32 },
}

/// Returns the text of `model` with its constant overrides applied, without fairness and `leadsto`,
/// and with each `terminal` as a rule that changes nothing. It has the same states.
pub fn export_model(model: &TypedModel) -> Result<String, ExportError> {
    if let Some((construct, line)) = model.cmurphi_construct {
        return Err(ExportError::CmurphiConstruct { construct, line });
    }
    stacker::grow(RECURSION_STACK_BYTES, || {
        rewrite_model(model).or_else(|error| rewrite_model(&name_types(model).ok_or(error)?))
    })
}

/// Returns `model` with names for its types, so that a variable can be declared for any value of them.
fn name_types(model: &TypedModel) -> Option<TypedModel> {
    let exporter = Exporter::new(model, ModelFacts::new(model).into());
    let text = exporter.name_types(&parse_items(&model.source).ok()?);
    let constants = (model.constants.iter()).map(|it| {
        (
            it.name.clone(),
            model.types.format_value(it.type_id, it.value),
        )
    });
    parse_model(&model.file_name, text, &constants.collect_vec()).ok()
}

fn rewrite_model(model: &TypedModel) -> Result<String, ExportError> {
    let mut exporter = Exporter::new(model, ModelFacts::new(model).into());
    exporter.find_function_writes();
    exporter.remove_moved_aliases();
    exporter.rewrite_code();
    exporter.rewrite_items(&parse_items(&model.source).expect("the model was parsed before"));
    if let Some(Span { line, .. }) = exporter.unnamed_type_span {
        return Err(ExportError::UnnamedType { line });
    }
    let mut output = exporter.apply_edits(0..model.source.len());
    for (function, storage) in [
        ("store_loop_bounds_", BOUND_STORAGE),
        ("take_failure_", failures::FAILURE_STORAGE),
    ] {
        if output.contains(function) && !model.source.contains(storage) {
            output.insert_str(0, storage);
        }
    }
    Ok(output.split('\n').map(replace_separators).join("\n"))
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
    facts: Rc<ModelFacts>,
    /// Edits at one position apply in the order of this list.
    edits: VecDeque<Edit>,
    /// The aliases of a header occur once per enclosed item, but are rewritten once.
    visited_spans: HashSet<Span>,
    /// The expressions whose text is replaced.
    replaced_spans: HashSet<Span>,
    /// The number of bounds around the text that is rewritten.
    bound_depth: usize,
    temporaries: Rc<Temporaries>,
    /// The first value whose type [`Self::declare_type`] cannot write.
    unnamed_type_span: Option<Span>,
}

impl<'m> Exporter<'m> {
    fn new(model: &'m TypedModel, facts: Rc<ModelFacts>) -> Self {
        Self {
            model,
            facts,
            edits: VecDeque::new(),
            visited_spans: HashSet::new(),
            replaced_spans: HashSet::new(),
            bound_depth: 0,
            temporaries: Rc::default(),
            unnamed_type_span: None,
        }
    }

    fn list_tokens_from(&self, position: u32) -> &[Span] {
        let tokens = &self.facts.tokens;
        &tokens[tokens.partition_point(|it| it.start < position)..]
    }

    fn get_last_token(&self, span: Span) -> Span {
        let tokens = &self.facts.tokens;
        tokens[tokens.partition_point(|it| it.end < span.end)]
    }

    /// Returns the end of the semicolon after `end`, or `end` if there is none.
    fn include_semicolon(&self, end: u32) -> u32 {
        let next = self.list_tokens_from(end).first();
        (next.filter(|&&it| self.model.get_text(it) == ";")).map_or(end, |it| it.end)
    }

    fn replace_text(&mut self, start: u32, end: u32, text: impl Into<String>) {
        let text = text.into();
        self.edits.push_back(Edit { start, end, text });
    }

    fn insert_text(&mut self, position: u32, text: impl Into<String>) {
        self.replace_text(position, position, text);
    }

    /// Drops the edits within replaced text, and keeps the line ends of that text.
    fn apply_edits(mut self, range: Range<usize>) -> String {
        self.parenthesize_constant_chains(&range);
        self.edits.make_contiguous().sort_by_key(|edit| edit.start);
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

    /// Rumur does not chain `? :`. A chain that no edit covers lies in a constant expression, which the
    /// typed tree lacks.
    fn parenthesize_constant_chains(&mut self, range: &Range<usize>) {
        let chains = self.model.chained_conditionals.iter().unique();
        let chains = Vec::from_iter(chains.filter(|span| {
            range.start <= span.start as usize
                && span.end as usize <= range.end
                && !(self.edits.iter()).any(|it| (it.start..=it.end).contains(&span.start))
        }));
        for span in chains {
            self.insert_text(span.start, "(");
            self.edits.push_front(Edit {
                start: span.end,
                end: span.end,
                text: ")".to_owned(),
            });
        }
    }

    fn rewrite_items(&mut self, items: &[ast::Item]) {
        for ast::Spanned { node, span } in items {
            match node {
                ast::ItemKind::Section(ast::Section::Constants(bindings)) => {
                    bindings
                        .iter()
                        .for_each(|binding| self.rewrite_constants(binding));
                }
                ast::ItemKind::Section(section) => self.rewrite_section(section),
                ast::ItemKind::Function(syntax) => {
                    self.rewrite_body(&syntax.body);
                    let functions = &self.model.functions;
                    let id = functions.partition_point(|it| it.span.start < span.start);
                    if self.facts.terminal_callees.contains(&id) {
                        self.append_check(id, syntax);
                    }
                }
                ast::ItemKind::StartState { body, .. } => self.rewrite_body(body),
                ast::ItemKind::Rule {
                    fairness,
                    guard,
                    body,
                    ..
                } => {
                    if let Some(fairness) = fairness {
                        self.replace_text(fairness.span.start, fairness.span.end, "");
                    }
                    self.rewrite_body(body);
                    if guard.is_none() {
                        self.separate_statements(body);
                    }
                }
                ast::ItemKind::Property(ast::Property { goal: Some(_), .. }) => {
                    let end = self.include_semicolon(span.end);
                    self.replace_text(span.start, end, "/* Rumur cannot check `leadsto`. */");
                }
                ast::ItemKind::Property(property)
                    if property.kind == ast::PropertyKind::Terminal =>
                {
                    self.rewrite_terminal(property, *span);
                }
                ast::ItemKind::Ruleset(quantifiers, items) => {
                    self.rewrite_ruleset(*span, &quantifiers.node, items);
                }
                ast::ItemKind::Alias(_, items) => self.rewrite_items(items),
                _ => {}
            }
        }
    }

    /// Replaces the expression of top-level constants by their values.
    fn rewrite_constants(&mut self, binding: &ast::NameGroup<ast::Expression>) {
        let model = self.model;
        let format_constant = |name: &ast::Name| {
            let constant = (model.constants.iter()).find(|constant| constant.name == name.node);
            let constant = constant.expect("the type checker lists every top-level constant");
            let value = match constant.value {
                // Its magnitude is no valid literal.
                i64::MIN => format!("{} - 1", i64::MIN + 1),
                value => model.types.format_value(constant.type_id, value),
            };
            format!("{}: {value}", name.node)
        };
        let text = binding.names.iter().map(format_constant).join("; ");
        self.replace_text(binding.names[0].span.start, binding.value.span.end, text);
    }

    fn rewrite_code(&mut self) {
        let model = self.model;
        (model.functions.iter()).for_each(|it| self.rewrite_block(&it.body));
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
        if let Some(name) = self.temporaries.get_name(expression.span).cloned() {
            return self.replace_text(expression.span.start, expression.span.end, name);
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
        if (bounds.iter()).any(|it| self.has_write(it)) {
            for (index, bound) in bounds.into_iter().enumerate() {
                self.replace_bound(bound, format!("take_loop_bound_({index})"));
            }
            return Some(format!("store_loop_bounds_({} + 0)", texts.join(" + 0, ")));
        }
        Some(self.guard_bounds(bounds[1], texts))
    }

    /// Returns the rewritten text of `bound` on one line.
    fn format_bound(&self, bound: &Expression) -> String {
        self.format_span(bound.span, |it| {
            it.bound_depth += 1;
            it.rewrite_expression(bound);
        })
    }

    /// Returns the text of `span` on one line, with only the edits that `rewrite` makes.
    fn format_span(&self, span: Span, rewrite: impl FnOnce(&mut Self)) -> String {
        let mut exporter = Self {
            bound_depth: self.bound_depth,
            temporaries: self.temporaries.clone(),
            ..Self::new(self.model, self.facts.clone())
        };
        rewrite(&mut exporter);
        let text = exporter.apply_edits(span.start as usize..span.end as usize);
        let tokens = tokenize_source(&text).expect("edits replace whole tokens");
        let words = (tokens.iter()).map(|it| &text[it.span.start as usize..it.span.end as usize]);
        words.format(" ").to_string().replace('\n', " ")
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
