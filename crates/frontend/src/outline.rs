//! The declarations of a model, as results and schedules name them.

use fleetcheck_model::DeadlockMode;

use crate::{Binding, Doubt, Notation, Value};

/// Every list is in source order.
#[derive(Clone, Debug)]
pub struct Outline {
    pub notation: Notation,
    pub variables: Vec<String>,
    /// Every top-level constant with its value as source text.
    pub constants: Vec<(String, String)>,
    /// The names of the assumptions and constraints that discard states.
    pub assumptions: Vec<String>,
    /// Whether an assumption or a constraint may discard a state or a step.
    pub has_constraints: bool,
    pub start_states: Vec<Declaration>,
    pub rules: Vec<Declaration>,
    /// The TLA+ actions that have only named disjuncts, and so no step of their own. A log may name
    /// them. See [`Self::get_action`].
    pub enclosing_actions: Vec<Declaration>,
    /// Safety properties of states, of start states and of steps.
    pub invariants: Vec<Declaration>,
    pub liveness: Vec<Declaration>,
    pub covers: Vec<Declaration>,
    /// The deadlock detection without `--deadlock`.
    pub default_deadlock: DeadlockMode,
    /// Why the liveness properties cannot be checked soundly, if they cannot.
    pub liveness_off_reason: Option<String>,
    /// A run is refused unless it allows all of these.
    pub doubts: Vec<Doubt>,
    /// Likely mistakes in the model that cannot make a verdict wrong.
    pub warnings: Vec<String>,
}

impl Outline {
    /// The indexes of [`Self::enclosing_actions`] follow those of [`Self::rules`].
    pub fn get_action(&self, index: usize) -> &Declaration {
        (self.rules.get(index)).unwrap_or_else(|| &self.enclosing_actions[index - self.rules.len()])
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Location {
    /// The name of an imported file; `None` is the main file.
    pub file: Option<String>,
    /// 1-based.
    pub line: u32,
}

/// A start state, rule or property.
#[derive(Clone, Debug, Default)]
pub struct Declaration {
    pub name: String,
    /// Another name by which a schedule or a log may refer to it.
    pub alias: Option<&'static str>,
    /// Whether `name` is derived from the position of the declaration.
    pub has_generated_name: bool,
    pub location: Location,
    /// The source text, which starts on the line of `location`.
    pub text: String,
    pub parameters: Vec<Parameter>,
    /// What gives equal texts different meanings: the enclosing aliases, or the substitutions of an
    /// instance. It may be empty if no other declaration has the same text.
    pub context: String,
    /// The indexes of the rules that are disjuncts of this one. Their steps do not count as its steps.
    pub nested_rules: Vec<usize>,
}

#[derive(Clone, Debug, Default)]
pub struct Parameter {
    pub name: String,
    /// All values of the parameter, unless they depend on the state.
    pub domain: Option<Vec<Value>>,
    /// Whether the value names a process. The first such parameter selects the lane of a step.
    pub is_actor: bool,
    /// The source texts of the arguments of a TLA+ action. Such a string stands for an argument that has
    /// no value before the step, as `x'`.
    pub argument_texts: Vec<String>,
}

impl Declaration {
    /// Pairs the names of the parameters with `arguments`.
    pub fn bind_parameters(&self, arguments: &[Value], notation: Notation) -> Vec<Binding> {
        let bind = |(parameter, argument): (&Parameter, &Value)| Binding {
            name: parameter.name.clone(),
            value: argument.format_text(notation),
        };
        self.parameters.iter().zip(arguments).map(bind).collect()
    }
}
