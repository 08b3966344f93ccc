//! What the optimizer learns from running the start states.

use fleetcheck_model::Outcome;
use fleetcheck_model::ir::Program;

use crate::action::convert_status;
use crate::native::NativeCommand;

/// What the start states have in common.
pub struct StartStates {
    pub first_state: Vec<u64>,
    /// The bits in which two of them differ.
    pub varying_bits: Vec<u64>,
}

/// Runs the start states. Tells for each field whether one of them leaves it undefined, and returns
/// what they have in common, unless one fails or none fires.
pub fn examine_start_states(
    program: &Program,
    start_states: &[NativeCommand],
) -> (Vec<bool>, Option<StartStates>) {
    let mut start = None;
    let fields = program.layout.get_fields();
    let empty_state = vec![0; program.layout.get_word_count()];
    let (mut state, mut covers) = (empty_state.clone(), vec![0; program.covers.len()]);
    let mut may_be_undefined = vec![false; fields.len()];
    for start_state in start_states {
        match convert_status(start_state.run_command(&empty_state, &mut state, &mut covers)) {
            // The others may each run into the step limit too, and the search ends anyway.
            Outcome::Failed(_) => return (vec![true; fields.len()], None),
            Outcome::Disabled => continue,
            Outcome::Fired | Outcome::Pruned => {}
        }
        for (field, may_be_undefined) in fields.iter().zip(&mut may_be_undefined) {
            *may_be_undefined |= field.get_code(&state) == 0;
        }
        let StartStates {
            first_state,
            varying_bits,
        } = start.get_or_insert_with(|| StartStates {
            first_state: state.clone(),
            varying_bits: empty_state.clone(),
        });
        for ((bits, first), word) in varying_bits.iter_mut().zip(first_state).zip(&state) {
            *bits |= *first ^ word;
        }
    }
    (may_be_undefined, start)
}
