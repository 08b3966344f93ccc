//! The prologues and epilogues of routines.

use cranelift_codegen::ir::types::{I64, I64X2};
use cranelift_codegen::ir::{Block, InstBuilder, MemFlagsData, Value};
use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Command, Effects};

use super::access::needs_references;
use super::{Emitter, Status};
use crate::runtime;

/// A command that writes more words than this updates the successor in memory.
const MAX_REGISTER_WORDS: usize = 6;

/// More words than this are copied two at a time.
const MAX_SCALAR_WORDS: usize = 4;

/// More words than this are copied or cleared by a helper.
const MAX_UNROLLED_WORDS: usize = 32;

impl Emitter<'_> {
    /// The routine takes the state, the successor and the covers. The successor must already hold
    /// the `constant_words`.
    pub fn emit_command(
        &mut self,
        analysis: &Analysis,
        command: &Command,
        constant_words: &[Option<u64>],
    ) {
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
            self.move_state_to(successor, constant_words);
        }
        let false_block = self.builder.create_block();
        self.require_condition(&command.guard, false_block);
        if needs_memory && !self.state.is_writable {
            self.move_state_to(successor, constant_words);
        }
        self.emit_value(&command.body);
        if !needs_memory {
            self.copy_state_to(successor, constant_words);
        }
        self.end_routine(false_block);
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

    /// Sends later failures to a new stop block, and returns the previous one.
    pub(super) fn replace_stop_block(&mut self) -> Block {
        let block = self.builder.create_block();
        self.builder.append_block_param(block, I64);
        std::mem::replace(&mut self.stop_block, block)
    }

    /// Continues in the stop block, and returns the status that it received.
    pub(super) fn enter_stop_block(&mut self) -> Value {
        self.builder.set_cold_block(self.stop_block);
        self.enter_block(self.stop_block);
        self.builder.block_params(self.stop_block)[0]
    }

    pub(super) fn emit_return(&mut self, status: Status) {
        let code = self.emit_constant(status.encode());
        self.ins().return_(&[code]);
    }

    pub(super) fn end_routine(&mut self, false_block: Block) {
        self.emit_return(Status::True);
        self.enter_block(false_block);
        self.emit_return(Status::False);
        let status = self.enter_stop_block();
        self.ins().return_(&[status]);
    }

    fn move_word_to_register(&mut self, word: usize) {
        let (value, variable) = (
            self.access_state().load_word(word),
            self.builder.declare_var(I64),
        );
        self.builder.def_var(variable, value);
        self.state.registers.insert(word, variable);
    }

    /// Copies the state to `target`, where later code reads and writes it.
    pub(super) fn move_state_to(&mut self, target: Value, constant_words: &[Option<u64>]) {
        self.copy_state_to(target, constant_words);
        self.state.pointer = Some(target);
        self.state.is_writable = true;
    }

    fn copy_state_to(&mut self, target: Value, constant_words: &[Option<u64>]) {
        let (source, word_count) = (self.state.get_pointer(), self.runtime.word_count);
        let is_varying = |&word: &usize| constant_words.get(word).is_none_or(Option::is_none);
        let mut words: Vec<_> = (0..word_count).filter(is_varying).collect();
        if words.len() > MAX_UNROLLED_WORDS {
            self.call_helper(runtime::copy_words, target, source, word_count);
            words = self.state.registers.keys().copied().collect();
        } else if word_count > MAX_SCALAR_WORDS && constant_words.is_empty() {
            let is_scalar = |word: &usize| {
                [word & !1, word | 1]
                    .iter()
                    .any(|word| *word == word_count || self.state.registers.contains_key(word))
            };
            let paired_words: Vec<_>;
            (words, paired_words) = words.into_iter().partition(is_scalar);
            for word in paired_words.into_iter().step_by(2) {
                let flags = MemFlagsData::new().with_notrap();
                let pair = self.ins().load(I64X2, flags, source, 8 * word as i32);
                self.ins().store(flags, pair, target, 8 * word as i32);
            }
        }
        for word in words {
            let value = self.access_state().load_word(word);
            self.ins()
                .store(MemFlagsData::trusted(), value, target, 8 * word as i32);
        }
    }

    /// Sets `word_count` words at `target` to 0.
    pub(super) fn clear_words(&mut self, target: Value, word_count: usize) {
        let zero = self.emit_constant(0);
        if word_count > MAX_UNROLLED_WORDS {
            self.call_helper(runtime::clear_words, target, zero, word_count);
            return;
        }
        for word in 0..word_count {
            self.ins()
                .store(MemFlagsData::trusted(), zero, target, 8 * word as i32);
        }
    }
}
