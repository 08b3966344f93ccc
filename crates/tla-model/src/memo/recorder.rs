//! Extends a decision tree while the evaluator runs.

use super::edges::ensure_edge;
use super::nodes::{EMPTY, FIRST_FAULT, STEP, UNKNOWN, WRITES};
use super::{ElementList, EncodedStep, Forest, Inputs, Query, SharedTreeKey, StepBuilder, Stop};
use crate::fault::{Fallible, Fault};
use crate::value::Value;

/// Marks the index of a step that is in no tree.
const SCRATCH_FLAG: u32 = 1 << 31;

/// Names a branch of an evaluation. What was computed in a branch is reused only while that branch
/// is active, because its queries are not on the paths of the others.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stamp {
    depth: usize,
    serial: u64,
}

#[derive(Clone, Default)]
pub struct Recorder {
    pub forest: Forest,
    /// The tree gets no fork or condition, and queries fail with [`Fault::UnknownInput`].
    pub is_speculating: bool,
    /// Despite `is_speculating`, queries continue the current path.
    pub is_inline: bool,
    /// The cell for the next node, if the evaluation is recorded.
    cursor: Option<usize>,
    /// Per active branch, its serial number and the depth of the innermost branch that has a cell.
    branches: Vec<(u64, usize)>,
    last_serial: u64,
    /// The steps of an evaluation that is not recorded. Otherwise only a buffer for traversals.
    pub steps: Vec<u32>,
    /// Holds the steps of the last evaluation of an action that was not recorded.
    scratch_forest: Forest,
}

impl Recorder {
    /// Starts an evaluation, which is recorded in the tree at `root` if that is given.
    pub fn begin_evaluation(&mut self, root: Option<usize>) {
        assert!(!self.is_speculating, "a speculation has not ended");
        self.cursor = root;
        self.branches.clear();
        self.last_serial += 1;
        self.branches.push((self.last_serial, 0));
        self.steps.clear();
    }

    #[inline]
    pub fn is_recording(&self) -> bool {
        self.cursor.is_some()
    }

    #[inline]
    pub fn get_cursor(&self) -> Option<usize> {
        self.cursor
    }

    /// Ends a speculation that is about to record a step.
    #[inline]
    pub fn refuse_speculation(&self) -> Fallible<()> {
        match self.is_speculating {
            true => Err(Fault::UnknownInput),
            false => Ok(()),
        }
    }

    #[inline]
    pub fn record_query(&mut self, query: Query, inputs: &Inputs) -> Fallible<()> {
        if let Some(cell) = self.cursor {
            if self.is_speculating && !self.is_inline {
                return Err(Fault::UnknownInput);
            }
            self.cursor = Some(self.forest.follow_query(cell, query, inputs));
        }
        Ok(())
    }

    pub fn record_step(&mut self, step: &StepBuilder) {
        match self.cursor {
            Some(cell) if self.forest.nodes[cell] != UNKNOWN => {}
            Some(cell) => self.forest.nodes[cell] = self.forest.add_step(STEP, step),
            None => {
                if self.steps.is_empty() {
                    self.scratch_forest.nodes.clear();
                }
                self.steps
                    .push(self.scratch_forest.add_step(STEP, step) | SCRATCH_FLAG);
            }
        }
    }

    /// Ends a path of the nested tree of an assignment.
    pub fn record_writes(&mut self, writes: &StepBuilder) {
        let cell = (self.cursor).filter(|&cell| self.forest.nodes[cell] == UNKNOWN);
        if let Some(cell) = cell.filter(|_| !self.is_speculating && !writes.is_empty()) {
            self.forest.nodes[cell] = self.forest.add_step(WRITES, writes);
        }
    }

    /// Starts an assignment in a recorded evaluation, and returns the cell of its nested tree.
    pub fn begin_assignment(&mut self) -> usize {
        (self.forest).follow_assignment(self.cursor.expect("the evaluation is recorded"))
    }

    /// Ends the current path in the shared tree of `key`, and returns the cell of that.
    pub fn link_shared_tree(&mut self, key: SharedTreeKey) -> usize {
        (self.forest).follow_shared_tree(self.cursor.expect("the evaluation is recorded"), key)
    }

    /// Makes all stamps inactive, and returns the argument of [`Self::restore_branches`].
    pub fn suspend_branches(&mut self) -> Vec<(u64, usize)> {
        self.last_serial += 1;
        std::mem::replace(&mut self.branches, vec![(self.last_serial, 0)])
    }

    pub fn restore_branches(&mut self, branches: Vec<(u64, usize)>) {
        self.branches = branches;
    }

    /// Continues after the assignment with the nested tree `cell`.
    pub fn end_assignment(
        &mut self,
        cell: usize,
        has_failed: bool,
        inputs: &Inputs,
    ) -> Fallible<()> {
        self.cursor = Some(cell + 1 + usize::from(has_failed));
        self.skip_known_path(inputs)
    }

    /// Returns a step that a traversal or an evaluation has reached.
    #[inline]
    pub fn get_step(&self, index: u32) -> EncodedStep<'_> {
        let forest = if index & SCRATCH_FLAG == 0 {
            &self.forest
        } else {
            &self.scratch_forest
        };
        forest.get_step(index & !SCRATCH_FLAG)
    }

    /// Starts a condition, and returns the cell of its nested tree.
    pub fn begin_condition(&mut self) -> Option<usize> {
        Some(self.forest.follow_condition(self.cursor?))
    }

    /// Continues after the condition with the nested tree `cell`, whose evaluation gave `result`.
    pub fn end_condition(
        &mut self,
        cell: usize,
        result: Fallible<()>,
        inputs: &Inputs,
    ) -> Fallible<bool> {
        self.cursor = Some(cell);
        let (Ok(()) | Err(Fault::Refuted | Fault::Evaluation)) = result else {
            return result.map(|()| false);
        };
        let target = self
            .forest
            .test_condition(cell, inputs, &mut self.steps, &mut ());
        let target = target.expect("the tree covers the state that it has learned");
        self.cursor = Some(target);
        self.skip_known_path(inputs)?;
        [Ok(false), Ok(true), Err(Fault::Evaluation)][target - cell - 1]
    }

    /// Starts a value tree in a recorded evaluation, and returns the cell of its nested tree.
    pub fn begin_value_tree(&mut self) -> usize {
        (self.forest).follow_value_tree(self.cursor.expect("the evaluation is recorded"))
    }

    /// Continues after the value tree with the nested tree `cell`. Returns `None` if that has failed.
    pub fn end_value_tree(&mut self, cell: usize, inputs: &Inputs) -> Fallible<Option<Value>> {
        let value = (self.forest.find_value(cell, inputs, &mut self.steps))
            .expect("the tree covers the state that it has learned");
        let ensure_cell = |value: Value| ensure_edge(&mut self.forest.nodes, cell + 2, value.0);
        self.cursor = Some(value.map_or(cell + 1, ensure_cell));
        self.skip_known_path(inputs).map(|()| value)
    }

    /// Starts a collection, and returns the cell of its fork.
    pub fn begin_collection(&mut self) -> Option<usize> {
        Some(self.forest.follow_collection(self.cursor?))
    }

    /// Like [`Self::end_condition`], for a collection. Returns `None` after an evaluation error.
    pub fn end_collection(
        &mut self,
        cell: usize,
        result: Fallible<()>,
        inputs: &Inputs,
    ) -> Fallible<Option<ElementList>> {
        self.cursor = Some(cell);
        let (Ok(()) | Err(Fault::Evaluation)) = result else {
            return result.map(|()| None);
        };
        let elements = (self.forest).collect_elements(cell, inputs, &mut self.steps, &mut ());
        let elements = elements.expect("the tree covers the state that it has learned");
        let ensure_cell = |elements: &ElementList| self.forest.ensure_list_cell(cell + 2, elements);
        self.cursor = Some(elements.as_ref().map_or(cell + 1, ensure_cell));
        self.skip_known_path(inputs).map(|()| elements)
    }

    /// Fails with [`Fault::Known`] if the rest of the current branch is in the tree. An evaluation
    /// must not repeat that part, because [`Self::simplify_fork`] may have removed its nodes.
    pub fn skip_known_path(&mut self, inputs: &Inputs) -> Fallible<()> {
        let result = self.cursor.and_then(|cell| self.find_result(cell, inputs));
        result.map_or(Ok(()), |_| Err(Fault::Known))
    }

    /// Ends the current path with `result`, unless it has ended. Returns the result of the branch
    /// that began in `root`.
    pub fn record_result(
        &mut self,
        root: usize,
        result: Fallible<()>,
        inputs: &Inputs,
    ) -> Fallible<()> {
        if result == Err(Fault::Known) {
            return self
                .find_result(root, inputs)
                .expect("the tree covers the state");
        }
        if let Some(cell) = self
            .cursor
            .filter(|&cell| self.forest.nodes[cell] == UNKNOWN)
        {
            self.forest.nodes[cell] = match result {
                Ok(()) => EMPTY,
                Err(Fault::Stopped) => UNKNOWN,
                Err(Fault::UnknownInput) => unreachable!("a speculation has no branch with a tree"),
                Err(fault) => FIRST_FAULT + fault as u32,
            };
        }
        result
    }

    /// Returns the cell of a new fork, and the first of the cells of its branches.
    pub fn record_fork(&mut self, branch_count: usize) -> Option<(usize, usize)> {
        let cell = self.cursor.filter(|_| !self.is_speculating)?;
        Some((cell, self.forest.follow_fork(cell, branch_count)))
    }

    /// Removes the fork in `cell` if all of its branches are empty.
    pub fn simplify_fork(&mut self, cell: usize, branch_cells: std::ops::Range<usize>) {
        if self.forest.nodes[branch_cells]
            .iter()
            .all(|&node| node == EMPTY)
        {
            self.forest.nodes[cell] = EMPTY;
        }
    }

    /// Returns the node of a fork over [`Inputs::list_elements`].
    pub fn record_each(&mut self, shape: usize, inputs: &Inputs) -> Option<usize> {
        Some(self.forest.follow_each(self.cursor?, shape, inputs))
    }

    /// Returns the result of the branch in `cell`, if its tree already covers `inputs`.
    #[inline]
    pub fn find_result(&mut self, cell: usize, inputs: &Inputs) -> Option<Fallible<()>> {
        match self.forest.traverse(cell, inputs, &mut self.steps) {
            Ok(()) => Some(Ok(())),
            Err(Stop::Fault(fault)) => Some(Err(fault)),
            Err(Stop::Unknown) => None,
        }
    }

    /// Starts a branch. Without `cell`, its queries continue the current path.
    #[inline]
    pub fn enter_branch(&mut self, cell: Option<usize>) {
        let depth = self.branches.len();
        let path_depth = cell.map_or(self.branches[depth - 1].1, |_| depth);
        self.cursor = cell.or(self.cursor);
        self.last_serial += 1;
        self.branches.push((self.last_serial, path_depth));
    }

    #[inline]
    pub fn leave_branch(&mut self) {
        self.branches.pop();
    }

    /// Returns the stamp for a result that may depend on the primed variables.
    #[inline]
    pub fn get_branch_stamp(&self) -> Stamp {
        self.create_stamp(self.branches.len() - 1)
    }

    /// Returns the stamp for a result that depends only on queries.
    #[inline]
    pub fn get_path_stamp(&self) -> Stamp {
        self.create_stamp(self.branches[self.branches.len() - 1].1)
    }

    #[inline]
    fn create_stamp(&self, depth: usize) -> Stamp {
        let serial = self.branches[depth].0;
        Stamp { depth, serial }
    }

    /// Whether `stamp` names an active branch other than the innermost one.
    #[inline]
    pub fn is_inherited(&self, stamp: Stamp) -> bool {
        stamp.depth + 1 < self.branches.len() && self.is_active(stamp)
    }

    #[inline]
    pub fn is_active(&self, stamp: Stamp) -> bool {
        (self.branches.get(stamp.depth)).is_some_and(|branch| branch.0 == stamp.serial)
    }
}
