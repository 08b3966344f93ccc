//! Precomputes the conjuncts that read only a few adjacent bits of the state.

use std::collections::BTreeMap;
use std::ops::Range;

use fleetcheck_model::Field;
use fleetcheck_model::ir::{Base, Expr, Kind};

use super::conjunct::{Column, Test};

/// A table is indexed by at most this many bits.
const MAX_TABLE_WIDTH: u32 = 8;

/// Maps a run of state bits to the bits that its tests add to the columns.
pub struct Table {
    pub word: usize,
    pub shift: u32,
    pub width: u32,
    /// The rule set word and the column of each cell in a row.
    pub columns: Vec<(usize, Column)>,
    /// One row per value of the bits.
    pub cells: Vec<u64>,
}

/// A test together with the bits that it reads.
struct NarrowTest {
    word: usize,
    bits: Range<u32>,
    test: Test,
}

/// Returns the tables, and the tests that fit none.
pub fn build_tables(fields: &[Field], tests: Vec<Test>) -> (Vec<Table>, Vec<Test>) {
    let mut narrow_tests = Vec::new();
    let mut other_tests = Vec::new();
    for test in tests {
        match find_input_bits(fields, &test.conjunct) {
            Some((word, bits)) => narrow_tests.push(NarrowTest { word, bits, test }),
            None => other_tests.push(test),
        }
    }
    narrow_tests.sort_by_key(|test| (test.word, test.bits.start));
    let mut tables = Vec::new();
    while let Some(first) = narrow_tests.first() {
        let (word, end) = (first.word, first.bits.start + MAX_TABLE_WIDTH);
        let group: Vec<_> = narrow_tests
            .extract_if(.., |test| test.word == word && test.bits.end <= end)
            .collect();
        tables.push(build_table(fields, &group));
    }
    (tables, other_tests)
}

/// Returns the word and the bits that `conjunct` reads, if they fit a table and
/// [`evaluate_expr`] supports it.
pub fn find_input_bits(fields: &[Field], conjunct: &Expr) -> Option<(usize, Range<u32>)> {
    let mut inputs = Vec::new();
    let mut is_supported = true;
    conjunct.visit_nodes(&mut |node| match node.get_kind() {
        Kind::Load(location) if location.base == Base::State && location.is_static() => {
            inputs.push(location.offset)
        }
        Kind::Constant(_)
        | Kind::Binary(..)
        | Kind::Check(..)
        | Kind::Not(_)
        | Kind::All(_)
        | Kind::Any(_) => {}
        _ => is_supported = false,
    });
    let (first, last) = (
        &fields[*inputs.iter().min()?],
        &fields[*inputs.iter().max()?],
    );
    let bits = first.shift..last.shift + last.width;
    (is_supported && first.word == last.word && bits.len() <= MAX_TABLE_WIDTH as usize)
        .then_some((first.word, bits))
}

/// `tests` is not empty, and is sorted by first bit.
fn build_table(fields: &[Field], tests: &[NarrowTest]) -> Table {
    let (word, shift) = (tests[0].word, tests[0].bits.start);
    let width = tests
        .iter()
        .fold(0, |width, test| width.max(test.bits.end - shift));
    let row_count = 1usize << width;
    let mut columns: BTreeMap<_, Vec<u64>> = BTreeMap::new();
    for NarrowTest { bits, test, .. } in tests {
        let evaluate = |input: u64| evaluate_expr(fields, &test.conjunct, input << bits.start);
        let results: Vec<_> = (0..1 << bits.len()).map(evaluate).collect();
        for rules in &test.rules {
            for column in [Column::NotTrue, Column::Failed, Column::Disabled] {
                if rules.get_mask(column) == 0 {
                    continue;
                }
                let cells = columns
                    .entry((rules.word, column))
                    .or_insert_with(|| vec![0; row_count]);
                for (row, cell) in cells.iter_mut().enumerate() {
                    let result = results[(row >> (bits.start - shift)) & (results.len() - 1)];
                    if is_in_column(result, column) {
                        *cell |= rules.get_mask(column);
                    }
                }
            }
        }
    }
    let cells = (0..row_count)
        .flat_map(|row| columns.values().map(move |cells| cells[row]))
        .collect();
    Table {
        word,
        shift,
        width,
        columns: columns.into_keys().collect(),
        cells,
    }
}

fn is_in_column(result: Option<i64>, column: Column) -> bool {
    match column {
        Column::NotTrue => matches!(result, None | Some(0)),
        Column::Failed => result.is_none(),
        Column::Disabled => result == Some(0),
    }
}

/// Evaluates an expression whose fields all lie in `word`. Returns `None` if it fails.
pub fn evaluate_expr(fields: &[Field], expr: &Expr, word: u64) -> Option<i64> {
    let evaluate = |operand| evaluate_expr(fields, operand, word);
    Some(match expr.get_kind() {
        Kind::Constant(value) => *value,
        Kind::Load(location) => {
            let field = &fields[location.offset];
            ((word & field.get_mask()) >> field.shift) as i64
        }
        Kind::Binary(operator, left, right, _) => {
            operator.evaluate(evaluate(left)?, evaluate(right)?)?
        }
        Kind::Check(value, allowed, _) => {
            evaluate(value).filter(|value| allowed.contains(*value))?
        }
        Kind::Not(operand) => (evaluate(operand)? == 0).into(),
        Kind::All(items) => items
            .iter()
            .map(evaluate)
            .find(|result| matches!(result, None | Some(0)))
            .unwrap_or(Some(1))?,
        Kind::Any(items) => items
            .iter()
            .map(evaluate)
            .find(|result| *result != Some(0))
            .unwrap_or(Some(0))?,
        kind => unreachable!("{kind:?} is never put in a table"),
    })
}
