//! Ends each step with the normalization of the multisets that it may write.

use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Base, Expr, Function, Interval, Location, Operator, Program};
use fleetcheck_model::{FailureId, Field};
use indexmap::IndexMap;

use super::Lowerer;
use super::constructors::compare_constant;
use super::failures::Cause;
use super::multisets::test_flag;
use crate::typed::{Entries, Span};

/// Up to this many multisets have a sort function each, whose accesses are inline. More share one per type,
/// which reaches its multiset through a reference and is several times slower.
const MAX_UNSHARED_SORTER_COUNT: usize = 256;

impl Lowerer<'_> {
    /// `program` is complete but for its failures.
    pub(super) fn append_normalizations(&mut self, program: &mut Program) {
        let multisets = self.model.list_state_multisets();
        if multisets.is_empty() {
            return;
        }
        let analysis = Analysis::new(program);
        let commands = program.start_states.iter().chain(&program.rules);
        let write_masks =
            Vec::from_iter(commands.map(|it| analysis.get_command_footprint(it).write_mask));
        let is_shared = multisets.len() > MAX_UNSHARED_SORTER_COUNT;
        // The functions to add, by the dimensions and, unless they are shared, the offset of the multiset.
        let mut sorters = IndexMap::new();
        let commands = program.start_states.iter_mut().chain(&mut program.rules);
        for (command, write_mask) in commands.zip(write_masks) {
            let is_written = |field: &Field| write_mask[field.word] & field.get_mask() != 0;
            let mut statements = vec![command.body.clone()];
            for &(offset, entries) in &multisets {
                let length = entries.count_scalars();
                if !program.layout.get_fields()[offset..][..length]
                    .iter()
                    .any(is_written)
                {
                    continue;
                }
                let span = Span {
                    line: command.instance.line,
                    ..Span::default()
                };
                let limit = self.intern_failure(Cause::CallLimit, span);
                let sorter = sorters.entry((entries, (!is_shared).then_some(offset)));
                let function = program.functions.len() + sorter.index();
                sorter.or_insert_with(|| {
                    let codes = (offset..offset + entries.length)
                        .map(|it| program.layout.get_domain(it).get_codes());
                    create_sorter(
                        entries,
                        (!is_shared).then_some(offset),
                        &Vec::from_iter(codes),
                        limit,
                    )
                });
                let address = Expr::address(Location::new(Base::State, offset), length, true);
                statements.push(Expr::call(
                    function,
                    Vec::from_iter(is_shared.then_some(address)),
                    Interval::from_value(0),
                    limit,
                ));
            }
            command.body = Expr::sequence(statements);
        }
        program.functions.extend(sorters.into_values());
    }
}

/// Returns an insertion sort of the multiset at `offset` in the state, or else at its parameter. It takes
/// linear time if few entries have changed. `codes` has the codes of each scalar of an entry.
fn create_sorter(
    entries: Entries,
    offset: Option<usize>,
    codes: &[Interval],
    limit: FailureId,
) -> Function {
    let (outer_label, inner_label, last) = (1, 2, entries.count as i64 - 1);
    let [end_local, position_local, temporary] = [1, 2, 3].map(|it| Location::new(Base::Local, it));
    let base = offset.map_or(Base::Reference(0), |_| Base::State);
    let locate_entry =
        |position| Location::new(base, offset.unwrap_or(0)).add_index(position, entries.length);
    let copy_entry = |target: &Location, source: &Location| {
        Expr::copy(target.clone(), source.clone(), entries.length)
    };
    let exit_if =
        |condition, label| Expr::branch(condition, Expr::exit(label, Expr::skip()), Expr::skip());
    let end = Expr::load(end_local.clone(), Interval::new(0, last));
    let mut insertion = Expr::skip();
    if last > 0 {
        let position = Expr::load(position_local.clone(), Interval::new(0, last));
        let positive = position.clone().check_range(Interval::new(1, last), limit);
        let [previous, current] =
            [-1, 0].map(|offset| locate_entry(positive.clone().add_constant(offset)));
        let swap = Expr::sequence([
            exit_if(compare_constant(Operator::Equal, &position, 0), inner_label),
            exit_if(test_order(&previous, &current, codes), inner_label),
            copy_entry(&temporary, &current),
            copy_entry(&current, &previous),
            copy_entry(&previous, &temporary),
            Expr::store(position_local.clone(), positive.add_constant(-1)),
        ]);
        insertion = Expr::sequence([
            Expr::store(position_local, end.clone()),
            Expr::block(inner_label, Expr::repeat(swap, limit)),
        ]);
    }
    // An alias may have written to an entry after its removal.
    let clear = Expr::undefine(locate_entry(end.clone()), entries.length);
    let iteration = Expr::sequence([
        Expr::branch(test_flag(locate_entry(end.clone())), insertion, clear),
        exit_if(compare_constant(Operator::Equal, &end, last), outer_label),
        Expr::store(end_local.clone(), end.add_constant(1)),
    ]);
    Function {
        parameter_count: offset.is_none().into(),
        body: Expr::sequence([
            Expr::store(end_local, Expr::constant(0)),
            Expr::block(outer_label, Expr::repeat(iteration, limit)),
        ]),
    }
}

/// Returns whether the entry `previous` may precede the occupied entry `current`.
fn test_order(previous: &Location, current: &Location, codes: &[Interval]) -> Expr {
    let label = 3;
    let tests = codes.iter().enumerate().skip(1).map(|(offset, &codes)| {
        let [left, right] =
            [previous, current].map(|it| Expr::load(it.clone().add_offset(offset), codes));
        let compare = |operator| Expr::binary(operator, left.clone(), right.clone());
        Expr::branch(
            compare(Operator::Equal),
            Expr::skip(),
            Expr::exit(label, compare(Operator::Less)),
        )
    });
    let is_ordered = Expr::block(label, Expr::sequence(tests.chain([Expr::boolean(true)])));
    Expr::all([test_flag(previous.clone()), is_ordered])
}
