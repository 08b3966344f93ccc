//! The values of tables: lists of effects and of further groups.

use rustc_hash::FxHashMap;

use crate::buffer::reserve_buffer;

/// The index in `Groups::lists`, and in the lowest bit that of the list.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct GroupId(pub u32);

/// The value of an entry without items.
pub const NO_ITEMS: u32 = 1;
/// A list is copied in blocks of this many items, so that most need no branch on their length.
const BLOCK_LENGTH: usize = 4;
const GROUP_FLAG: u32 = 1 << 31;

/// A part of the outcome of a task: an effect, a group, or the refutation of a predicate. In a nested tree, the node
/// of a step replaces an effect.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Item(pub u32);

impl Item {
    pub const REFUTED: Self = Self(!GROUP_FLAG);
    /// An evaluation error in a nested tree.
    pub const FAILED: Self = Self(!GROUP_FLAG - 1);

    pub fn from_group(id: GroupId) -> Self {
        Self(id.0 | GROUP_FLAG)
    }

    #[inline(always)]
    pub fn get_group(self) -> Option<GroupId> {
        self.0.checked_sub(GROUP_FLAG).map(GroupId)
    }
}

/// An item that one row of a batch reaches.
#[derive(Clone, Copy, Default)]
pub struct Firing {
    pub row: u32,
    pub item: Item,
}

/// A list whose buffer never shrinks.
#[derive(Clone, Default)]
pub struct Firings {
    buffer: Vec<Firing>,
    length: usize,
}

impl Firings {
    #[inline(always)]
    pub fn get_slice(&self) -> &[Firing] {
        &self.buffer[..self.length]
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.buffer[..])
    }

    #[inline(always)]
    pub fn truncate(&mut self, length: usize) {
        self.length = length;
    }

    #[inline(always)]
    pub fn push(&mut self, row: u32, item: Item) {
        self.length += 1;
        reserve_buffer(&mut self.buffer, self.length)[self.length - 1] = Firing { row, item };
    }

    /// Removes the firings from index `start` on that are in the sorted `rows`.
    pub fn remove_rows(&mut self, start: usize, rows: &[u32]) {
        self.buffer.truncate(self.length);
        let is_removed = |firing: &mut Firing| rows.binary_search(&firing.row).is_ok();
        self.buffer.extract_if(start.., is_removed).for_each(drop);
        self.length = self.buffer.len();
    }
}

/// Distinct lists of items. A value of a table is the index of the header of one.
#[derive(Clone)]
pub struct ItemLists {
    /// Per list a header, which is twice its length plus whether it has a group, and its items. One
    /// block of padding follows the last.
    words: Vec<u32>,
    values: FxHashMap<Box<[Item]>, u32>,
}

impl Default for ItemLists {
    fn default() -> Self {
        Self {
            words: vec![0; NO_ITEMS as usize + 1 + BLOCK_LENGTH],
            values: FxHashMap::from_iter([(Box::default(), NO_ITEMS)]),
        }
    }
}

impl ItemLists {
    pub fn count_bytes(&self) -> usize {
        8 * self.words.capacity() + 25 * self.values.capacity()
    }

    /// Returns the value of the list `items`.
    pub fn intern_list(&mut self, items: &[Item]) -> u32 {
        self.values.get(items).copied().unwrap_or_else(|| {
            let value = self.words.len() - BLOCK_LENGTH;
            let has_group = items.iter().any(|item| item.get_group().is_some());
            self.words.truncate(value);
            (self.words).push(2 * items.len() as u32 + u32::from(has_group));
            (self.words).extend(items.iter().map(|item| item.0).chain([0; BLOCK_LENGTH]));
            self.values.insert(items.into(), value as u32);
            value as u32
        })
    }

    #[inline(always)]
    pub fn get_items(&self, value: u32) -> impl DoubleEndedIterator<Item = Item> {
        let length = self.words[value as usize] as usize / 2;
        (self.words[value as usize + 1..][..length].iter()).map(|&item| Item(item))
    }

    /// Appends the list `value` to `firings`. Returns whether it has a group.
    #[inline(always)]
    pub fn append_items(&self, value: u32, row: u32, firings: &mut Firings) -> bool {
        let (header, mut source) = (self.words[value as usize], value as usize + 1);
        let (mut target, end) = (firings.length, firings.length + header as usize / 2);
        let buffer = reserve_buffer(&mut firings.buffer, end + BLOCK_LENGTH);
        loop {
            let items = &self.words[source..source + BLOCK_LENGTH];
            for (firing, &item) in buffer[target..target + BLOCK_LENGTH].iter_mut().zip(items) {
                let item = Item(item);
                *firing = Firing { row, item };
            }
            (source, target) = (source + BLOCK_LENGTH, target + BLOCK_LENGTH);
            if target >= end {
                firings.length = end;
                return header & 1 != 0;
            }
        }
    }
}
