//! A specification with its configuration applied.

use itertools::Itertools;

use fleetcheck_frontend::{Doubt, DoubtName};

use crate::{
    Definition, DefinitionId, Diagnostic, Expr, Insertion, SourceFile, SourceRange, Span,
    SymbolTable, Value, VariableId, find_line_number,
};

/// One value per variable.
pub type State = Vec<Value>;

/// Every expression outside `definitions` has no free locals. A `PROPERTY` has at most one entry
/// in each list.
#[derive(Clone, Debug, Default)]
pub struct Specification {
    /// The name of the root module.
    pub name: String,
    pub sources: Vec<SourceFile>,
    /// The PlusCal translations that `sources` have, but their files lack.
    pub insertions: Vec<Insertion>,
    pub symbols: SymbolTable,
    pub variables: Vec<String>,
    /// By the index of a `Builtin::MappedVariable`, the variable of the root module with its name.
    pub mapped_variables: Vec<Option<VariableId>>,
    /// By the number of the instance.
    pub instances: Vec<ModuleInstance>,
    /// Includes the constants, which are definitions with the configured value as their body.
    pub definitions: Vec<Definition>,
    /// The definitions that stand for the declared constants.
    pub constants: Vec<DefinitionId>,
    pub local_names: Vec<String>,
    pub assumptions: Vec<Named<Expr>>,
    /// `None` if the configuration only checks assumptions.
    pub behavior: Option<Behavior>,
    /// From `INVARIANT`, and from conjuncts `[]P` of a `PROPERTY`.
    pub invariants: Vec<Named<Expr>>,
    /// Conjuncts of a `PROPERTY` that are state predicates. They must hold in initial states.
    pub initial_properties: Vec<Named<Expr>>,
    /// The `[A]_v` of the conjuncts `[][A]_v` of a `PROPERTY`. They must hold on every step.
    pub action_properties: Vec<Named<Expr>>,
    /// All other conjuncts of a `PROPERTY`.
    pub temporal_properties: Vec<Named<Temporal>>,
    /// Each `PROPERTY` before its division into those parts.
    pub unexpanded_properties: Vec<Named<Expr>>,
    pub constraints: Vec<Named<Expr>>,
    pub action_constraints: Vec<Named<Expr>>,
    /// Generators of the symmetry group: functions from model values to model values.
    pub symmetry: Vec<Value>,
    /// The formula of the `SYMMETRY`, if it has generators.
    pub symmetry_span: Span,
    pub view: Option<Expr>,
    /// The variables that a proved `VIEW` has hidden, each with the value that replaces its initial ones.
    pub frozen_variables: Vec<(VariableId, Value)>,
    pub alias: Option<Expr>,
    /// Constant formulas that must hold after a complete search; see [`Self::bind_counts`].
    pub postconditions: Vec<Named<Expr>>,
    /// From `_POSSIBLE`: each must hold in some state or, if it has primes, on some step.
    pub possibilities: Vec<Named<Expr>>,
    /// The state predicate of `--witness`. Its negation is the last of `invariants`.
    pub witness: Option<Named<Expr>>,
    /// A use of `TLCGet("config").mode`, which has the value of a breadth-first search.
    pub mode_span: Option<Span>,
    /// An evaluation has effects, so it must repeat what TLC repeats. See [`Self::bind_registers`].
    pub has_registers: bool,
    /// While a load fails, the errors after the one that it returns.
    pub later_errors: Vec<Diagnostic>,
    pub check_deadlock: bool,
    /// The doubts that are known before a search.
    pub doubts: Vec<Doubt>,
    /// The doubts that do not prevent a search, but qualify its result.
    pub search_doubts: Vec<Doubt>,
    /// Selects the values of the random operators.
    pub random_seed: i64,
    /// Likely mistakes that cannot make a verdict wrong.
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct ModuleInstance {
    /// The instance that has the `INSTANCE` statement.
    pub parent: Option<usize>,
    pub has_mapped_variables: bool,
}

#[derive(Clone, Debug)]
pub struct Named<T> {
    pub name: String,
    pub formula: T,
}

#[derive(Clone, Debug)]
pub struct Behavior {
    pub init: Expr,
    /// Without the stuttering steps of `[Next]_v`.
    pub next: Expr,
    /// With quantifiers expanded.
    pub fairness: Vec<Fairness>,
    /// The other fairness conditions of the `SPECIFICATION`, such as `[]<>P`.
    pub temporal_assumptions: Vec<(Span, Temporal)>,
}

#[derive(Clone, Debug)]
pub struct Fairness {
    /// Such as `Send(1)`.
    pub name: String,
    /// Such as `Send`, or the source text of an action without a name.
    pub action_name: String,
    /// The name and the value of each parameter of the action.
    pub arguments: Vec<(String, String)>,
    pub is_strong: bool,
    /// `<<A>>_v`.
    pub action: Expr,
    /// `ENABLED <<A>>_v`.
    pub enabled: Expr,
}

/// A temporal formula with constant quantifiers expanded and `~>`, `=>`, `WF` and `SF` rewritten.
#[derive(Clone, Debug)]
pub enum Temporal {
    /// A state predicate, which may contain `ENABLED`.
    State(Expr),
    /// `[A]_v` directly under `Always`, or `<<A>>_v` directly under `Eventually`.
    Action(Expr),
    Not(Box<Temporal>),
    And(Vec<Temporal>),
    Or(Vec<Temporal>),
    Always(Box<Temporal>),
    Eventually(Box<Temporal>),
}

impl Temporal {
    /// Whether the form of the formula shows that no finite prefix of a behaviour makes it false.
    pub(crate) fn is_liveness_condition(&self) -> bool {
        self.is_eventuality()
            || self.is_fairness_condition()
            || match self {
                Self::And(operands) => operands.iter().all(Self::is_liveness_condition),
                Self::Or(operands) => operands.iter().any(Self::is_liveness_condition),
                Self::Always(operand) => operand.is_eventuality(),
                _ => false,
            }
    }

    fn is_eventuality(&self) -> bool {
        match self {
            Self::And(operands) => operands.iter().all(Self::is_eventuality),
            Self::Or(operands) => operands.iter().any(Self::is_eventuality),
            _ => matches!(self, Self::Eventually(_)),
        }
    }

    /// Whether the formula is a Boolean combination of `[]<>F` and `<>[]F`, so that no finite prefix
    /// of a behaviour affects its value.
    pub(crate) fn is_fairness_condition(&self) -> bool {
        match self {
            Self::State(_) | Self::Action(_) => false,
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().all(Self::is_fairness_condition)
            }
            Self::Always(operand) if matches!(**operand, Self::Eventually(_)) => true,
            Self::Eventually(operand) if matches!(**operand, Self::Always(_)) => true,
            Self::Not(operand) | Self::Always(operand) | Self::Eventually(operand) => {
                operand.is_fairness_condition()
            }
        }
    }
}

impl Specification {
    /// Whether `function`, a `Binder::Function`, is written `f[x \in S] == e` and not `[x \in S |-> e]`.
    pub fn is_function_definition(&self, function: &Expr) -> bool {
        !self.get_source_text(function.span).starts_with('[')
    }

    /// Whether the last variable is `TLCGet("level")`.
    pub fn has_level_variable(&self) -> bool {
        self.variables
            .last()
            .is_some_and(|name| name == crate::LEVEL_VARIABLE)
    }

    /// Returns the primed variable that a `Builtin::MappedVariable` with `operands` is under an
    /// `ENABLED` of `instance`, or `None` if it stands for its expression there. As in TLC, variables
    /// with one name are one variable. Those that the root module lacks are numbered after its own.
    pub fn find_unmapped_variable(
        &self,
        operands: &[Expr],
        instance: Option<usize>,
    ) -> Option<VariableId> {
        let (owner, index) = (operands[1].get_index(), operands[2].get_index());
        let variable = self.mapped_variables[index].unwrap_or(self.variables.len() + index);
        self.list_enclosing_instances(instance)
            .contains(&owner)
            .then_some(variable)
    }

    /// Whether an `ENABLED` of `instance` ranges over a `Builtin::MappedVariable`.
    pub fn has_unmapped_variables(&self, instance: Option<usize>) -> bool {
        self.list_enclosing_instances(instance)
            .any(|it| self.instances[it].has_mapped_variables)
    }

    /// Lists `instance` and then its ancestors.
    pub(crate) fn list_enclosing_instances(
        &self,
        instance: Option<usize>,
    ) -> impl Iterator<Item = usize> {
        std::iter::successors(instance, |&it| self.instances[it].parent)
    }

    /// The invariants that the configuration names.
    pub fn get_declared_invariants(&self) -> &[Named<Expr>] {
        &self.invariants[..self.invariants.len() - usize::from(self.witness.is_some())]
    }

    /// Returns the error for the unsupported conjunct of the `SPECIFICATION` at `span`.
    pub fn refuse_conjunct(&self, span: Span) -> Box<Diagnostic> {
        let text = self.get_source_line(span);
        Diagnostic::unsupported(span, format!("the conjunct `{text}` of the SPECIFICATION"))
    }

    pub fn create_doubt(&self, name: DoubtName, span: Span, message: impl Into<String>) -> Doubt {
        let file_name = &self.sources[span.file as usize].name;
        Doubt::new(name, file_name, self.get_line_number(span), message)
    }

    pub(crate) fn add_doubt(&mut self, name: DoubtName, span: Span, message: impl Into<String>) {
        self.doubts.push(self.create_doubt(name, span, message));
    }

    pub(crate) fn add_warning(&mut self, span: Span, message: &str) {
        self.warnings
            .push(format!("{}: {message}", self.format_location(span)));
    }

    /// Returns the file name and the line.
    pub fn format_location(&self, span: Span) -> String {
        format!(
            "{}:{}",
            self.sources[span.file as usize].name,
            self.get_line_number(span)
        )
    }

    pub fn get_source_text(&self, span: Span) -> &str {
        &self.sources[span.file as usize].text[span.start as usize..span.end as usize]
    }

    /// The source text on one line.
    pub fn get_source_line(&self, span: Span) -> String {
        self.get_source_text(span).split_whitespace().join(" ")
    }

    /// 1-based.
    pub fn get_line_number(&self, span: Span) -> u32 {
        find_line_number(
            &self.sources[span.file as usize].text,
            &self.insertions,
            span,
        )
    }

    /// Returns `span` or, if it lies in an inserted translation, the part of the algorithm that it translates.
    pub fn get_written_span(&self, span: Span) -> Span {
        (self.insertions.iter().find_map(|it| it.find_origin(span))).unwrap_or(span)
    }

    pub fn get_range(&self, span: Span) -> SourceRange {
        let (span, source) = (
            self.get_written_span(span),
            &self.sources[span.file as usize],
        );
        let last_character = self.get_source_text(span).char_indices().next_back();
        let get_position = |start: u32| {
            let line_start = source.text[..start as usize]
                .rsplit('\n')
                .next()
                .unwrap_or_default();
            (
                self.get_line_number(Span { start, ..span }),
                line_start.chars().count() as u32 + 1,
            )
        };
        SourceRange {
            file_name: source.name.clone(),
            start: get_position(span.start),
            end: get_position(span.start + last_character.map_or(0, |it| it.0 as u32)),
        }
    }

    /// Returns the source `file` without an inserted translation.
    pub(crate) fn get_stored_source(&self, file: usize) -> SourceFile {
        let mut source = self.sources[file].clone();
        if let Some(insertion) = self.insertions.iter().find(|it| it.file as usize == file) {
            source.text.replace_range(insertion.range.clone(), "");
        }
        source
    }
}
