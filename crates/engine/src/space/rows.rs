//! One thread's memo of what depends on the leaf alone.
//!
//! A *row* holds a leaf's successors under the local rules, and the leaf's half of the guards of
//! the other rules. Under symmetry the successors also depend on the stabilizer of the core, so
//! there is one table of rows per class of cores.

use std::sync::Arc;

use fleetcheck_model::{Outcome, Part};

use super::{LeafTable, Space};
use crate::DeadlockMode;
use crate::bits::{clear_bit, iterate_bits, set_bit};
use crate::error::Interruption;

const MAX_CLASS_COUNT: usize = 64;
/// The cache is cleared when its rows take this many words.
const MAX_WORD_COUNT: usize = 1 << 22;

/// Index of a table of rows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Class(usize);

impl Class {
    /// Cores without a class. Their rows hold no successors, and leave the local rules possible.
    const UNMEMOIZED: Self = Self(0);
    const WITHOUT_SYMMETRY: Self = Self(1);
}

#[derive(Clone, Copy, Default)]
struct RowHandle {
    /// Position in `RowCache::words`; 0 if the row has not been computed.
    offset: u32,
    transition_count: u32,
    /// The orbit size of the states with this class and leaf; 0 if unknown or too large.
    orbit_size: u32,
    prevents_deadlock: bool,
}

pub struct Row<'a> {
    /// For each word of a rule set: the rules that the leaf allows, and those that it forces.
    masks: &'a [[u64; 2]],
    /// For each local rule that fires: the successor's entry, and the rule.
    pub transitions: &'a [[u32; 2]],
    pub prevents_deadlock: bool,
}

impl Row<'_> {
    /// Iterates over the words of the set of rules that are not memoized and may be enabled.
    #[inline]
    pub fn iterate_candidates(&self, core_masks: &[[u64; 2]]) -> impl Iterator<Item = u64> {
        let masks = self.masks.iter().zip(core_masks);
        masks.map(|(leaf, core)| leaf[0] & core[0] | leaf[1] | core[1])
    }

    /// Iterates over the rules of that set.
    #[inline]
    pub fn iterate_rules(&self, core_masks: &[[u64; 2]]) -> impl Iterator<Item = usize> {
        iterate_bits(self.iterate_candidates(core_masks))
    }
}

pub struct RowCache {
    space: Arc<Space>,
    /// The stabilizer of each class from index 2.
    stabilizers: Vec<u64>,
    tables: Vec<Vec<RowHandle>>,
    words: Vec<u64>,
    possible: Vec<u64>,
    failing: Vec<u64>,
    state: Vec<u64>,
    successor: Vec<u64>,
}

impl RowCache {
    pub fn new(space: Arc<Space>) -> Self {
        Self {
            stabilizers: Vec::new(),
            tables: vec![Vec::new(); 2 + MAX_CLASS_COUNT],
            words: vec![0],
            possible: space.create_rule_set(),
            failing: space.create_rule_set(),
            state: space.create_state(),
            successor: space.create_state(),
            space,
        }
    }

    #[inline]
    pub fn classify_core(&mut self, core: &[u64]) -> Class {
        let Some(canonicalizer) = &self.space.plan.canonicalizer else {
            return Class::WITHOUT_SYMMETRY;
        };
        let is_useful = self.space.generation == 0 && self.space.split.leaf_bits > 0;
        let Some(stabilizer) = is_useful
            .then(|| canonicalizer.classify_core(core))
            .flatten()
        else {
            return Class::UNMEMOIZED;
        };
        let known = self.stabilizers.iter().position(|&s| s == stabilizer);
        if known.is_none() && self.stabilizers.len() == MAX_CLASS_COUNT {
            return Class::UNMEMOIZED;
        }
        Class(
            2 + known.unwrap_or_else(|| {
                self.stabilizers.push(stabilizer);
                self.stabilizers.len() - 1
            }),
        )
    }

    /// Overwrites `masks` with the core's half of the guards, for [`Row::iterate_candidates`].
    #[inline]
    pub fn filter_core(&mut self, core: &[u64], masks: &mut [[u64; 2]]) {
        (self.space.filters).filter_rules(Part::Core, core, &mut self.possible, &mut self.failing);
        let words = self.possible.iter().zip(&self.failing);
        for ((mask, (possible, failing)), local) in
            masks.iter_mut().zip(words).zip(&self.space.local_rules)
        {
            // A local rule that fails does so in the leaf's half too.
            *mask = [possible | failing, failing & !local];
        }
    }

    /// Returns the row of a reachable state, whose core has class `class`.
    #[inline]
    pub fn get_row(
        &mut self,
        class: Class,
        core: &[u64],
        leaf: u32,
        leaves: &mut LeafTable,
        covers: &mut [u8],
    ) -> Result<Row<'_>, Interruption> {
        let handle = match self.tables[class.0].get(leaf as usize) {
            Some(&handle) if handle.offset != 0 => handle,
            _ => self.compute_row(class, core, leaf, leaves, covers)?,
        };
        let (masks, rest) = self.words[handle.offset as usize..].split_at(2 * self.possible.len());
        Ok(Row {
            masks: bytemuck::cast_slice(masks),
            transitions: bytemuck::cast_slice(&rest[..handle.transition_count as usize]),
            prevents_deadlock: handle.prevents_deadlock,
        })
    }

    /// Returns the number of concrete states that a state stands for.
    #[inline]
    pub fn count_orbit(
        &mut self,
        class: Class,
        core: &[u64],
        leaf: u32,
        leaves: &mut LeafTable,
    ) -> u128 {
        let known_size = self.get_handle(class, leaf).orbit_size;
        if known_size != 0 {
            return known_size.into();
        }
        self.load_state(core, leaves.get_leaf(leaf).value);
        let canonicalizer = self.space.plan.canonicalizer.as_ref();
        let size = canonicalizer.map_or(1, |canonicalizer| canonicalizer.count_orbit(&self.state));
        if class != Class::UNMEMOIZED {
            self.get_handle(class, leaf).orbit_size = size.try_into().unwrap_or(0);
        }
        size
    }

    #[inline]
    fn get_handle(&mut self, class: Class, leaf: u32) -> &mut RowHandle {
        let table = &mut self.tables[class.0];
        if table.len() <= leaf as usize {
            table.resize(leaf as usize + 1, RowHandle::default());
        }
        &mut table[leaf as usize]
    }

    fn load_state(&mut self, core: &[u64], leaf_value: u64) {
        self.space
            .split
            .join_state(core, leaf_value, &mut self.state);
    }

    #[cold]
    fn compute_row(
        &mut self,
        class: Class,
        core: &[u64],
        leaf: u32,
        leaves: &mut LeafTable,
        covers: &mut [u8],
    ) -> Result<RowHandle, Interruption> {
        if self.words.len() > MAX_WORD_COUNT {
            self.words.truncate(1);
            self.tables.iter_mut().for_each(Vec::clear);
        }
        self.load_state(core, leaves.get_leaf(leaf).value);
        let space = &*self.space;
        (space.filters).filter_rules(
            Part::Leaf,
            &self.state,
            &mut self.possible,
            &mut self.failing,
        );
        let mut transitions = Vec::new();
        let mut prevents_deadlock = false;
        for rule in
            iterate_bits(space.local_rules.iter().copied()).filter(|_| class != Class::UNMEMOIZED)
        {
            clear_bit(&mut self.possible, rule);
            clear_bit(&mut self.failing, rule);
            match space.fire_rule(rule, &self.state, &mut self.successor, covers) {
                Outcome::Disabled => {}
                // These outcomes are rare, so the rule is fired again each time.
                Outcome::Pruned | Outcome::Failed(_) => set_bit(&mut self.failing, rule),
                Outcome::Fired => {
                    prevents_deadlock |= space.problem.deadlock == DeadlockMode::Stuck
                        || self.successor != self.state;
                    let tag = space.canonicalize_state(&mut self.successor, Some(rule));
                    let next = leaves.intern_leaf(space.split.take_leaf(&mut self.successor))?;
                    assert_eq!(self.successor, core, "local rule {rule} changed the core");
                    transitions.push([space.format.create_entry(next, tag), rule as u32]);
                }
            }
        }
        let offset = self.words.len() as u32;
        let masks = self.possible.iter().zip(&self.failing);
        (self.words).extend(masks.flat_map(|(&possible, &failing)| [possible, failing]));
        (self.words).extend(
            transitions
                .iter()
                .map(|&pair| bytemuck::cast::<_, u64>(pair)),
        );
        let handle = self.get_handle(class, leaf);
        *handle = RowHandle {
            offset,
            transition_count: transitions.len() as u32,
            prevents_deadlock,
            ..*handle
        };
        Ok(*handle)
    }
}
