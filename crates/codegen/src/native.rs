//! Owns executable memory, and calls generated code.
//!
//! Invariant: a wrapper holds everything whose address is in its code, and checks the length of
//! every buffer that it passes. Generated code is total (see the crate's documentation), so no
//! buffer content can make a call unsound.
#![allow(unsafe_code)]

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use cranelift_codegen::isa::OwnedTargetIsa;
use cranelift_jit::{JITBuilder, JITModule};
use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Command, Condition, Program};
use fleetcheck_model::{CancellationToken, CompileError};

use crate::backend::{compile_routine, create_host_isa, load_codes};
use crate::emit::{Emitter, Status, emit_filter, emit_row_routine};
use crate::filter_plan::{Check, Plan};
use crate::row_table::{Column, RowTable};
use crate::runtime::Runtime;
use rayon::prelude::*;

/// The native signature of every routine but the model's own functions.
type Entry = unsafe extern "C" fn(state: *const u64, output: *mut u64, extra: *mut u8) -> u64;

/// Executable memory, which is released on drop.
struct CodeMemory(Mutex<Option<JITModule>>);

impl Drop for CodeMemory {
    fn drop(&mut self) {
        if let Ok(Some(module)) = self.0.get_mut().map(Option::take) {
            // SAFETY: every `Routine` that points into the module holds a reference to `self`.
            unsafe { module.free_memory() };
        }
    }
}

/// What the routines of one program share.
pub struct Compiler {
    /// Whether each failure of the program is an evaluation limit.
    is_limit: Arc<[bool]>,
    isa: OwnedTargetIsa,
    runtime: Arc<Runtime>,
    functions: Option<Arc<CodeMemory>>,
    /// Once it is set, compilation fails at the next routine.
    pub stop: CancellationToken,
}

impl Compiler {
    /// Compiles the functions of `program`. Routines may call only those.
    pub fn new(program: &Program) -> Result<Self, CompileError> {
        let runtime = Arc::new(Runtime::new(program));
        let mut compiler = Self {
            is_limit: program.failures.iter().map(|it| it.is_limit).collect(),
            isa: create_host_isa()?,
            runtime,
            functions: None,
            stop: CancellationToken::default(),
        };
        let (memory, addresses) = compiler
            .compile_all(&program.functions, |emitter, function| {
                emitter.emit_function(function)
            })?;
        for (entry, address) in compiler.runtime.function_table.iter().zip(addresses) {
            entry.store(address as usize, Ordering::Release);
        }
        compiler.functions = Some(memory);
        Ok(compiler)
    }

    /// `analysis` belongs to the program of `self`, here and below.
    pub fn compile_commands(
        &self,
        analysis: &Analysis,
        commands: &[&Command],
        constant_words: &[Option<u64>],
    ) -> Result<Vec<NativeCommand>, CompileError> {
        let routines = self.compile_routines(commands, |emitter, command| {
            emitter.emit_command(analysis, command, constant_words)
        })?;
        Ok(routines.into_iter().map(NativeCommand).collect())
    }

    pub fn compile_conditions(
        &self,
        analysis: &Analysis,
        conditions: &[Condition],
    ) -> Result<Vec<NativeCondition>, CompileError> {
        let routines = self.compile_routines(conditions, |emitter, condition| {
            emitter.emit_condition(analysis, &condition.value)
        })?;
        let create_condition = |(routine, condition): (_, &Condition)| NativeCondition {
            routine,
            value_on_failure: condition.value_on_failure,
            is_limit: Arc::clone(&self.is_limit),
        };
        Ok(routines
            .into_iter()
            .zip(conditions)
            .map(create_condition)
            .collect())
    }

    pub fn compile_checks(
        &self,
        analysis: &Analysis,
        checks: Vec<Check>,
    ) -> Result<Vec<NativeCheck>, CompileError> {
        let routines = self.compile_routines(&checks, |emitter, check| {
            emitter.emit_check(analysis, check)
        })?;
        Ok(routines
            .into_iter()
            .zip(checks)
            .map(|(routine, check)| NativeCheck {
                routine,
                _tables: check.violations,
            })
            .collect())
    }

    pub fn compile_filters(&self, plans: Vec<Plan>) -> Result<Vec<NativeFilter>, CompileError> {
        let routines = self.compile_routines(&plans, emit_filter)?;
        Ok(routines
            .into_iter()
            .zip(plans)
            .map(|(routine, plan)| NativeFilter { routine, plan })
            .collect())
    }

    pub fn compile_row_sorter(&self, tables: &[RowTable]) -> Result<NativeRowSorter, CompileError> {
        let routines = self.compile_routines(&[true, false], |emitter, &is_sorting| {
            emit_row_routine(emitter, tables, is_sorting)
        })?;
        let columns = tables.iter().flat_map(|table| &table.columns);
        let positions = columns.flat_map(Column::get_positions);
        Ok(NativeRowSorter {
            sort: routines[0].clone(),
            find_ties: routines[1].clone(),
            word_count: positions.map(|entry| entry.word + 1).max().unwrap_or(0),
        })
    }

    fn compile_routines<T: Sync>(
        &self,
        sources: &[T],
        emit: impl Fn(&mut Emitter, &T) + Sync,
    ) -> Result<Vec<Routine>, CompileError> {
        let (memory, addresses) = self.compile_all(sources, emit)?;
        let dependencies = Arc::new((memory, self.functions.clone(), self.runtime.clone()));
        let create_routine = |address| Routine {
            // SAFETY: the emitter gives every routine the signature `Entry`.
            entry: unsafe { std::mem::transmute::<*const u8, Entry>(address) },
            word_count: self.runtime.word_count,
            cover_count: self.runtime.cover_count,
            _dependencies: dependencies.clone(),
        };
        Ok(addresses.into_iter().map(create_routine).collect())
    }

    fn compile_all<T: Sync>(
        &self,
        sources: &[T],
        emit: impl Fn(&mut Emitter, &T) + Sync,
    ) -> Result<(Arc<CodeMemory>, Vec<*const u8>), CompileError> {
        let codes = sources
            .par_iter()
            .map(|source| {
                (!self.stop.is_cancelled()).then(|| {
                    compile_routine(&*self.isa, &self.runtime, |emitter| emit(emitter, source))
                })
            })
            .collect::<Option<Vec<_>>>()
            .ok_or_else(|| CompileError("interrupted".to_owned()))?;
        let mut module = JITModule::new(JITBuilder::with_isa(
            self.isa.clone(),
            cranelift_module::default_libcall_names(),
        ));
        let addresses = load_codes(&mut module, codes);
        Ok((Arc::new(CodeMemory(Mutex::new(Some(module)))), addresses?))
    }
}

#[derive(Clone)]
struct Routine {
    entry: Entry,
    word_count: usize,
    cover_count: usize,
    /// Keeps alive the code, the functions that it calls, and the runtime.
    _dependencies: Arc<dyn Send + Sync>,
}

/// A rule or start state, without the global assumptions.
#[derive(Clone)]
pub struct NativeCommand(Routine);

impl NativeCommand {
    #[inline]
    pub fn run_command(&self, state: &[u64], successor: &mut [u64], covers: &mut [u8]) -> Status {
        let Routine {
            entry,
            word_count,
            cover_count,
            ..
        } = self.0;
        assert!(
            state.len() >= word_count
                && successor.len() >= word_count
                && covers.len() >= cover_count
        );
        // SAFETY: see the module's invariant.
        Status::decode(unsafe {
            entry(state.as_ptr(), successor.as_mut_ptr(), covers.as_mut_ptr())
        })
    }
}

pub struct NativeCondition {
    routine: Routine,
    value_on_failure: Option<bool>,
    is_limit: Arc<[bool]>,
}

impl NativeCondition {
    #[inline]
    pub fn evaluate_condition(&self, state: &[u64]) -> Status {
        assert!(state.len() >= self.routine.word_count);
        // SAFETY: see the module's invariant. A condition uses only its first argument.
        let status = Status::decode(unsafe {
            (self.routine.entry)(state.as_ptr(), std::ptr::null_mut(), std::ptr::null_mut())
        });
        match (status, self.value_on_failure) {
            (Status::Failed(id), Some(value)) if !self.is_limit[id as usize] => {
                Status::decode(value.into())
            }
            _ => status,
        }
    }
}

pub struct NativeCheck {
    routine: Routine,
    _tables: Option<Plan>,
}

impl NativeCheck {
    #[inline]
    pub fn run_check(&self, state: &[u64], covers: &mut [u8]) -> Status {
        assert!(state.len() >= self.routine.word_count && covers.len() >= self.routine.cover_count);
        // SAFETY: see the module's invariant. A check does not use its second argument.
        Status::decode(unsafe {
            (self.routine.entry)(state.as_ptr(), std::ptr::null_mut(), covers.as_mut_ptr())
        })
    }
}

pub struct NativeFilter {
    routine: Routine,
    /// Owns the lookup tables that the code reads.
    plan: Plan,
}

impl NativeFilter {
    /// Overwrites the words of both rule sets that the plan covers.
    #[inline]
    pub fn run_filter(&self, state: &[u64], possible: &mut [u64], failing: &mut [u64]) {
        let end = self.plan.words.end;
        assert!(
            state.len() >= self.routine.word_count && possible.len() >= end && failing.len() >= end
        );
        // SAFETY: see the module's invariant.
        unsafe {
            (self.routine.entry)(
                state.as_ptr(),
                possible.as_mut_ptr(),
                failing.as_mut_ptr().cast(),
            )
        };
    }
}

pub struct NativeRowSorter {
    sort: Routine,
    find_ties: Routine,
    /// The routines access no word from this index on, and use only their first argument.
    word_count: usize,
}

impl NativeRowSorter {
    #[inline]
    pub fn sort_rows(&self, state: &mut [u64]) -> u64 {
        assert!(state.len() >= self.word_count);
        // SAFETY: see the module's invariant. The pointer allows the writes.
        unsafe {
            (self.sort.entry)(
                state.as_mut_ptr(),
                std::ptr::null_mut(),
                std::ptr::null_mut(),
            )
        }
    }

    #[inline]
    pub fn find_ties(&self, state: &[u64]) -> u64 {
        assert!(state.len() >= self.word_count);
        // SAFETY: see the module's invariant. This routine writes nothing.
        unsafe {
            (self.find_ties.entry)(state.as_ptr(), std::ptr::null_mut(), std::ptr::null_mut())
        }
    }
}
