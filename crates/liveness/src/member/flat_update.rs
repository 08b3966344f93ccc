//! Changes the region and the open states of a flat block, 64 nodes at a time.

use fleetcheck_model::iterate_bits;

use super::Round;
use super::block::BlockView;
use super::selector::{BlockSelector, EdgeFilter, Selector};
use super::threads::Worker;
use crate::operation::{Operation, Register, Target};
use crate::space::Column;
use crate::{NodeSpace, Result};

/// An [`Operation`] whose conditions are resolved for one graph.
pub enum FlatUpdate {
    Restrict {
        scope: Register,
        selector: Selector,
        included: Option<Register>,
    },
    /// Opens the states of the region that satisfy `due` and have no edge of `action` into the register.
    Open {
        due: Selector,
        action: Option<(EdgeFilter, Register)>,
    },
    OpenOutside(Register),
    Close(EdgeFilter),
    Remove(Selector),
    Trim {
        steps: EdgeFilter,
        must_move: Selector,
    },
}

impl FlatUpdate {
    /// Returns `None` unless the space is flat, and `operation` needs only edges and predicates.
    pub fn new<S: NodeSpace>(space: &S, operation: &Operation) -> Option<Self> {
        Some(match *operation {
            _ if !S::IS_FLAT => return None,
            Operation::Restrict {
                scope,
                ref condition,
                included,
            } => Self::Restrict {
                scope,
                selector: Selector::new(space, condition),
                included,
            },
            Operation::Open {
                ref target,
                ref steps,
            } => match *target {
                Target::In(register) => Self::OpenOutside(register),
                Target::Takes(ref classes, scope) => Self::Open {
                    due: Selector::All(Vec::new()),
                    action: Some((EdgeFilter::new(space, steps, classes), scope)),
                },
                Target::Satisfies(ref obligation, scope) => Self::Open {
                    due: Selector::new(space, &obligation.due),
                    action: (obligation.action)
                        .map(|class| (EdgeFilter::new(space, steps, &[class]), scope)),
                },
                Target::State(_) | Target::Goal(_) => return None,
            },
            Operation::Close { ref steps, .. } => Self::Close(EdgeFilter::new(space, steps, &[])),
            Operation::Remove(ref condition) => Self::Remove(Selector::new(space, condition)),
            Operation::Trim {
                ref steps,
                ref must_move,
                ..
            } => Self::Trim {
                steps: EdgeFilter::new(space, steps, &[]),
                must_move: Selector::new(space, must_move),
            },
            _ => return None,
        })
    }

    /// A closure and a trimming visit the nodes one by one, in the given order, so that a chain ends in one sweep.
    pub fn update_block<S: NodeSpace>(
        &self,
        worker: &mut Worker<S>,
        round: Round<S>,
        block: usize,
        is_ascending: bool,
    ) -> Result {
        let (graph, range) = (round.graph, round.graph.get_block_range(block));
        let (view, word_length) = (
            BlockView::new(round, range.start),
            range.len().min(64) as u32,
        );
        let get_column = |register| {
            graph
                .get_column(register)
                .as_bits()
                .expect("the space is flat")
        };
        let (regions, opens) = (get_column(Register::Region), get_column(Register::Open));
        let Worker {
            context,
            report,
            has_changed,
            visit_count,
            ..
        } = worker;
        let mut selector = BlockSelector::new(round, &view, context);
        let word_count = range.len() as u32 / word_length;
        for word in (0..word_count).map(|it| {
            if is_ascending {
                it
            } else {
                word_count - 1 - it
            }
        }) {
            let (offset, first_node) = (word * word_length, range.start + word * word_length);
            let load_bits = |register| get_column(register).load_bits(first_node, word_length);
            let (region, open) = (load_bits(Register::Region), load_bits(Register::Open));
            let iterate_nodes = |mask: u64| {
                let bits = iterate_bits(if is_ascending {
                    mask
                } else {
                    mask.reverse_bits()
                });
                bits.map(move |bit| {
                    if is_ascending {
                        bit as u32
                    } else {
                        63 - bit as u32
                    }
                })
            };
            // Takes the bits that change.
            let mut toggle_nodes = |region_changes: u64, open_changes: u64| {
                if region_changes | open_changes != 0 {
                    regions.toggle_bits(first_node, region_changes);
                    opens.toggle_bits(first_node, open_changes);
                    graph.record_changes(first_node, region_changes | open_changes);
                    *has_changed = true;
                    report.has_removed |= region_changes != 0;
                }
            };
            *visit_count += if matches!(self, Self::Close(_) | Self::Remove(_)) {
                open
            } else {
                region
            }
            .count_ones() as usize;
            match *self {
                Self::Restrict {
                    scope,
                    selector: ref condition,
                    included,
                } => {
                    let selected = selector.select_nodes(condition, offset, load_bits(scope))?;
                    toggle_nodes(region ^ (selected | included.map_or(0, load_bits)), open);
                }
                Self::Remove(ref condition) => {
                    toggle_nodes(selector.select_nodes(condition, offset, open)?, open)
                }
                _ if region == 0 => {}
                Self::OpenOutside(register) => {
                    toggle_nodes(0, open ^ region & !load_bits(register))
                }
                Self::Open {
                    ref due,
                    ref action,
                } => {
                    let (due, mut taken) = (selector.select_nodes(due, offset, region)?, 0);
                    if let Some((filter, scope)) = action {
                        let targets = get_column(*scope);
                        taken = filter
                            .select_sources(&view.get_edges()?, offset, due, |it| targets.load(it));
                    }
                    toggle_nodes(0, open ^ due & !taken);
                    report.is_due |= due != 0;
                    report.is_taken |= taken != 0;
                }
                Self::Close(ref steps) => {
                    let edges = view.get_edges()?;
                    for bit in iterate_nodes(open) {
                        if steps.has_edge(&edges, offset + bit, |it| {
                            !opens.load(it) && regions.load(it)
                        }) {
                            toggle_nodes(0, 1 << bit);
                        }
                    }
                }
                Self::Trim {
                    ref steps,
                    ref must_move,
                } => {
                    let edges = view.get_edges()?;
                    toggle_nodes(0, open);
                    for bit in iterate_nodes(region) {
                        if !steps.has_edge(&edges, offset + bit, |it| regions.load(it)) {
                            toggle_nodes(selector.select_nodes(must_move, offset, 1 << bit)?, 0);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
