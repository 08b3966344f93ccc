//! Generates random specifications, some of them with type errors and evaluation errors.

use itertools::Itertools;

use crate::productions::Type::{self, *};
use crate::productions::{
    PRELUDE, VARIABLES, Variable, list_failing_productions, list_productions,
};

pub struct Generator {
    pub random: fastrand::Rng,
    /// Lists further productions, which a third of the expressions use.
    pub list_extensions: fn(Type) -> &'static [&'static str],
    pub variables: Vec<Variable>,
    locals: Vec<(Type, String)>,
    local_count: usize,
    /// The percentage of expressions that have the wrong type or use a failing production.
    error_percentage: u8,
}

const TYPES: [Type; 10] = [
    Boolean, Integer, Process, Phase, Message, Optional, Processes, Messages, Queue, Votes,
];

fn parse_type(letter: char) -> Option<Type> {
    match letter {
        'G' => Some(Bag),
        'L' => Some(History),
        _ => Some(TYPES["BIPHMOTSQV".find(letter)?]),
    }
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self {
            random: fastrand::Rng::with_seed(seed),
            list_extensions: |_| &[],
            variables: VARIABLES.to_vec(),
            locals: Vec::new(),
            local_count: 0,
            error_percentage: get_error_percentage(seed),
        }
    }

    fn generate_expression(&mut self, kind: Type, depth: usize) -> String {
        let locals = self
            .locals
            .iter()
            .filter(|local| local.0 == kind)
            .collect_vec();
        if !locals.is_empty() && self.random.u8(..3) > 0 {
            return locals[self.random.usize(..locals.len())].1.clone();
        }
        let extensions = (self.list_extensions)(kind);
        if depth > 0 && !extensions.is_empty() && self.random.u8(..3) == 0 {
            let template = extensions[self.random.usize(..extensions.len())];
            return format!("({})", self.expand_template(template, depth - 1));
        }
        let productions = match self.random.u8(..100) < self.error_percentage {
            true if self.random.bool() => list_failing_productions(kind),
            true => list_productions(TYPES[self.random.usize(..TYPES.len())]),
            false => list_productions(kind),
        };
        let is_regular = productions == list_productions(kind);
        let index = if depth == 0 && is_regular {
            0
        } else {
            self.random.usize(..productions.len())
        };
        let text = self.expand_template(productions[index], depth.saturating_sub(1));
        if kind == Boolean || !is_regular {
            format!("({text})")
        } else {
            text
        }
    }

    /// A new local is in scope from the next `:`, `|->` or `IN` on. A bare `%` repeats its name.
    pub fn expand_template(&mut self, template: &str, depth: usize) -> String {
        let scope_length = self.locals.len();
        let (mut text, mut pending, mut name) = (String::new(), None, String::new());
        let mut characters = template.chars().peekable();
        while let Some(character) = characters.next() {
            match (character, characters.peek().copied().and_then(parse_type)) {
                ('$', Some(kind)) => text += &self.generate_expression(kind, depth),
                ('%', Some(kind)) => {
                    self.local_count += 1;
                    name = format!("local{}", self.local_count);
                    text += &name;
                    pending = Some((kind, name.clone()));
                }
                _ => {
                    match character {
                        '%' if !name.is_empty() => text += &name,
                        _ => text.push(character),
                    }
                    if [" :", "|->", " IN"]
                        .iter()
                        .any(|keyword| text.ends_with(keyword))
                    {
                        self.locals.extend(pending.take());
                    }
                    continue;
                }
            }
            characters.next();
        }
        self.locals.truncate(scope_length);
        text
    }

    /// Generates an action that assigns each of `variables` on every branch.
    pub fn generate_action(&mut self, variables: &[usize], depth: usize) -> String {
        let Some((&variable, others)) = variables.split_first() else {
            return "TRUE".to_owned();
        };
        match self.random.u8(..if depth == 0 { 1 } else { 7 }) {
            choice @ (1 | 2) => {
                let (kind, set) = if choice == 1 {
                    (Process, Processes)
                } else {
                    (Message, Messages)
                };
                let set = self.generate_expression(set, 1);
                self.local_count += 1;
                let name = format!("local{}", self.local_count);
                self.locals.push((kind, name.clone()));
                let body = self.generate_action(variables, depth - 1);
                self.locals.pop();
                format!("(\\E {name} \\in {set} : {body})")
            }
            3 => format!(
                "({} /\\ {})",
                self.generate_expression(Boolean, 2),
                self.generate_action(variables, depth - 1)
            ),
            choice @ (4 | 5) => {
                let [left, right] = [(); 2].map(|()| self.generate_action(&[variable], depth - 1));
                let first = match choice {
                    4 => format!("{left} \\/ {right}"),
                    _ => format!(
                        "IF {} THEN {left} ELSE {right}",
                        self.generate_expression(Boolean, 2)
                    ),
                };
                format!(
                    "(({first}) /\\ {})",
                    self.generate_action(others, depth - 1)
                )
            }
            _ => {
                let (name, _, assignments) = self.variables[variable];
                let template = assignments[self.random.usize(..assignments.len())]
                    .replace('?', &format!("{name}'"));
                format!(
                    "(({}) /\\ {})",
                    self.expand_template(&template, 2),
                    self.generate_action(others, depth)
                )
            }
        }
    }
}

pub fn get_error_percentage(seed: u64) -> u8 {
    [0, 3, 10, 25, 0][seed as usize % 5]
}

pub fn format_init() -> String {
    let mut conjuncts = (VARIABLES.iter()).map(|(name, value, _)| format!("{name} {value}"));
    format!("Init == {}\n", conjuncts.join(" /\\ "))
}

/// Returns the action that keeps all variables except `written`.
pub fn format_unchanged(written: &[usize]) -> String {
    let unchanged = (0..VARIABLES.len()).filter(|variable| !written.contains(variable));
    let names = unchanged.map(|variable| VARIABLES[variable].0).join(", ");
    format!("UNCHANGED <<{names}>>")
}

/// Returns a module named `Random`, and its configuration. It also defines the action `Fair`.
pub fn generate_specification(seed: u64) -> (String, String) {
    let mut generator = Generator::new(seed);
    let mut module = PRELUDE.to_owned() + &format_init();
    let mut active = (0..VARIABLES.len()).collect_vec();
    generator.random.shuffle(&mut active);
    active.truncate(generator.random.usize(3..=VARIABLES.len()));
    for index in 0..5 {
        generator.random.shuffle(&mut active);
        let written = &active[..generator.random.usize(1..=3)];
        let unchanged = format_unchanged(written);
        module += &format!(
            "Action{index} == {} /\\ {unchanged}\n",
            generator.generate_action(written, 3)
        );
    }
    module += "Next == Action0 \\/ Action1 \\/ Action2 \\/ Action3 \\/ Action4\n";
    for (name, template) in [
        // The loader evaluates an invariant without a variable, and refuses it if that fails.
        ("Invariant", "$B \\/ $B \\/ $B \\/ (FALSE /\\ flag)"),
        ("Conjunction", "$B /\\ \\A %M \\in messages : $B"),
        ("Constraint", "$B \\/ $B \\/ count < 3"),
        (
            "ActionConstraint",
            "$B \\/ count' >= count \\/ (Cardinality(messages))' > $I",
        ),
        (
            "Step",
            "[][$B \\/ messages \\subseteq messages' \\/ Action0]_<<count, record.members>>",
        ),
        (
            "Spec",
            "Init /\\ [][Next]_vars /\\ WF_vars(Action0) /\\ SF_<<messages, votes>>(Action1)",
        ),
        ("Live", "[]<>$B"),
        (
            "View",
            "<<flag, owner, <<phases, messages>>, record.members, Len(queue), DOMAIN votes>>",
        ),
    ] {
        module += &format!("{name} == {}\n", generator.expand_template(template, 3));
    }
    let mut config = "CONSTANTS Process = {p1, p2, p3} Nil = Nil Typed = T_1\nSPECIFICATION Spec\nINVARIANTS Invariant Conjunction\n".to_owned();
    for option in [
        "CONSTRAINT Constraint",
        "ACTION_CONSTRAINT ActionConstraint",
        "PROPERTY Step",
        "SYMMETRY Symmetry",
        "PROPERTY Live",
        "VIEW View",
    ] {
        if generator.random.u8(..4) == 0 {
            config += &format!("{option}\n");
        }
    }
    (module + "====\n", config)
}
