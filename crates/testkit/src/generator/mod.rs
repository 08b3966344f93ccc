//! A seeded generator of random, valid Murphi text.
//!
//! A model consists of loosely coupled components with random variables, routines and rules, plus
//! up to two [`Fragment`]s. Expressions carry value intervals, so by default no range error, undefined
//! read or overflow occurs; a share of the models opts in to such run-time failures.

mod declarations;
mod expressions;
mod fragments;
mod lvalues;
mod multisets;
mod routines;
mod rules;
mod statements;
mod temporal;
mod types;

use std::rc::Rc;

pub use fragments::Fragment;
use lvalues::Variable;
pub use multisets::generate_multiset_model;
use routines::Routine;
pub use temporal::{generate_symmetric_model, generate_temporal_model};
use types::Type;

/// The subset of the language that a generated model may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Profile {
    Full,
    /// Omits what Rumur leaves to the C compiler, such as the evaluation order of operands.
    Rumur,
    /// Adds fairness and `leadsto` to `Full`.
    Temporal,
}

/// The output of [`generate_model`].
#[derive(Clone, Debug)]
pub struct GeneratedModel {
    pub text: String,
    pub fragments: Vec<Fragment>,
}

/// Returns the model for `seed`; equal arguments give equal text.
pub fn generate_model(seed: u64, profile: Profile) -> GeneratedModel {
    let mut generator = Generator::new(seed, profile);
    let mut fragments = Fragment::ALL.to_vec();
    generator.random.shuffle(&mut fragments);
    fragments.truncate(generator.choose(&[0, 0, 1, 1, 1, 2]));

    let total_bits = generator.choose(&[0, 5, 10, 12, 13, 14, 15, 16, 17, 18]);
    let free_bits = f64::from(total_bits) - 3.5 * fragments.len() as f64;
    if total_bits == 0 && fragments.is_empty() {
        generator.add_minimal_component();
    } else {
        generator.declare_scalar_types();
        for &fragment in &fragments {
            generator.add_fragment(fragment);
        }
        generator.add_components(free_bits);
    }
    GeneratedModel {
        text: generator.render_model(),
        fragments,
    }
}

/// The text of a model, by section.
#[derive(Default)]
struct Sections {
    /// Constants and types, in dependency order.
    definitions: Vec<String>,
    variables: Vec<String>,
    routines: Vec<String>,
    /// Statements of the start state.
    initializers: Vec<String>,
    /// Ruleset parameters around the start state.
    start_parameters: Vec<String>,
    /// The body of a further start state; the initializers go after its `begin`.
    second_start_state: Option<String>,
    /// Rules and properties.
    rules: Vec<String>,
}

struct Generator {
    random: fastrand::Rng,
    profile: Profile,
    /// The probability that an operation omits its protection against a run-time failure.
    failure_rate: f64,
    /// Whether `assume` and `cover` statements and calls with side effects may occur.
    has_rare_statements: bool,
    allows_long_loop: bool,
    name_count: usize,
    sections: Sections,
    /// Small scalar types, which can index arrays and quantifiers.
    index_types: Vec<Rc<Type>>,
    /// Named integer constants and their values.
    constants: Vec<(String, i64)>,
    /// What the expression under construction may refer to.
    scope: Vec<Variable>,
    /// What it may call.
    routines: Vec<Rc<Routine>>,
    /// Local variable declarations of the body under construction.
    locals: Vec<String>,
    /// Whether the expression or body under construction must not write a global variable.
    is_pure: bool,
    /// Whether the function under construction can reach an `assume` statement.
    has_assumption: bool,
    /// The return type, while a function body is under construction.
    return_type: Option<Rc<Type>>,
}

impl Generator {
    fn new(seed: u64, profile: Profile) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut sections = Sections::default();
        if profile == Profile::Rumur {
            // Rumur computes in the narrowest C type that holds every declared range.
            sections
                .definitions
                .push(format!("type Wide: -{0} .. {0};", 1u64 << 61));
        }
        Self {
            failure_rate: if random.f64() < 0.2 { 0.06 } else { 0.0 },
            has_rare_statements: random.f64() < 0.35,
            allows_long_loop: random.f64() < 0.15,
            random,
            profile,
            name_count: 0,
            sections,
            index_types: Vec::new(),
            constants: Vec::new(),
            scope: Vec::new(),
            routines: Vec::new(),
            locals: Vec::new(),
            is_pure: false,
            has_assumption: false,
            return_type: None,
        }
    }

    fn draw_flag(&mut self, probability: f64) -> bool {
        self.random.f64() < probability
    }

    fn draw_failure(&mut self) -> bool {
        self.draw_flag(self.failure_rate)
    }

    fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.random.usize(..options.len())].clone()
    }

    fn create_name(&mut self, prefix: &str) -> String {
        self.name_count += 1;
        format!("{prefix}{}", self.name_count)
    }

    /// Returns `end`, or the closer that is specific to `keyword`.
    fn choose_closer(&mut self, keyword: &str) -> String {
        match self.random.u8(..8) {
            0 => format!("end{keyword}"),
            1 => "End".to_owned(),
            _ => "end".to_owned(),
        }
    }

    /// Runs `generate` with `variables` added to the scope.
    fn run_in_scope<T>(
        &mut self,
        variables: impl IntoIterator<Item = Variable>,
        generate: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer_length = self.scope.len();
        self.scope.extend(variables);
        let result = generate(self);
        self.scope.truncate(outer_length);
        result
    }

    fn render_model(mut self) -> String {
        let mut sections = std::mem::take(&mut self.sections);
        let start_state = format!(
            "startstate begin\n{}\nend;",
            sections.initializers.join("\n")
        );
        sections
            .rules
            .push(wrap_in_ruleset(&sections.start_parameters, start_state));
        if let Some(body) = &sections.second_start_state {
            let body = body.replacen(
                "begin",
                &format!("begin\n{}", sections.initializers.join("\n")),
                1,
            );
            let start_state = format!("startstate \"variant\"\n{body}end;");
            sections
                .rules
                .push(wrap_in_ruleset(&sections.start_parameters, start_state));
        }
        self.random.shuffle(&mut sections.variables);
        self.random.shuffle(&mut sections.rules);
        let parts = [
            sections.definitions,
            sections.variables,
            sections.routines,
            sections.rules,
        ];
        parts.concat().join("\n") + "\n"
    }
}

fn wrap_in_ruleset(parameters: &[String], body: String) -> String {
    if parameters.is_empty() {
        return body;
    }
    format!("ruleset {} do\n{body}\nend;", parameters.join("; "))
}
