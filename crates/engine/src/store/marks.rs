//! Which states of a shard are known to reach the goals of a batch of liveness properties.

use foldhash::HashMap;

/// Bit `i` of a mark stands for property `i` of the batch.
#[derive(Default)]
pub struct Marks {
    /// For each group, the mark that all its states have.
    groups: Vec<u8>,
    /// Further marks of single states, for 8 consecutive leaves at a time.
    states: HashMap<(u32, u32), [u8; 8]>,
}

impl Marks {
    pub fn new(group_count: u32) -> Self {
        Self {
            groups: vec![0; group_count as usize],
            states: HashMap::default(),
        }
    }

    #[inline]
    pub fn get_group_mark(&self, group: u32) -> u8 {
        self.groups[group as usize]
    }

    #[inline]
    pub fn get_state_mark(&self, group: u32, leaf: u32) -> u8 {
        let marks = self.states.get(&(group, leaf / 8));
        self.get_group_mark(group) | marks.map_or(0, |marks| marks[leaf as usize % 8])
    }

    pub fn add_group_mark(&mut self, group: u32, mark: u8) {
        self.groups[group as usize] |= mark;
    }

    pub fn add_state_mark(&mut self, group: u32, leaf: u32, mark: u8) {
        self.states.entry((group, leaf / 8)).or_default()[leaf as usize % 8] |= mark;
    }

    /// Forgets the marks of a state, and of its 7 neighbours, once their group has every mark.
    pub fn remove_state_marks(&mut self, group: u32, leaf: u32) {
        self.states.remove(&(group, leaf / 8));
    }
}
