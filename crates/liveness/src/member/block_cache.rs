//! Random access to the blocks of a graph, of which any may be on disk.

use std::collections::VecDeque;
use std::rc::Rc;

use super::Round;
use super::block::BlockView;
use crate::{NodeSpace, Result};

pub struct BlockCache<'r, S: NodeSpace> {
    round: Round<'r, S>,
    /// By block.
    views: Vec<Option<Rc<BlockView<'r, S>>>>,
    /// The index and the bytes of each spilled block in `views`, oldest first.
    loaded: VecDeque<(usize, usize)>,
    loaded_bytes: usize,
    max_bytes: usize,
    /// The number of reads of spilled blocks.
    pub load_count: usize,
}

impl<'r, S: NodeSpace> BlockCache<'r, S> {
    /// The cache holds spilled blocks up to `max_bytes`, and one more.
    pub fn new(round: Round<'r, S>, max_bytes: usize) -> Self {
        Self {
            round,
            views: vec![None; round.graph.blocks.len()],
            loaded: VecDeque::new(),
            loaded_bytes: 0,
            max_bytes,
            load_count: 0,
        }
    }

    #[inline]
    pub fn get_view(&mut self, node: u32) -> Result<Rc<BlockView<'r, S>>> {
        let index = (node >> self.round.graph.block_shift) as usize;
        match &self.views[index] {
            Some(view) => Ok(Rc::clone(view)),
            None => self.insert_view(index, node),
        }
    }

    #[cold]
    fn insert_view(&mut self, index: usize, node: u32) -> Result<Rc<BlockView<'r, S>>> {
        let view = Rc::new(BlockView::new(self.round, node));
        if !self.round.graph.blocks[index].is_resident() {
            self.round.space.get_problem().check_stop()?;
            while self.loaded_bytes > self.max_bytes
                && let Some((oldest, byte_count)) = self.loaded.pop_front()
            {
                self.views[oldest] = None;
                self.loaded_bytes -= byte_count;
            }
            let byte_count =
                size_of_val(view.get_packed_cores()?) + size_of_val(view.get_edge_bytes()?);
            self.loaded.push_back((index, byte_count));
            self.loaded_bytes += byte_count;
            self.load_count += 1;
        }
        self.views[index] = Some(Rc::clone(&view));
        Ok(view)
    }
}
