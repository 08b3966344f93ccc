//! Follows a [composite node](CompositeNode) without a table: its parts have tables of their own.

use smallvec::SmallVec;

use super::flags::FlagReader;
use super::forks::FlagFork;
use super::group::{Mode, Site};
use super::items::{GroupId, Item};
use super::learning::Groups;
use super::{RowBatch, TableContext};
use crate::fault::{Fault, grow_stack};
use crate::layout::Halt;
use crate::memo::{CompositeNode, ElementList};
use crate::planted::PlantedFault;

#[derive(Clone)]
pub enum Composite {
    /// Its node, and the item of each cell of that, once it is known.
    Condition(usize, [Option<Option<Item>>; 4]),
    /// The same, for the cell of its fork.
    Collection(usize, Option<Option<Item>>),
    /// It is `None` only while it is followed.
    FlagFork(Option<Box<FlagFork>>),
    /// The node of a fork over elements that have no flags.
    Fork(usize),
}

impl Composite {
    pub fn new(node: CompositeNode, site: Site, context: &TableContext) -> Self {
        match node {
            CompositeNode::Condition(node) => Self::Condition(node, [None; 4]),
            CompositeNode::Collection(node) => Self::Collection(node, None),
            CompositeNode::Each(node, shape) => match FlagReader::new(context, shape, false) {
                Some(flags) => Self::FlagFork(Some(FlagFork::new(node, site, flags).into())),
                None => Self::Fork(node),
            },
        }
    }

    pub fn count_bytes(&self) -> usize {
        match self {
            Self::FlagFork(Some(fork)) => fork.count_bytes(),
            _ => 0,
        }
    }
}

/// How a nested tree has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Complete,
    Refuted,
    Failed,
}

impl Groups {
    /// Pushes to `stack` what the composite node of a group leads to in one row of `batch`, in reverse order.
    #[inline]
    pub fn follow_composite(
        &mut self,
        id: GroupId,
        context: &mut TableContext,
        row: (RowBatch, u32),
    ) -> Result<(), Halt> {
        let (site, start) = (self[id].site, self.stack.len());
        let nested_site = Site {
            is_nested: true,
            ..site
        };
        match self.get_composite(id) {
            Composite::FlagFork(fork) => {
                let mut fork = fork.take().expect("a tree has no cycle");
                let result = self.visit_fork_items(&mut fork, context, row, |groups, item| {
                    groups.stack.push(item)
                });
                self.return_fork(id, fork);
                result?;
            }
            &mut Composite::Fork(node) => self.push_element_items(site, node, context, row)?,
            &mut Composite::Condition(_, items) => {
                let root =
                    items[0].map_or_else(|| self.resolve_part(id, 0, nested_site, context), Ok)?;
                let mut has_step = false;
                let index =
                    match self.follow_nested_tree(root, context, row, |_| has_step = true)? {
                        Ending::Complete => 1 + usize::from(has_step),
                        Ending::Refuted => 2,
                        Ending::Failed => 3,
                    };
                let item =
                    items[index].map_or_else(|| self.resolve_part(id, index, site, context), Ok)?;
                self.stack.extend(item);
            }
            &mut Composite::Collection(node, root) => {
                let root =
                    root.map_or_else(|| self.resolve_part(id, 0, nested_site, context), Ok)?;
                let mut steps = SmallVec::<[u32; 8]>::new();
                let ending = self.follow_nested_tree(root, context, row, |it| steps.push(it))?;
                let forest = context.runner.get_forest();
                let elements = steps.iter().map(|&it| forest.get_step(it).get_element());
                let cell = match ending {
                    Ending::Complete => {
                        forest.find_collection_cell(node, &ElementList::from_iter(elements))?
                    }
                    Ending::Refuted => return Err(Fault::Refuted.into()),
                    Ending::Failed => node + 2,
                };
                let item = self.resolve_cell(site, cell, context)?;
                self.stack.extend(item);
            }
        }
        self.stack[start..].reverse();
        Ok(())
    }

    /// Takes the fork of a group, if it has one, until [`Self::return_fork`].
    #[inline(always)]
    pub fn take_fork(&mut self, id: GroupId) -> Option<Box<FlagFork>> {
        match &mut self[id].mode {
            Mode::Composite(Composite::FlagFork(fork)) => fork.take(),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn return_fork(&mut self, id: GroupId, fork: Box<FlagFork>) {
        if let Composite::FlagFork(it) = self.get_composite(id) {
            *it = Some(fork);
        }
    }

    #[inline(always)]
    fn get_composite(&mut self, id: GroupId) -> &mut Composite {
        match &mut self[id].mode {
            Mode::Composite(composite) => composite,
            _ => unreachable!("a composite group stays one"),
        }
    }

    /// Resolves and keeps the item of the cell with `index` of a condition or a collection.
    #[cold]
    fn resolve_part(
        &mut self,
        id: GroupId,
        index: usize,
        site: Site,
        context: &mut TableContext,
    ) -> Result<Option<Item>, Halt> {
        let (&mut Composite::Condition(node, _) | &mut Composite::Collection(node, _)) =
            self.get_composite(id)
        else {
            unreachable!("a fork has no such cells");
        };
        let item = self.resolve_cell(site, node + 1 + index, context)?;
        match self.get_composite(id) {
            Composite::Condition(_, items) => items[index] = Some(item),
            Composite::Collection(_, root) => *root = Some(item),
            _ => {}
        }
        Ok(item)
    }

    /// Calls `visit_step` on the node of each step that the nested tree of the item `root` reaches, in order.
    #[inline(always)]
    fn follow_nested_tree(
        &mut self,
        root: Option<Item>,
        context: &mut TableContext,
        (batch, row): (RowBatch, u32),
        mut visit_step: impl FnMut(u32),
    ) -> Result<Ending, Halt> {
        let start = self.stack.len();
        self.stack.extend(root);
        while self.stack.len() > start {
            let item = self.stack.pop().expect("the stack is not empty");
            let ending = match (item, item.get_group()) {
                (_, Some(group)) => {
                    self[group].lookup_count += 1;
                    self.inner_lookup_count += 1;
                    match self[group].table.guess_value(batch.get_row(row)) {
                        0 => grow_stack(|| self.push_items(group, context, batch, row))?,
                        value => self.stack.extend(self.item_lists.get_items(value).rev()),
                    }
                    continue;
                }
                (Item::REFUTED, _) if PlantedFault::IgnoredRefutation.is_planted() => continue,
                (Item::REFUTED, _) => Ending::Refuted,
                (Item::FAILED, _) => Ending::Failed,
                (Item(step), _) => {
                    visit_step(step);
                    continue;
                }
            };
            self.stack.truncate(start);
            return Ok(ending);
        }
        Ok(Ending::Complete)
    }
}

/// Returns the mode of a group whose root is in `cell`, if that has a composite node.
pub fn create_composite_mode(site: Site, cell: usize, context: &TableContext) -> Option<Mode> {
    let node = context.runner.get_forest().find_composite_node(cell)?;
    Some(Mode::Composite(Composite::new(node, site, context)))
}
