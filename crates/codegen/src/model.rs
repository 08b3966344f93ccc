//! The compiled model.

use std::sync::{Arc, OnceLock};

use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Command, Expr, Program};
use fleetcheck_model::{
    CancellationToken, CompileError, Description, Expander, FailureId, Model, Outcome, PropertyKind,
};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use crate::action::{Action, ActionRunner};
use crate::backend::create_thread_pool;
use crate::dead_rules::remove_dead_rules;
use crate::definedness;
use crate::edge_lean::SkipMatrix;
use crate::expander::NativeExpander;
use crate::filter::{FusedFilters, Predicates};
use crate::native::{Compiler, NativeCommand, NativeCondition};
use crate::start_states::examine_start_states;

/// Optimizes `program` and compiles it on up to `thread_count` threads.
///
/// A thread that runs the result needs a stack of [`fleetcheck_model::ir::EVALUATION_STACK_BYTES`].
pub fn compile_program(
    program: Program,
    thread_count: usize,
) -> Result<CompiledModel, CompileError> {
    compile_program_until(program, thread_count, CancellationToken::default())
}

/// As [`compile_program`], but fails soon after `stop` is cancelled.
pub fn compile_program_until(
    program: Program,
    thread_count: usize,
    stop: CancellationToken,
) -> Result<CompiledModel, CompileError> {
    create_thread_pool(thread_count)?.install(|| CompiledModel::new(program, thread_count, stop))
}

/// A program as native code, which is released when the model and its expanders are dropped.
pub struct CompiledModel {
    program: Program,
    description: Description,
    compiler: Compiler,
    thread_count: usize,
    /// A state with the constant words, if there are any. Rules then write only the other words.
    pub(crate) template: Option<Arc<[u64]>>,
    filters: FusedFilters,
    /// Computed on first use.
    skip_matrix: OnceLock<SkipMatrix>,
    start_states: Vec<Action>,
    pub(crate) rules: Vec<Action>,
    pub(crate) runner: ActionRunner,
    liveness: Vec<NativeCondition>,
    terminals: Vec<NativeCondition>,
    predicates: Vec<NativeCondition>,
    /// Compiled on first use. The filters check the invariants until one is violated.
    invariants: OnceLock<Vec<NativeCondition>>,
}

impl CompiledModel {
    fn new(
        mut program: Program,
        thread_count: usize,
        stop: CancellationToken,
    ) -> Result<Self, CompileError> {
        definedness::optimize_start_states(&mut program);
        let mut compiler = Compiler::new(&program)?;
        compiler.stop = stop;
        let start_states = compile_distinct(
            &compiler,
            &Analysis::new(&program),
            &program.start_states,
            &[],
        )?;
        let (may_be_undefined, start) = examine_start_states(&program, &start_states);
        definedness::optimize_rules(&mut program, &may_be_undefined);
        let constant_words =
            start.map_or(Vec::new(), |start| remove_dead_rules(&mut program, start));
        let template = constant_words.iter().map(|word| word.unwrap_or(0));
        let template = (!constant_words.is_empty()).then(|| template.collect());

        let analysis = Analysis::new(&program);
        let description = Description {
            constant_words,
            ..analysis.describe_program()
        };
        let start_states =
            (start_states.into_iter().zip(&program.start_states)).map(|(command, source)| {
                Action::new(
                    command,
                    &analysis.get_command_footprint(source),
                    (0..program.assumptions.len()).collect(),
                )
            });
        let rules = compile_distinct(
            &compiler,
            &analysis,
            &program.rules,
            &description.constant_words,
        )?;
        let rules = rules
            .into_iter()
            .zip(&program.rules)
            .map(|(command, source)| {
                let footprint = analysis.get_command_footprint(source);
                Action::new(
                    command,
                    &footprint,
                    analysis.list_affected_assumptions(&footprint.write_mask),
                )
            });
        let (start_states, rules) = (start_states.collect(), rules.collect());
        let runner = ActionRunner {
            word_count: description.word_count,
            witness: program.witness,
            assumptions: compiler.compile_conditions(&analysis, &program.assumptions)?,
        };
        let liveness = compiler.compile_conditions(&analysis, &program.liveness)?;
        let terminals = compiler.compile_conditions(&analysis, &program.terminals)?;
        let predicates = compiler.compile_conditions(&analysis, &program.predicates)?;
        let filters = FusedFilters::compile(&compiler, &analysis, &program)?;
        // What is compiled on first use must not fail.
        compiler.stop = CancellationToken::default();
        Ok(Self {
            program,
            description,
            compiler,
            thread_count,
            template,
            filters,
            skip_matrix: OnceLock::new(),
            start_states,
            rules,
            runner,
            liveness,
            terminals,
            predicates,
            invariants: OnceLock::new(),
        })
    }

    /// Returns the optimized program, from which the description was derived.
    pub fn get_program(&self) -> &Program {
        &self.program
    }

    /// Compiles pure conditions over the state and functions of [`Self::get_program`].
    pub fn compile_predicates(&self, predicates: &[Expr]) -> Result<Predicates, CompileError> {
        create_thread_pool(self.thread_count)?
            .install(|| Predicates::compile(&self.compiler, &self.program, predicates))
    }

    #[inline]
    pub(crate) fn get_filters(&self) -> &FusedFilters {
        &self.filters
    }

    #[inline]
    pub(crate) fn get_skip_matrix(&self) -> &SkipMatrix {
        (self.skip_matrix).get_or_init(|| SkipMatrix::new(&self.description, &self.filters))
    }

    fn get_invariants(&self) -> &[NativeCondition] {
        self.invariants.get_or_init(|| {
            let Self {
                compiler, program, ..
            } = self;
            let compile = || {
                create_thread_pool(1)?.install(|| {
                    compiler.compile_conditions(&Analysis::new(program), &program.invariants)
                })
            };
            // A rayon worker that waits in `install` runs other tasks, which may enter this lock.
            std::thread::scope(|scope| scope.spawn(compile).join())
                .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
                .expect("an invariant that compiles in a filter compiles alone")
        })
    }
}

impl Drop for CompiledModel {
    /// Dropping an expression recurses as deep as it nests.
    fn drop(&mut self) {
        let program = std::mem::take(&mut self.program);
        match create_thread_pool(1) {
            Ok(pool) => pool.spawn(|| drop(program)),
            Err(_) => std::mem::forget(program),
        }
    }
}

impl Model for CompiledModel {
    fn get_description(&self) -> &Description {
        &self.description
    }

    fn get_program(&self) -> Option<&Program> {
        Some(&self.program)
    }

    fn run_start_state(&self, index: usize, state: &mut [u64], covers: &mut [u8]) -> Outcome {
        self.runner.run_action(
            &self.start_states[index],
            &vec![0; self.description.word_count],
            state,
            covers,
        )
    }

    fn fire_rule(
        &self,
        rule: usize,
        state: &[u64],
        successor: &mut [u64],
        covers: &mut [u8],
    ) -> Outcome {
        if self.template.is_some() {
            successor[..state.len()].copy_from_slice(state);
        }
        self.runner
            .run_action(&self.rules[rule], state, successor, covers)
    }

    fn create_expander(self: Arc<Self>) -> Box<dyn Expander> {
        Box::new(NativeExpander::new(self))
    }

    fn evaluate_property(
        &self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        let conditions = match kind {
            PropertyKind::Invariant => self.get_invariants(),
            PropertyKind::Liveness => &self.liveness,
            PropertyKind::Terminal => &self.terminals,
            PropertyKind::Predicate => &self.predicates,
        };
        conditions[index].evaluate_condition(state).into_truth()
    }
}

/// Compiles `commands`. Instances that became identical share their code.
fn compile_distinct(
    compiler: &Compiler,
    analysis: &Analysis,
    commands: &[Command],
    constant_words: &[Option<u64>],
) -> Result<Vec<NativeCommand>, CompileError> {
    let mut distinct = IndexMap::with_hasher(FxBuildHasher);
    let indexes: Vec<_> = (commands.iter())
        .map(|command| {
            distinct
                .insert_full((&command.guard, &command.body), command)
                .0
        })
        .collect();
    let compiled = compiler.compile_commands(
        analysis,
        &Vec::from_iter(distinct.into_values()),
        constant_words,
    )?;
    Ok(indexes
        .into_iter()
        .map(|index| compiled[index].clone())
        .collect())
}
