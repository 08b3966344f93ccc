//! Emits the routine that carries out a filter [`Plan`].

use cranelift_codegen::ir::types::{I8, I64};
use cranelift_codegen::ir::{InstBuilder, MemFlagsData, Value};
use cranelift_frontend::{FuncInstBuilder, Variable};
use fleetcheck_model::ir::Expr;

use super::speculation::can_speculate;
use super::state::Position;
use super::{Emitter, Status};
use crate::filter_plan::{Column, Plan, RuleWord, Table, Test, get_word_mask};

/// A test with more nodes than this is skipped when it cannot change the result.
const MAX_UNCONDITIONAL_SIZE: usize = 32;

/// The routine takes the state and the two rule sets.
pub fn emit_filter(emitter: &mut Emitter, plan: &Plan) {
    let [state, possible, failing] = emitter.begin_entry();
    emitter.state.pointer = Some(state);
    let sets = PlanEmitter::new(emitter, plan).emit_plan();
    for (word, (enabled, failed)) in plan.words.clone().zip(sets) {
        for (set, bits) in [(possible, enabled), (failing, failed)] {
            emitter
                .ins()
                .store(MemFlagsData::trusted(), bits, set, 8 * word as i32);
        }
    }
    emitter.emit_return(Status::True);
}

/// Returns a non-zero value if some guard of `plan` holds or fails.
pub(super) fn emit_any_candidate(emitter: &mut Emitter, plan: &Plan) -> Value {
    let sets = PlanEmitter::new(emitter, plan)
        .emit_plan()
        .into_iter()
        .flat_map(<[_; 2]>::from);
    sets.reduce(|left, right| emitter.ins().bor(left, right))
        .expect("a plan has a word")
}

/// Emits the table lookups and the tests of one plan.
struct PlanEmitter<'e, 'a> {
    emitter: &'e mut Emitter<'a>,
    plan: &'e Plan,
    /// Per word of the plan, one variable per column. Each starts as 0.
    accumulators: Vec<[Variable; 3]>,
}

impl<'e, 'a> PlanEmitter<'e, 'a> {
    fn new(emitter: &'e mut Emitter<'a>, plan: &'e Plan) -> Self {
        let variables = plan
            .words
            .clone()
            .map(|_| [(); 3].map(|()| emitter.builder.declare_var(I64)));
        let accumulators: Vec<_> = variables.collect();
        let zero = emitter.emit_constant(0);
        for variable in accumulators.iter().flatten() {
            emitter.builder.def_var(*variable, zero);
        }
        Self {
            emitter,
            plan,
            accumulators,
        }
    }

    fn ins(&mut self) -> FuncInstBuilder<'_, 'a> {
        self.emitter.ins()
    }

    fn get_accumulator(&self, word: usize, column: Column) -> Variable {
        self.accumulators[word][column as usize]
    }

    /// Returns, per word of `plan`, the guards that hold and a superset of those that fail.
    fn emit_plan(mut self) -> Vec<(Value, Value)> {
        let plan = self.plan;
        for table in &plan.tables {
            self.emit_table_lookup(table);
        }
        for test in &plan.tests {
            self.emit_test(test);
        }
        let accumulators = std::mem::take(&mut self.accumulators);
        let finish_word = |(word, variables): (usize, [Variable; 3])| {
            let [not_true, failed, disabled] =
                variables.map(|variable| self.emitter.builder.use_var(variable));
            let all_rules = self
                .emitter
                .emit_constant(get_word_mask(plan.rule_count, word) as i64);
            (
                self.ins().band_not(all_rules, not_true),
                self.ins().band_not(failed, disabled),
            )
        };
        plan.words
            .clone()
            .zip(accumulators)
            .map(finish_word)
            .collect()
    }

    fn emit_table_lookup(&mut self, table: &Table) {
        let row = self.emitter.access_state().load_bits(
            &Position::Static {
                word: table.word,
                shift: table.shift,
            },
            table.width,
        );
        let offset = self.ins().imul_imm_u(row, 8 * table.columns.len() as i64);
        let address = self.ins().iadd_imm_s(offset, table.cells.as_ptr() as i64);
        for (index, &(word, column)) in table.columns.iter().enumerate() {
            let bits = self.ins().load(
                I64,
                MemFlagsData::trusted().with_readonly().with_can_move(),
                address,
                8 * index as i32,
            );
            self.accumulate_bits(self.get_accumulator(word, column), bits);
        }
    }

    fn emit_test(&mut self, test: &Test) {
        let mut skip_block = None;
        if test.conjunct.get_size() > MAX_UNCONDITIONAL_SIZE {
            let [body, next] = [(); 2].map(|()| self.emitter.builder.create_block());
            let undecided = self.emit_undecided_rules(test);
            self.ins().brif(undecided, body, &[], next, &[]);
            self.emitter.enter_block(body);
            skip_block = Some(next);
        }
        let (holds, has_failed) = emit_isolated_flag(self.emitter, &test.conjunct);
        let is_false = self.emitter.negate_flag(holds);
        let is_not_true = self.ins().bor(is_false, has_failed);
        let is_cleanly_false = self.ins().band_not(is_false, has_failed);
        for (column, flag) in [
            (Column::NotTrue, is_not_true),
            (Column::Failed, has_failed),
            (Column::Disabled, is_cleanly_false),
        ] {
            for rules in test
                .rules
                .iter()
                .filter(|rules| rules.get_mask(column) != 0)
            {
                let variable = self.get_accumulator(rules.word, column);
                let old = self.emitter.builder.use_var(variable);
                let new = self.ins().bor_imm_s(old, rules.get_mask(column) as i64);
                let selected = self.ins().select(flag, new, old);
                self.emitter.builder.def_var(variable, selected);
            }
        }
        if let Some(next) = skip_block {
            self.ins().jump(next, &[]);
            self.emitter.enter_block(next);
        }
    }

    /// Returns a non-zero value if the result of `test` still matters to one of its rules.
    fn emit_undecided_rules(&mut self, test: &Test) -> Value {
        let zero = self.emitter.emit_constant(0);
        test.rules.iter().fold(zero, |undecided, rules: &RuleWord| {
            let column = if rules.get_mask(Column::Failed) == 0 {
                Column::NotTrue
            } else {
                Column::Disabled
            };
            let accumulator = self.get_accumulator(rules.word, column);
            let decided = self.emitter.builder.use_var(accumulator);
            let mask = self
                .emitter
                .emit_constant(rules.get_mask(Column::NotTrue) as i64);
            let remaining = self.ins().band_not(mask, decided);
            self.ins().bor(undecided, remaining)
        })
    }

    fn accumulate_bits(&mut self, variable: Variable, bits: Value) {
        let old = self.emitter.builder.use_var(variable);
        let new = self.ins().bor(old, bits);
        self.emitter.builder.def_var(variable, new);
    }
}

/// Returns the flags that `condition` holds and that it failed. A failure does not end the
/// routine, and leaves the first flag arbitrary.
fn emit_isolated_flag(emitter: &mut Emitter, condition: &Expr) -> (Value, Value) {
    emitter.begin_condition(condition);
    let [holds, has_failed] = [(); 2].map(|()| emitter.builder.declare_var(I8));
    let [no, yes] = [false, true].map(|value| emitter.emit_constant_flag(value));
    emitter.builder.def_var(has_failed, no);
    if can_speculate(condition) {
        emitter.failure_flag = Some(has_failed);
        let flag = emitter.emit_speculatively(|emitter| emitter.emit_flag(condition));
        emitter.failure_flag = None;
        return (flag, emitter.builder.use_var(has_failed));
    }
    let next = emitter.builder.create_block();
    emitter.replace_stop_block();
    let flag = emitter.emit_flag(condition);
    emitter.builder.def_var(holds, flag);
    emitter.ins().jump(next, &[]);
    emitter.enter_stop_block();
    emitter.builder.def_var(holds, no);
    emitter.builder.def_var(has_failed, yes);
    emitter.ins().jump(next, &[]);
    emitter.enter_block(next);
    (
        emitter.builder.use_var(holds),
        emitter.builder.use_var(has_failed),
    )
}
