//! Small models in which fairness decides the verdict far more often than in the general ones.

use itertools::Itertools;

/// Returns a model whose processes update a few shared and local variables, with `leadsto`
/// properties. Some rules consume a budget, and so lie on no cycle.
pub fn generate_temporal_model(seed: u64) -> String {
    let mut random = fastrand::Rng::with_seed(seed);
    let process_count = random.u8(2..4);
    let process = match random.bool() {
        true => format!("scalarset({process_count})"),
        false => format!("0 .. {}", process_count - 1),
    };
    let fairness: &[&str] = match random.u8(..4) {
        0 => &["", "fair"],
        1 => &["fair", "strong fair"],
        2 => &["strong fair"],
        _ => &["", "fair", "strong fair", "strong fair"],
    };
    let mut text = format!(
        "type Process: {process}; Value: 0 .. 2;
var x, y, z: Value; budget: 0 .. 2; phase: array [Process] of Value;
ruleset first: 0 .. {} do
startstate begin x := first; y := 0; z := 0; budget := 2; clear phase; end;
end;\n",
        random.u8(..4) / 3
    );
    for index in 0..random.usize(4..10) {
        let variables = draw_variables(&mut random);
        let mut conjuncts =
            Vec::from_iter((0..random.usize(..3)).map(|_| draw_atom(&mut random, variables)));
        let mut statements = Vec::from_iter(
            (0..random.usize(1..3)).map(|_| draw_assignment(&mut random, variables)),
        );
        match random.u8(..10) {
            0 => statements.push("if budget > 0 then budget := budget - 1; end;".to_owned()),
            1 | 2 => {
                conjuncts.push("budget > 0".to_owned());
                statements.push("budget := budget - 1;".to_owned());
            }
            _ => conjuncts.push("true".to_owned()),
        }
        conjuncts.extend(conjuncts.is_empty().then(|| "true".to_owned()));
        let (fairness, guard) = (
            fairness[random.usize(..fairness.len())],
            conjuncts.join(" & "),
        );
        let rule = format!(
            "{fairness} rule \"R{index}\" {guard} ==> begin {} end;",
            statements.join(" ")
        );
        text += &wrap_item(variables, &rule);
    }
    for index in 0..random.usize(1..3) {
        let variables = draw_variables(&mut random);
        let premise = draw_atom(&mut random, variables);
        let goal = (0..random.usize(1..4))
            .map(|_| draw_atom(&mut random, variables))
            .join(" | ");
        text += &wrap_item(
            variables,
            &format!("liveness \"L{index}\" {premise} leadsto {goal};"),
        );
        if random.u8(..8) == 0 {
            text += &wrap_item(variables, &format!("liveness \"P{index}\" {goal};"));
        }
    }
    text
}

/// Returns such a model with interchangeable processes that pass a token, without which some of their rules are disabled.
/// Most of its properties quantify over the processes, and so are symmetric.
pub fn generate_symmetric_model(seed: u64) -> String {
    let mut random = fastrand::Rng::with_seed(!seed);
    let rewrite_line = |line: &str| {
        let item =
            (line.strip_prefix("ruleset p: Process do ")).and_then(|it| it.strip_suffix(" end;"));
        let property = item.and_then(|it| {
            it.strip_prefix("liveness ")?
                .strip_suffix(';')?
                .split_once(' ')
        });
        match property {
            Some((name, formula)) if random.u8(..4) > 0 => {
                let quantify = |condition| {
                    let quantifier = ["exists", "forall"][random.usize(..2)];
                    format!("{quantifier} p: Process do {condition} end")
                };
                format!(
                    "liveness {name} {};",
                    formula.split(" leadsto ").map(quantify).join(" leadsto ")
                )
            }
            None if item.is_some() && random.u8(..4) > 0 => {
                line.replace(" ==> ", " & holder = p ==> ")
            }
            _ => line.to_owned(),
        }
    };
    let text = generate_temporal_model(seed)
        .lines()
        .map(rewrite_line)
        .join("\n");
    let replacements = [
        ("Process: 0 .. 1;", "Process: scalarset(2);"),
        ("Process: 0 .. 2;", "Process: scalarset(3);"),
        ("var x,", "var holder: Process; x,"),
        ("ruleset first:", "ruleset first_holder: Process; first:"),
        (
            "startstate begin",
            "startstate begin holder := first_holder;",
        ),
    ];
    let text = (replacements.iter()).fold(text, |text, (old, new)| text.replace(old, new));
    let guard = draw_atom(&mut random, &VARIABLES);
    format!(
        "{text}\nruleset p: Process; q: Process do rule holder = p & ({guard} | x != 1) ==> holder := q; end; end;\n"
    )
}

/// The last variable exists only in a ruleset over the processes.
const VARIABLES: [&str; 4] = ["x", "y", "z", "phase[p]"];

fn draw_variables(random: &mut fastrand::Rng) -> &'static [&'static str] {
    &VARIABLES[..random.usize(3..5)]
}

fn wrap_item(variables: &[&str], item: &str) -> String {
    match variables.len() == VARIABLES.len() {
        true => format!("ruleset p: Process do {item} end;\n"),
        false => format!("{item}\n"),
    }
}

/// The last of `variables` is the most likely.
fn draw_variable<'a>(random: &mut fastrand::Rng, variables: &[&'a str]) -> &'a str {
    variables[random.usize(..=variables.len()).min(variables.len() - 1)]
}

fn draw_atom(random: &mut fastrand::Rng, variables: &[&str]) -> String {
    let operator = ["=", "=", "!=", "<="][random.usize(..4)];
    format!(
        "{} {operator} {}",
        draw_variable(random, variables),
        random.u8(..3)
    )
}

fn draw_assignment(random: &mut fastrand::Rng, variables: &[&str]) -> String {
    let target = draw_variable(random, variables);
    match random.u8(..4) {
        0 => format!("{target} := {};", draw_variable(random, variables)),
        1 => format!("{target} := ({target} + 1) % 3;"),
        _ => format!("{target} := {};", random.u8(..3)),
    }
}
