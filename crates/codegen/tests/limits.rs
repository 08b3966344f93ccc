//! Endless loops, endless recursion and corrupt states never crash the process.

use fleetcheck_codegen::{CompiledModel, compile_program};
use fleetcheck_model::ir::{
    Base, Command, Domain, EVALUATION_STACK_BYTES, Expr, Function, Interval, Location,
    MAX_CALL_DEPTH, Operator, Program,
};
use fleetcheck_model::{FailureId, Instance, Model, Outcome};

const LIMIT: FailureId = 0;
const ERROR: FailureId = 1;

fn create_command(body: Expr) -> Command {
    Command {
        instance: Instance::default(),
        guard: Expr::boolean(true),
        body,
    }
}

/// Returns a program with one rule, and `field_count` fields that all start as 0.
fn create_program(field_count: usize, domain: Domain, body: Expr) -> Program {
    let mut program = Program {
        rules: vec![create_command(body)],
        ..Program::default()
    };
    for field in 0..field_count {
        program.layout.add_field(format!("x[{field}]"), domain);
    }
    let initialize = |field| Expr::store(Location::new(Base::State, field), Expr::constant(1));
    program.start_states.push(create_command(Expr::sequence(
        (0..field_count).map(initialize),
    )));
    program
}

/// Fires the rule in the state whose words are all `word`, on a stack of the documented size.
fn fire_rule(model: &CompiledModel, word: u64) -> Outcome {
    let state = vec![word; model.get_description().word_count];
    let fire = || model.fire_rule(0, &state, &mut state.clone(), &mut []);
    std::thread::scope(|scope| {
        std::thread::Builder::new()
            .stack_size(EVALUATION_STACK_BYTES)
            .spawn_scoped(scope, fire)
            .unwrap()
            .join()
            .unwrap()
    })
}

/// Runs a function that calls itself `call_count` times in a row, until `depth` calls are active.
fn run_recursion(depth: u64, call_count: usize, frame_length: usize) -> Outcome {
    let remaining = Expr::load(Location::new(Base::Local, 0), Interval::new(1, i64::MAX));
    let call = |argument| Expr::call(0, vec![argument], Interval::from_value(0), LIMIT);
    let recurse = Expr::sequence(vec![call(remaining.clone().add_constant(-1)); call_count]);
    let is_deeper = Expr::binary(Operator::Greater, remaining, Expr::constant(1));
    let use_frame = Expr::undefine(Location::new(Base::Local, 1), frame_length);
    let body = Expr::sequence([use_frame, Expr::branch(is_deeper, recurse, Expr::skip())]);
    let mut program = create_program(1, Domain::BOOLEAN, call(Expr::constant(depth as i64)));
    program.functions.push(Function {
        parameter_count: 1,
        body,
    });
    fire_rule(&compile_program(program, 1).unwrap(), 1)
}

#[test]
fn endless_loop_reaches_step_limit() {
    let program = create_program(1, Domain::BOOLEAN, Expr::repeat(Expr::skip(), LIMIT));
    assert_eq!(
        fire_rule(&compile_program(program, 1).unwrap(), 1),
        Outcome::Failed(LIMIT)
    );
}

#[test]
fn call_depth_limit_is_exact() {
    assert_eq!(run_recursion(MAX_CALL_DEPTH, 1, 1), Outcome::Fired);
    assert_eq!(
        run_recursion(MAX_CALL_DEPTH + 1, 1, 1),
        Outcome::Failed(LIMIT)
    );
}

#[test]
fn exponential_recursion_reaches_step_limit() {
    assert_eq!(run_recursion(100, 2, 1), Outcome::Failed(LIMIT));
}

#[test]
fn recursion_with_large_frames_reaches_stack_limit() {
    assert_eq!(run_recursion(5, 1, 65_536), Outcome::Fired);
    assert_eq!(run_recursion(500, 1, 65_536), Outcome::Failed(LIMIT));
}

#[test]
fn the_deepest_recursion_has_room_for_4000_locals_per_call() {
    assert_eq!(run_recursion(MAX_CALL_DEPTH, 1, 4000), Outcome::Fired);
}

#[test]
#[should_panic(expected = "Failed")]
fn known_issue_the_deepest_recursion_has_room_for_larger_frames() {
    assert_eq!(run_recursion(MAX_CALL_DEPTH, 1, 8000), Outcome::Fired);
}

#[test]
fn oversized_frame_is_refused() {
    let program = create_program(
        1,
        Domain::BOOLEAN,
        Expr::undefine(Location::new(Base::Local, 0), 500_000),
    );
    let error = compile_program(program, 1).err().unwrap();
    assert!(error.0.contains("local variables"), "{error}");
}

#[test]
fn invalid_codes_cause_no_trap_and_no_out_of_bounds_access() {
    let domain = Domain::new(0, 199).unwrap();
    let value = domain.decode_value(
        Expr::load(Location::new(Base::State, 0), domain.get_codes()),
        ERROR,
    );
    let quotient = Expr::arithmetic(
        Operator::Divide,
        Expr::constant(1),
        value.clone().add_constant(1),
        ERROR,
    );
    let target = Location::new(Base::State, 0).add_index(domain.compute_offset(value, ERROR), 1);
    let program = create_program(
        200,
        domain,
        Expr::store(target, domain.encode_value(quotient, ERROR)),
    );
    let model = compile_program(program, 1).unwrap();
    assert_eq!(fire_rule(&model, 0), Outcome::Fired);
    assert_eq!(fire_rule(&model, u64::MAX), Outcome::Fired);
}
