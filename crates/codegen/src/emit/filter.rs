//! Emits the routine that carries out a filter [`Plan`].

use cranelift_codegen::ir::types::{I8, I64};
use cranelift_codegen::ir::{InstBuilder, MemFlagsData, Value};
use cranelift_frontend::Variable;
use fleetcheck_model::ir::Expr;

use super::speculation::can_speculate;
use super::state::Position;
use super::{Emitter, Status};
use crate::filter::{Column, Plan, RuleWord, Table, Test, get_word_mask};

/// A test with more nodes than this is skipped when it cannot change the result.
const MAX_UNCONDITIONAL_SIZE: usize = 32;

/// One variable per column of the plan. Each starts as 0.
struct Accumulators(Vec<[Variable; 3]>);

impl Accumulators {
    fn get_variable(&self, word: usize, column: Column) -> Variable {
        self.0[word][column as usize]
    }
}

impl Emitter<'_> {
    /// The routine takes the state and the two rule sets.
    pub fn emit_filter(&mut self, plan: &Plan) {
        let [state, possible, failing] = self.begin_entry();
        self.state.pointer = Some(state);
        for (word, (enabled, failed)) in plan.words.clone().zip(self.emit_plan(plan)) {
            for (set, bits) in [(possible, enabled), (failing, failed)] {
                self.ins()
                    .store(MemFlagsData::trusted(), bits, set, 8 * word as i32);
            }
        }
        self.emit_return(Status::True);
    }

    /// Returns a non-zero value if some guard of `plan` holds or fails.
    pub(super) fn emit_any_candidate(&mut self, plan: &Plan) -> Value {
        let sets = self.emit_plan(plan).into_iter().flat_map(<[_; 2]>::from);
        sets.reduce(|left, right| self.ins().bor(left, right))
            .expect("a plan has a word")
    }

    /// Returns, per word of `plan`, the guards that hold and a superset of those that fail.
    fn emit_plan(&mut self, plan: &Plan) -> Vec<(Value, Value)> {
        let variables = plan
            .words
            .clone()
            .map(|_| [(); 3].map(|()| self.builder.declare_var(I64)));
        let accumulators = Accumulators(variables.collect());
        let zero = self.emit_constant(0);
        for variable in accumulators.0.iter().flatten() {
            self.builder.def_var(*variable, zero);
        }
        for table in &plan.tables {
            self.emit_table_lookup(table, &accumulators);
        }
        for test in &plan.tests {
            self.emit_test(test, &accumulators);
        }
        let finish_word = |(word, variables): (usize, [Variable; 3])| {
            let [not_true, failed, disabled] =
                variables.map(|variable| self.builder.use_var(variable));
            let all_rules = self.emit_constant(get_word_mask(plan.rule_count, word) as i64);
            (
                self.ins().band_not(all_rules, not_true),
                self.ins().band_not(failed, disabled),
            )
        };
        plan.words
            .clone()
            .zip(accumulators.0)
            .map(finish_word)
            .collect()
    }

    fn emit_table_lookup(&mut self, table: &Table, accumulators: &Accumulators) {
        let row = self.load_bits(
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
            self.accumulate_bits(accumulators.get_variable(word, column), bits);
        }
    }

    fn emit_test(&mut self, test: &Test, accumulators: &Accumulators) {
        let mut skip_block = None;
        if test.conjunct.get_size() > MAX_UNCONDITIONAL_SIZE {
            let [body, next] = [(); 2].map(|()| self.builder.create_block());
            let undecided = self.emit_undecided_rules(test, accumulators);
            self.ins().brif(undecided, body, &[], next, &[]);
            self.enter_block(body);
            skip_block = Some(next);
        }
        let (holds, has_failed) = self.emit_isolated_flag(&test.conjunct);
        let is_false = self.negate_flag(holds);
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
                let variable = accumulators.get_variable(rules.word, column);
                let old = self.builder.use_var(variable);
                let new = self.ins().bor_imm_s(old, rules.get_mask(column) as i64);
                let selected = self.ins().select(flag, new, old);
                self.builder.def_var(variable, selected);
            }
        }
        if let Some(next) = skip_block {
            self.ins().jump(next, &[]);
            self.enter_block(next);
        }
    }

    /// Returns a non-zero value if the result of `test` still matters to one of its rules.
    fn emit_undecided_rules(&mut self, test: &Test, accumulators: &Accumulators) -> Value {
        let zero = self.emit_constant(0);
        test.rules.iter().fold(zero, |undecided, rules: &RuleWord| {
            let column = if rules.get_mask(Column::Failed) == 0 {
                Column::NotTrue
            } else {
                Column::Disabled
            };
            let decided = self
                .builder
                .use_var(accumulators.get_variable(rules.word, column));
            let mask = self.emit_constant(rules.get_mask(Column::NotTrue) as i64);
            let remaining = self.ins().band_not(mask, decided);
            self.ins().bor(undecided, remaining)
        })
    }

    /// Returns the flags that `condition` holds and that it failed. A failure does not end the
    /// routine, and leaves the first flag arbitrary.
    fn emit_isolated_flag(&mut self, condition: &Expr) -> (Value, Value) {
        self.begin_condition(condition);
        let [holds, has_failed] = [(); 2].map(|()| self.builder.declare_var(I8));
        let [no, yes] = [false, true].map(|value| self.emit_constant_flag(value));
        self.builder.def_var(has_failed, no);
        if can_speculate(condition) {
            self.failure_flag = Some(has_failed);
            let flag = self.emit_speculatively(|emitter| emitter.emit_flag(condition));
            self.failure_flag = None;
            return (flag, self.builder.use_var(has_failed));
        }
        let next = self.builder.create_block();
        self.replace_stop_block();
        let flag = self.emit_flag(condition);
        self.builder.def_var(holds, flag);
        self.ins().jump(next, &[]);
        self.enter_stop_block();
        self.builder.def_var(holds, no);
        self.builder.def_var(has_failed, yes);
        self.ins().jump(next, &[]);
        self.enter_block(next);
        (
            self.builder.use_var(holds),
            self.builder.use_var(has_failed),
        )
    }

    fn accumulate_bits(&mut self, variable: Variable, bits: Value) {
        let old = self.builder.use_var(variable);
        let new = self.ins().bor(old, bits);
        self.builder.def_var(variable, new);
    }
}
