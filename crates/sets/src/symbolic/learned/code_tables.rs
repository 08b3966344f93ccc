//! Terms that look up a code in a table.

use fleetcheck_model::ir::Operator;

use crate::term::{TermId, Terms};

/// Lists the first code and the term of each run of codes with one term. `entries` ascend. The
/// codes without an entry have the term `default`, or any term without one.
pub fn list_runs(
    entries: impl Iterator<Item = (u32, TermId)>,
    default: Option<TermId>,
    max_code: u32,
) -> Vec<(u32, TermId)> {
    let (mut runs, mut next_code) = (Vec::new(), 0);
    for (code, term) in entries {
        runs.extend(
            default
                .filter(|_| code > next_code)
                .map(|default| (next_code, default)),
        );
        runs.push((code, term));
        next_code = code + 1;
    }
    runs.extend(
        default
            .filter(|_| next_code <= max_code)
            .map(|default| (next_code, default)),
    );
    runs.dedup_by_key(|run| run.1);
    runs
}

/// Returns a binary search for `value` among `runs`, or any term without one. It splits at the code with the most trailing
/// zeros, so that a new run changes only the terms on its own path.
pub fn create_table(terms: &Terms, value: TermId, runs: &[(u32, TermId)]) -> TermId {
    let Some(split) = (1..runs.len()).max_by_key(|&index| runs[index].0.trailing_zeros()) else {
        return runs.first().map_or(TermId::FALSE, |run| run.1);
    };
    terms.create_select(
        terms.create_binary(Operator::Less, value, TermId::from_code(runs[split].0)),
        create_table(terms, value, &runs[..split]),
        create_table(terms, value, &runs[split..]),
    )
}
