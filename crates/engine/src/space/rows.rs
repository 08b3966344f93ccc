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
use crate::cpu::prefetch_element;
use crate::error::Interruption;

const MAX_CLASS_COUNT: usize = 64;
/// The cache is cleared when its rows take this many words.
const MAX_WORD_COUNT: usize = 1 << 22;
/// The leaf's prehash (2 words) and value, and the transition count with the deadlock flag.
const HEADER_LENGTH: usize = 4;

/// Index of a table of rows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Class(usize);

impl Class {
    /// Cores without a class. Their rows hold no successors, and leave the local rules possible.
    const UNMEMOIZED: Self = Self(0);
    const WITHOUT_SYMMETRY: Self = Self(1);
}

/// For one word of a rule set: the rules that half of a state allows, and those that it forces.
pub type GuardMasks = [u64; 2];

pub struct Row<'a> {
    pub leaf_prehash: u128,
    pub leaf_value: u64,
    masks: &'a [GuardMasks],
    /// For each local rule that fires: the successor's entry, and the rule.
    pub transitions: &'a [[u32; 2]],
    pub prevents_deadlock: bool,
}

impl Row<'_> {
    /// Iterates over the words of the set of rules that are not memoized and may be enabled.
    #[inline(always)]
    pub fn iterate_candidates(&self, core_masks: &[GuardMasks]) -> impl Iterator<Item = u64> {
        let masks = self.masks.iter().zip(core_masks);
        masks.map(|(leaf, core)| leaf[0] & core[0] | leaf[1] | core[1])
    }

    /// Iterates over the rules of that set.
    #[inline(always)]
    pub fn iterate_rules(&self, core_masks: &[GuardMasks]) -> impl Iterator<Item = usize> {
        iterate_bits(self.iterate_candidates(core_masks))
    }
}

/// The rows of some states of one group, and the core's half of the guards.
#[derive(Clone, Copy)]
pub struct GroupRows<'a> {
    pub core_masks: &'a [GuardMasks],
    offsets: &'a [u32],
    words: &'a [u64],
}

impl<'a> GroupRows<'a> {
    /// Iterates over the rows, in the order of the leaves that were loaded.
    #[inline(always)]
    pub fn iterate_rows(self) -> impl Iterator<Item = Row<'a>> {
        self.offsets.iter().map(move |&offset| {
            let words = &self.words[offset as usize..];
            let (header, rest) = words
                .split_first_chunk::<HEADER_LENGTH>()
                .expect("a row has a header");
            let (masks, rest) = rest.split_at(2 * self.core_masks.len());
            Row {
                leaf_prehash: u128::from(header[0]) | u128::from(header[1]) << 64,
                leaf_value: header[2],
                masks: bytemuck::cast_slice(masks),
                transitions: bytemuck::cast_slice(&rest[..header[3] as usize / 2]),
                prevents_deadlock: header[3] % 2 == 1,
            }
        })
    }
}

#[derive(Clone, Default)]
struct ClassTable {
    /// For each leaf, the position of its row in `RowCache::words`; 0 if it has none yet.
    offsets: Vec<u32>,
    /// For each leaf, the size of its states' orbits; 0 if unknown or too large.
    orbit_sizes: Vec<u32>,
}

pub struct RowCache {
    space: Arc<Space>,
    /// The stabilizer of each class from index 2.
    stabilizers: Vec<u64>,
    tables: Vec<ClassTable>,
    words: Vec<u64>,
    loaded_offsets: Vec<u32>,
    core_masks: Vec<GuardMasks>,
    possible: Vec<u64>,
    failing: Vec<u64>,
    state: Vec<u64>,
    successor: Vec<u64>,
}

impl RowCache {
    pub fn new(space: Arc<Space>) -> Self {
        Self {
            stabilizers: Vec::new(),
            tables: vec![ClassTable::default(); 2],
            words: vec![0],
            loaded_offsets: Vec::new(),
            core_masks: vec![[0; 2]; space.plan.order.rule_word_count],
            possible: space.create_rule_set(),
            failing: space.create_rule_set(),
            state: space.create_state(),
            successor: space.create_state(),
            space,
        }
    }

    #[inline(always)]
    pub fn classify_core(&mut self, core: &[u64]) -> Class {
        let Some(canonicalizer) = &self.space.plan.canonicalizer else {
            return Class::WITHOUT_SYMMETRY;
        };
        let is_useful = self.space.generation == 0 && self.space.split.leaf_bits > 0;
        match is_useful
            .then(|| canonicalizer.classify_core(core))
            .flatten()
        {
            Some(stabilizer) => self.intern_stabilizer(stabilizer),
            None => Class::UNMEMOIZED,
        }
    }

    fn intern_stabilizer(&mut self, stabilizer: u64) -> Class {
        match self
            .stabilizers
            .iter()
            .position(|&known| known == stabilizer)
        {
            Some(index) => Class(2 + index),
            None if self.stabilizers.len() == MAX_CLASS_COUNT => Class::UNMEMOIZED,
            None => {
                self.stabilizers.push(stabilizer);
                self.tables.push(ClassTable::default());
                Class(self.tables.len() - 1)
            }
        }
    }

    /// Returns the rows of reachable states with one core. Of the rules that are not memoized,
    /// those outside `rules` may be left out of the candidates.
    #[inline(always)]
    pub fn load_rows(
        &mut self,
        core: &[u64],
        leaf_ids: impl Iterator<Item = u32>,
        rules: &[u64],
        leaves: &mut LeafTable,
        covers: &mut [u8],
    ) -> Result<GroupRows<'_>, Interruption> {
        if self.words.len() > MAX_WORD_COUNT {
            self.words.truncate(1);
            self.tables
                .iter_mut()
                .for_each(|table| table.offsets.clear());
        }
        let class = self.classify_core(core);
        self.loaded_offsets.clear();
        for leaf in leaf_ids {
            let offset = match self.tables[class.0].offsets.get(leaf as usize) {
                Some(&offset) if offset != 0 => offset,
                _ => self.compute_row(class, core, leaf, leaves, covers)?,
            };
            prefetch_element(&self.words, offset as usize);
            prefetch_element(&self.words, offset as usize + 8);
            self.loaded_offsets.push(offset);
        }
        (self.space.filters).filter_rules(Part::Core, core, &mut self.possible, &mut self.failing);
        for (index, masks) in self.core_masks.iter_mut().enumerate() {
            let (possible, failing) = (self.possible[index], self.failing[index]);
            // A local rule that fails does so in the leaf's half too.
            *masks = [
                (possible | failing) & rules[index],
                failing & !self.space.local_rules[index],
            ];
        }
        Ok(GroupRows {
            core_masks: &self.core_masks,
            offsets: &self.loaded_offsets,
            words: &self.words,
        })
    }

    /// Returns the number of concrete states that a state stands for.
    #[inline(always)]
    pub fn count_orbit(
        &mut self,
        class: Class,
        core: &[u64],
        leaf: u32,
        leaves: &mut LeafTable,
    ) -> u128 {
        let known_size = get_or_extend(&mut self.tables[class.0].orbit_sizes, leaf);
        if *known_size != 0 {
            return (*known_size).into();
        }
        (self.space.split).join_state(core, leaves.get_leaf(leaf).value, &mut self.state);
        let canonicalizer = self.space.plan.canonicalizer.as_ref();
        let size = canonicalizer.map_or(1, |canonicalizer| canonicalizer.count_orbit(&self.state));
        if class != Class::UNMEMOIZED {
            *known_size = size.try_into().unwrap_or(0);
        }
        size
    }

    #[cold]
    fn compute_row(
        &mut self,
        class: Class,
        core: &[u64],
        id: u32,
        leaves: &mut LeafTable,
        covers: &mut [u8],
    ) -> Result<u32, Interruption> {
        let (space, leaf) = (&*self.space, *leaves.get_leaf(id));
        space.split.join_state(core, leaf.value, &mut self.state);
        (space.filters).filter_rules(
            Part::Leaf,
            &self.state,
            &mut self.possible,
            &mut self.failing,
        );
        let mut transitions = Vec::new();
        let mut prevents_deadlock = false;
        let local_rules = iterate_bits(space.local_rules.iter().copied());
        for rule in local_rules.filter(|_| class != Class::UNMEMOIZED) {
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
        let count_and_flag = 2 * transitions.len() as u64 + u64::from(prevents_deadlock);
        (self.words).extend([
            leaf.prehash as u64,
            (leaf.prehash >> 64) as u64,
            leaf.value,
            count_and_flag,
        ]);
        let masks = self.possible.iter().zip(&self.failing);
        (self.words).extend(masks.flat_map(|(&possible, &failing)| [possible, failing]));
        (self.words).extend(transitions.into_iter().map(bytemuck::cast::<_, u64>));
        *get_or_extend(&mut self.tables[class.0].offsets, id) = offset;
        Ok(offset)
    }
}

#[inline(always)]
fn get_or_extend(values: &mut Vec<u32>, leaf: u32) -> &mut u32 {
    if values.len() <= leaf as usize {
        values.resize(leaf as usize + 1, 0);
    }
    &mut values[leaf as usize]
}
