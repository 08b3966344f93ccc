//! Optimizes a program under the invariant that most fields are never undefined.
//!
//! A field is always defined if it is defined in every start state and no rule leaves it
//! undefined. Reads of such a field need no check, so most guard conjuncts cannot fail.

use fleetcheck_model::ir::{Condition, Interval, Program};
use fleetcheck_model::optimizer::Optimizer;

use rayon::prelude::*;

/// Each pass follows undefined values through one more copy. After this many, every field is
/// taken to be possibly undefined.
const MAX_PASS_COUNT: usize = 8;

/// Optimizes the parts of `program` that do not depend on the reachable states.
pub fn optimize_start_states(program: &mut Program) {
    let optimizer = Optimizer::new(program);
    let entry_codes = vec![Interval::from_value(0); program.layout.get_fields().len()];
    let functions = program
        .functions
        .par_iter()
        .map(|function| optimizer.optimize_function(function))
        .collect::<Vec<_>>();
    let start_states = program
        .start_states
        .par_iter()
        .map(|command| optimizer.optimize_command(command, &entry_codes).0)
        .collect::<Vec<_>>();
    (program.functions, program.start_states) = (functions, start_states);
}

/// Optimizes the rules and conditions. `may_be_undefined` tells for each field whether a start
/// state leaves it undefined.
pub fn optimize_rules(program: &mut Program, may_be_undefined: &[bool]) {
    let source = program.clone();
    let optimizer = Optimizer::new(&source);
    let get_codes = |(field, may_be_undefined): (usize, &bool)| {
        Interval::new(
            (!may_be_undefined).into(),
            source.layout.get_domain(field).get_codes().high,
        )
    };
    let mut entry_codes: Vec<_> = may_be_undefined.iter().enumerate().map(get_codes).collect();
    for pass in 1.. {
        let results = source
            .rules
            .par_iter()
            .map(|rule| optimizer.optimize_command(rule, &entry_codes))
            .collect::<Vec<_>>();
        let mut has_changed = false;
        for field in results
            .iter()
            .flat_map(|(_, undefined_fields)| undefined_fields)
        {
            has_changed |= std::mem::replace(&mut entry_codes[*field].low, 0) != 0;
        }
        if !has_changed {
            program.rules = results.into_iter().map(|(rule, _)| rule).collect();
            break;
        }
        if pass == MAX_PASS_COUNT {
            entry_codes.iter_mut().for_each(|codes| codes.low = 0);
        }
    }
    let optimize = |condition: &Condition| optimizer.optimize_condition(condition, &entry_codes);
    program.invariants = source.invariants.par_iter().map(optimize).collect();
    program.liveness = source.liveness.par_iter().map(optimize).collect();
    program.terminals = source.terminals.par_iter().map(optimize).collect();
    program.predicates = source.predicates.par_iter().map(optimize).collect();
    program.assumptions = source.assumptions.par_iter().map(optimize).collect();
    program.cover_conditions = source
        .cover_conditions
        .par_iter()
        .map(|(index, cover)| (*index, optimize(cover)))
        .collect();
}
