//! Lowers a specification with a closed layout to IR, by completing its decision trees.

mod explorer;
mod tree;

use fleetcheck_model::ir::{Base, Command, Condition, Domain, Expr, Location, Program};
use fleetcheck_model::{Description, FailureId, Instance};

use crate::fault::Fault;
use crate::system::System;
use crate::tasks::TaskRunner;
use explorer::Explorer;

/// Larger programs take longer to compile than most searches.
const MAX_PROGRAM_SIZE: usize = 1 << 16;
/// Bound on the number of start states times the number of fields.
const MAX_START_STORE_COUNT: usize = 1 << 14;

/// Whether the IR has every feature that `system` uses.
pub fn has_ir_form(system: &System) -> bool {
    system.group.is_trivial()
        && system.view.is_none()
        && system.action_constraints.is_empty()
        && system.temporal.queries.is_empty()
}

/// The layout must be closed. Returns `None` if the program would be too large.
pub fn create_program(
    runner: &TaskRunner,
    description: &Description,
    start_states: &[u64],
) -> Option<Program> {
    let layout = runner.evaluator.reader.inputs.codec.layout.clone();
    if description.start_states.len() * layout.count_slots() > MAX_START_STORE_COUNT {
        return None;
    }
    let mut program = Program {
        failures: description.failures.clone(),
        ..Program::default()
    };
    let dictionaries = &runner.evaluator.reader.inputs.codec.dictionaries;
    let mut field_slots = Vec::new();
    for (index, (slot, name)) in layout.slots.iter().zip(&layout.slot_names).enumerate() {
        // The code 0, which the IR calls undefined, is an ordinary value here.
        if let Some(domain) = Domain::new(1, i64::from(dictionaries[slot.dictionary].size) - 1) {
            program.layout.add_field(name.clone(), domain);
            field_slots.push(index);
        }
    }
    for state in start_states.chunks(layout.word_count) {
        let stores = field_slots
            .iter()
            .enumerate()
            .map(|(field, &slot)| create_store(field, layout.slots[slot].bits.read_code(state)));
        program.start_states.push(Command {
            instance: Instance::default(),
            guard: Expr::boolean(true),
            body: Expr::sequence(stores),
        });
    }
    let tasks = runner.tasks.clone();
    let mut explorer = Explorer::new(runner.clone(), &field_slots);
    for (task, property) in tasks.invariants.clone().zip(&description.invariants) {
        program.invariants.push(Condition {
            instance: property.instance.clone(),
            value: explorer.lower_predicate(task)?,
        });
    }
    if !tasks.constraints.is_empty() {
        let constraints = tasks
            .constraints
            .clone()
            .map(|task| explorer.lower_predicate(task));
        let is_kept = Expr::all(constraints.collect::<Option<Vec<_>>>()?);
        let is_safe = Expr::all(
            program
                .invariants
                .iter()
                .map(|invariant| invariant.value.clone()),
        );
        let excluded = Expr::branch(
            is_safe,
            Expr::boolean(false),
            Expr::fail(Fault::Refuted as FailureId),
        );
        program.assumptions.push(Condition {
            instance: Instance::default(),
            value: Expr::any([is_kept, excluded]),
        });
    }
    for (task, rule) in tasks.rules.clone().zip(&description.rules) {
        let mut alternatives = explorer.lower_rule(task)?;
        if alternatives.is_empty() {
            alternatives.push((Expr::boolean(false), Expr::skip()));
        }
        program
            .rules
            .extend(alternatives.into_iter().map(|(guard, body)| Command {
                instance: rule.instance.clone(),
                guard,
                body,
            }));
    }
    let rules = program
        .rules
        .iter()
        .flat_map(|rule| [&rule.guard, &rule.body]);
    let conditions = program
        .invariants
        .iter()
        .chain(&program.assumptions)
        .map(|condition| &condition.value);
    let size: usize = rules.chain(conditions).map(Expr::get_size).sum();
    (size <= MAX_PROGRAM_SIZE && !field_slots.is_empty()).then_some(program)
}

fn create_store(field: usize, code: u32) -> Expr {
    Expr::store(
        Location::new(Base::State, field),
        Expr::constant(code.into()),
    )
}
