//! The prologues and epilogues of commands and conditions.

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::I64;
use cranelift_codegen::ir::{Block, InstBuilder, MemFlagsData, Value};
use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Command, Effects, Expr};

use super::access::needs_references;
use super::{Emitter, Status};

/// A command that writes more words than this updates the successor in memory.
const MAX_REGISTER_WORDS: usize = 6;

/// More words than this are copied by a loop.
const MAX_UNROLLED_WORDS: usize = 16;

impl Emitter<'_> {
    /// The routine takes the state, the successor and the covers.
    pub fn emit_command(&mut self, analysis: &Analysis, command: &Command) {
        let [state, successor, covers] = self.begin_entry();
        self.state.pointer = Some(state);
        self.covers = Some(covers);
        self.begin_locals(&[&command.guard, &command.body]);
        let write_mask = analysis.get_command_footprint(command).write_mask;
        let written_words: Vec<_> = (0..write_mask.len())
            .filter(|word| write_mask[*word] != 0)
            .collect();
        let mut needs_memory = written_words.len() > MAX_REGISTER_WORDS;
        for expr in [&command.guard, &command.body] {
            expr.visit_nodes(&mut |node| needs_memory |= needs_references(node.get_kind()));
        }
        if !needs_memory {
            written_words
                .into_iter()
                .for_each(|word| self.move_word_to_register(word));
        } else if analysis
            .get_footprint(&command.guard)
            .effects
            .contains(Effects::WRITE_STATE)
        {
            self.move_state_to(successor);
        }
        let false_block = self.builder.create_block();
        self.require_condition(&command.guard, false_block);
        if needs_memory && !self.state.is_writable {
            self.move_state_to(successor);
        }
        self.emit_value(&command.body);
        if !needs_memory {
            self.copy_state_to(successor);
        }
        self.end_routine(false_block);
    }

    /// The routine takes the state. Writes go to a copy, which later conjuncts see.
    pub fn emit_conjunction(&mut self, analysis: &Analysis, conjuncts: &[Expr]) {
        let [state, ..] = self.begin_entry();
        self.state.pointer = Some(state);
        if conjuncts.iter().any(|conjunct| {
            analysis
                .get_footprint(conjunct)
                .effects
                .contains(Effects::WRITE_STATE)
        }) {
            let copy = self.allocate_words(self.runtime.word_count);
            self.move_state_to(copy);
        }
        let false_block = self.builder.create_block();
        for conjunct in conjuncts {
            self.begin_condition(conjunct);
            self.require_condition(conjunct, false_block);
        }
        self.end_routine(false_block);
    }

    /// Gives `condition` fresh locals, and a buffer that absorbs its cover hits.
    pub(super) fn begin_condition(&mut self, condition: &Expr) {
        self.begin_locals(&[condition]);
        if condition.get_effects().contains(Effects::COVER) {
            self.covers = Some(self.allocate_words(self.runtime.cover_count.div_ceil(8)));
        }
    }

    pub(super) fn begin_entry(&mut self) -> [Value; 3] {
        self.begin_routine(3, 1)
            .try_into()
            .expect("an entry has three parameters")
    }

    /// Sets the signature, starts the first block and returns the parameters.
    pub(super) fn begin_routine(
        &mut self,
        parameter_count: usize,
        result_count: usize,
    ) -> Vec<Value> {
        self.builder.func.signature = self.create_signature(parameter_count, result_count);
        let entry = self.builder.create_block();
        self.builder.append_block_params_for_function_params(entry);
        self.enter_block(entry);
        self.builder.ensure_inserted_block();
        self.builder.block_params(entry).to_vec()
    }

    /// Continues in the stop block, and returns the status that it received.
    pub(super) fn enter_stop_block(&mut self) -> Value {
        self.builder.set_cold_block(self.stop_block);
        self.enter_block(self.stop_block);
        self.builder.block_params(self.stop_block)[0]
    }

    pub(super) fn return_status(&mut self, status: Status) {
        let code = self.emit_constant(status.encode());
        self.ins().return_(&[code]);
    }

    fn end_routine(&mut self, false_block: Block) {
        self.return_status(Status::True);
        self.enter_block(false_block);
        self.return_status(Status::False);
        let status = self.enter_stop_block();
        self.ins().return_(&[status]);
    }

    fn move_word_to_register(&mut self, word: usize) {
        let (value, variable) = (self.load_word(word), self.builder.declare_var(I64));
        self.builder.def_var(variable, value);
        self.state.registers.insert(word, variable);
    }

    /// Copies the state to `target`, where later code reads and writes it.
    fn move_state_to(&mut self, target: Value) {
        self.copy_state_to(target);
        self.state.pointer = Some(target);
        self.state.is_writable = true;
    }

    fn copy_state_to(&mut self, target: Value) {
        let (source, word_count) = (self.get_state_pointer(), self.runtime.word_count);
        let mut words: Vec<_> = (0..word_count).collect();
        if word_count > MAX_UNROLLED_WORDS {
            self.fill_words(target, word_count, |emitter, offset| {
                let address = emitter.ins().iadd(source, offset);
                emitter.ins().load(I64, MemFlagsData::trusted(), address, 0)
            });
            words = self.state.registers.keys().copied().collect();
        }
        for word in words {
            let value = self.load_word(word);
            self.ins()
                .store(MemFlagsData::trusted(), value, target, 8 * word as i32);
        }
    }

    /// Stores `word_count` words at `target`. `emit_word` computes each from its byte offset.
    pub(super) fn fill_words(
        &mut self,
        target: Value,
        word_count: usize,
        emit_word: impl Fn(&mut Self, Value) -> Value,
    ) {
        let store_word = |emitter: &mut Self, offset| {
            let (value, address) = (
                emit_word(emitter, offset),
                emitter.ins().iadd(target, offset),
            );
            emitter
                .ins()
                .store(MemFlagsData::trusted(), value, address, 0);
        };
        if word_count <= MAX_UNROLLED_WORDS {
            for word in 0..word_count {
                let offset = self.emit_constant(8 * word as i64);
                store_word(self, offset);
            }
            return;
        }
        let [body, next] = [(); 2].map(|()| self.builder.create_block());
        let (offset, zero) = (
            self.builder.append_block_param(body, I64),
            self.emit_constant(0),
        );
        self.ins().jump(body, &[zero.into()]);
        self.builder.switch_to_block(body);
        store_word(self, offset);
        let offset = self.ins().iadd_imm_u(offset, 8);
        let has_more =
            self.ins()
                .icmp_imm_u(IntCC::UnsignedLessThan, offset, 8 * word_count as i64);
        self.ins().brif(has_more, body, &[offset.into()], next, &[]);
        self.builder.seal_block(body);
        self.enter_block(next);
    }
}
