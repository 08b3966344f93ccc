//! The interned event sets and dispatches of a space.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::label_step::LabelStep;
use crate::store::Interner;
use crate::term::{NO_LAYER, TermId, Terms};
use crate::{Predicate, RuleSelection};

/// The actions from which event sets derive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    /// Steps that leave the state unchanged are dropped.
    Rules(RuleSelection),
    Disjuncts(Predicate),
}

/// The actions of a source that begin in one layer or lower. Versions of a learned model share the
/// tables below the lowest action in which they differ, and so the memos of those layers.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct SourceTable {
    pub(super) keeps_conditions: bool,
    /// Those that begin in the layer itself.
    actions: Box<[TermId]>,
    /// The table of the next layer. `None` if this table has no action at all.
    pub(super) lower: Option<u32>,
}

pub struct Events {
    pub(super) table: u32,
    pub layer: usize,
    /// Sorted.
    pub(super) residuals: Box<[TermId]>,
    /// The bits of the label that the actions touch.
    pub(super) mask: u32,
    /// There is no action.
    pub is_empty: bool,
    /// One action is [`TermId::TRUE`].
    pub is_always_true: bool,
}

pub struct Dispatch {
    pub(super) key: u64,
    pub lower: u32,
    /// A pending step may also keep the label. `lower` has that case.
    pub changes: Box<[LabelStep]>,
}

pub struct EventStore {
    pub(super) tables: Interner<SourceTable>,
    events: Interner<Events>,
    pub(super) dispatches: Interner<Dispatch>,
    pub(super) heap_bytes: AtomicU64,
}

impl EventStore {
    pub fn new(shard_count: usize) -> Self {
        Self {
            tables: Interner::new(1),
            events: Interner::new(shard_count),
            dispatches: Interner::new(shard_count),
            heap_bytes: 0.into(),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.events.get_used_bytes()
            + self.dispatches.get_used_bytes()
            + self.heap_bytes.load(Relaxed)
    }

    #[inline(always)]
    pub fn get_events(&self, id: u32) -> &Events {
        self.events.get_value(id)
    }

    /// Returns the event set of the top layer.
    pub(super) fn create_top_events(
        &self,
        terms: &Terms,
        source: Source,
        mut actions: Vec<TermId>,
    ) -> u32 {
        actions.sort_unstable();
        actions.dedup();
        let mut layers: Vec<Vec<TermId>> = Vec::new();
        for &action in &actions {
            let layer = usize::from(terms.get_support(action).layer);
            if layer != NO_LAYER {
                layers.resize(layers.len().max(layer + 1), Vec::new());
                layers[layer].push(action);
            }
        }
        let intern_table = |lower, actions: &[TermId]| {
            let keeps_conditions = matches!(source, Source::Disjuncts(_));
            let create_table = || SourceTable {
                keeps_conditions,
                actions: actions.into(),
                lower,
            };
            let key = create_table();
            self.tables
                .intern_value(&key, |table| *table == key, create_table)
        };
        let table = (layers.iter()).rfold(intern_table(None, &[]), |lower, actions| {
            intern_table(Some(lower), actions)
        });
        let is_always_true = actions.contains(&TermId::TRUE);
        self.intern_events(
            terms,
            table,
            0,
            is_always_true.then_some(TermId::TRUE).as_slice(),
        )
    }

    pub(super) fn list_actions<'a>(
        &'a self,
        table: u32,
        residuals: &'a [TermId],
    ) -> impl Iterator<Item = TermId> {
        residuals
            .iter()
            .chain(&self.tables.get_value(table).actions)
            .copied()
    }

    pub(super) fn intern_events(
        &self,
        terms: &Terms,
        table: u32,
        layer: usize,
        residuals: &[TermId],
    ) -> u32 {
        let key = (table, layer, residuals);
        let create_events = || {
            self.heap_bytes
                .fetch_add(size_of_val(residuals) as u64, Relaxed);
            let supports = (self.list_actions(table, residuals))
                .map(|action| terms.get_support(action))
                .filter(|support| usize::from(support.layer) == layer);
            Events {
                table,
                layer,
                residuals: residuals.into(),
                mask: supports.fold(0, |mask, support| {
                    mask | support.read_mask | support.write_mask
                }),
                is_empty: residuals.is_empty() && self.tables.get_value(table).lower.is_none(),
                is_always_true: residuals.last() == Some(&TermId::TRUE),
            }
        };
        let has_key = |events: &Events| (events.table, events.layer, &*events.residuals) == key;
        self.events.intern_value(key, has_key, create_events)
    }
}
