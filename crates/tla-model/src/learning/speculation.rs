//! Evaluates the rules on other combinations of the codes that have occurred.
//!
//! That makes guards regular, and saves most versions of a model. A combination may be unreachable,
//! which is harmless: a tree is exact on any state.

use std::ops::Range;

use itertools::Itertools;
use rustc_hash::FxHashSet;

use super::export::FieldTable;
use crate::evaluator::BudgetPurpose;
use crate::fault::grow_stack;
use crate::memo::{Stop, TreeNode};
use crate::tasks::TaskRunner;

/// The work on one rule in a whole search, and on one evaluation, in evaluated nodes and visited cells.
const MAX_RULE_WORK: u64 = 1 << 22;
const MAX_EVALUATION_WORK: u64 = 1 << 18;
/// A task may have this many evaluations for each one on a reachable state, and can save up to
/// `MAX_BUDGET`. One that uses all has too many combinations, and gets no more.
const EVALUATIONS_PER_MISS: usize = 64;
const MAX_BUDGET: usize = 1 << 12;

pub struct Speculator {
    /// By rule.
    works: Vec<u64>,
    /// By rule, the evaluations that it may still have.
    budgets: Vec<usize>,
    /// The cells of the shared trees that have been visited since this was last cleared.
    pub completed_cells: FxHashSet<usize>,
}

/// An evaluation was cut off, so the caches of the evaluator may hold a partial result.
pub struct CutOff;

/// Evaluates `task` within a budget on the loaded state, which may be unreachable. Returns false if its tree knew that state.
pub fn speculate_on_task(runner: &mut TaskRunner, task: usize) -> Result<bool, CutOff> {
    let (root, reader) = (runner.get_root(task), &mut runner.evaluator.reader);
    if (reader.recorder.forest).traverse(root, &reader.inputs, &mut Vec::new())
        != Err(Stop::Unknown)
    {
        return Ok(false);
    }
    fleetcheck_model::poll_memory();
    (runner.evaluator).begin_budget(MAX_EVALUATION_WORK, BudgetPurpose::HypotheticalState);
    // The tree records the outcome.
    let _ = runner.extend_tree(task);
    let result = runner.evaluator.check_stop().map_err(|_| CutOff);
    runner.evaluator.end_budget();
    result.map(|()| true)
}

struct Walk<'a> {
    speculator: &'a mut Speculator,
    runner: &'a mut TaskRunner,
    fields: &'a FieldTable,
    reached_codes: &'a [Vec<u32>],
    rule: usize,
    /// The fields that the current path has read, each with the codes that it allows.
    path: Vec<(usize, Vec<u32>)>,
    evaluated_states: Vec<u64>,
}

impl Speculator {
    pub fn new(rule_count: usize) -> Self {
        Self {
            works: vec![0; rule_count],
            budgets: vec![1; rule_count],
            completed_cells: FxHashSet::default(),
        }
    }

    /// Records an evaluation of `task` on a reachable state.
    pub fn extend_budget(&mut self, task: usize) {
        if let Some(budget @ 1..) = self.budgets.get_mut(task) {
            *budget = MAX_BUDGET.min(*budget + EVALUATIONS_PER_MISS);
        }
    }

    /// Extends the tree of `rule` from the loaded state, which it overwrites. Returns the
    /// concatenated states on which it has grown.
    pub fn complete_tree(
        &mut self,
        runner: &mut TaskRunner,
        fields: &FieldTable,
        reached_codes: &[Vec<u32>],
        rule: usize,
    ) -> Result<Vec<u64>, CutOff> {
        let root = runner.get_root(rule);
        let mut walk = Walk {
            speculator: self,
            runner,
            fields,
            reached_codes,
            rule,
            path: Vec::new(),
            evaluated_states: Vec::new(),
        };
        walk.visit_cell(root).map(|()| walk.evaluated_states)
    }
}

impl Walk<'_> {
    fn is_exhausted(&self) -> bool {
        self.speculator.works[self.rule] > MAX_RULE_WORK || self.speculator.budgets[self.rule] == 0
    }

    /// Behind a condition or a failing branch, the loaded state may not reach the current cell.
    fn evaluate_rule(&mut self) -> Result<(), CutOff> {
        let first_step = self.runner.evaluator.step_count;
        self.speculator.works[self.rule] += self.path.len() as u64;
        if speculate_on_task(self.runner, self.rule)? {
            let reader = &self.runner.evaluator.reader;
            (self.evaluated_states).extend(&reader.inputs.words[..reader.get_layout().word_count]);
            self.speculator.works[self.rule] += self.runner.evaluator.step_count - first_step;
            self.speculator.budgets[self.rule] -= 1;
        }
        Ok(())
    }

    fn visit_cell(&mut self, cell: usize) -> Result<(), CutOff> {
        self.speculator.works[self.rule] += 1;
        if self.is_exhausted() {
            return Ok(());
        }
        let describe_cell = |runner: &TaskRunner| {
            runner
                .get_forest()
                .describe_cell(cell, &runner.evaluator.reader.inputs)
        };
        if let TreeNode::Unknown = describe_cell(self.runner) {
            self.evaluate_rule()?;
        }
        grow_stack(|| match describe_cell(self.runner) {
            TreeNode::Query(node, bits) => self.visit_query(
                node,
                self.fields.find_field(bits.word, bits.shift) as usize,
                u32::MAX,
            ),
            TreeNode::Occupancy(node, shape) => match self.find_fields(shape) {
                fields if fields.len() == 1 => self.visit_query(node, fields.start as usize, 1),
                _ => Ok(()),
            },
            TreeNode::Fork(cells)
                if (self
                    .runner
                    .get_forest()
                    .shared_trees
                    .find_number(cells.start))
                .is_some()
                    && !self.speculator.completed_cells.insert(cells.start) =>
            {
                Ok(())
            }
            TreeNode::ValueTree(nested) => {
                self.visit_cell(nested)?;
                let cases = self.runner.get_forest().list_value_cells(nested);
                cases
                    .into_iter()
                    .try_for_each(|(_, cell)| self.visit_cell(cell))
            }
            TreeNode::Fork(mut cells) => cells.try_for_each(|cell| self.visit_cell(cell)),
            TreeNode::Condition(test) => {
                (test..test + 3).try_for_each(|cell| self.visit_cell(cell))
            }
            TreeNode::Assignment(nested) => {
                (nested..nested + 2).try_for_each(|cell| self.visit_cell(cell))
            }
            TreeNode::Each(shape, first_cell) => (self.find_fields(shape).zip(first_cell..))
                .try_for_each(|(field, cell)| {
                    let field = field as usize;
                    match self.list_codes(field).contains(&1) {
                        true => self.visit_case(field, vec![1], cell),
                        false => Ok(()),
                    }
                }),
            _ => Ok(()),
        })
    }

    fn find_fields(&self, shape: usize) -> Range<u32> {
        self.fields
            .find_fields(&self.runner.evaluator.reader.inputs, shape)
    }

    fn list_codes(&self, field: usize) -> Vec<u32> {
        match self.path.iter().rfind(|read| read.0 == field) {
            Some((_, codes)) => codes.clone(),
            None => self.reached_codes[field].clone(),
        }
    }

    fn write_code(&mut self, field: usize, code: u32) {
        self.fields.fields[field]
            .0
            .write_code(&mut self.runner.evaluator.reader.inputs.words, code);
    }

    /// The answer of `node` is the code of `field`, or `max_answer` if that is less.
    fn visit_query(&mut self, node: usize, field: usize, max_answer: u32) -> Result<(), CutOff> {
        let codes = self.list_codes(field);
        let forest = &mut self.runner.evaluator.reader.recorder.forest;
        let cells = codes
            .into_iter()
            .map(|code| (forest.ensure_code_cell(node, code.min(max_answer)), code))
            .sorted_unstable()
            .collect_vec();
        cells
            .chunk_by(|left, right| left.0 == right.0)
            // The last case stays loaded for the siblings, and the least codes rarely make an assignment overflow.
            .rev()
            .try_for_each(|group| {
                self.visit_case(field, group.iter().map(|it| it.1).collect(), group[0].0)
            })
    }

    fn visit_case(&mut self, field: usize, codes: Vec<u32>, cell: usize) -> Result<(), CutOff> {
        self.write_code(field, codes[0]);
        self.path.push((field, codes));
        self.visit_cell(cell)?;
        self.path.pop();
        Ok(())
    }
}
