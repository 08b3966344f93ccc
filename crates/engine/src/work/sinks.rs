//! Finds the *sinks* of the local rules: the least leaf of each terminal strongly connected
//! component. Local rules lead from every state of a group to one of its sinks.

use foldhash::HashMap;
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};

use super::Worker;
use crate::error::RoundResult;
use crate::space::Class;
use crate::store::GroupTable;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Role {
    #[default]
    Unknown,
    Other,
    Sink,
}

/// For each class, the role of each leaf. A leaf with a known role has only such successors.
#[derive(Default)]
pub struct SinkCache(HashMap<Class, Vec<Role>>);

impl Worker {
    /// Overwrites `sinks` with the sinks of a group.
    pub(super) fn find_sinks(
        &mut self,
        table: &GroupTable,
        group: u32,
        sinks: &mut Vec<u32>,
    ) -> RoundResult {
        let core = table.get_core(group);
        let class = self.rows.classify_core(core);
        let mut roles = self.sinks.0.remove(&class).unwrap_or_default();
        sinks.clear();
        table.for_each_leaf(group, |leaf| {
            if roles.get(leaf as usize) != Some(&Role::Other) {
                sinks.push(leaf);
            }
        });
        let is_known = |&leaf: &u32| roles.get(leaf as usize) == Some(&Role::Sink);
        if !sinks.iter().all(is_known) {
            self.assign_roles(core, sinks, &mut roles)?;
            sinks.retain(|&leaf| roles[leaf as usize] == Role::Sink);
        }
        self.sinks.0.insert(class, roles);
        Ok(())
    }

    /// `leaves` holds every leaf of unknown role of a group, and a group is closed under the
    /// local rules.
    #[cold]
    fn assign_roles(&mut self, core: &[u64], leaves: &[u32], roles: &mut Vec<Role>) -> RoundResult {
        let length = leaves
            .iter()
            .fold(roles.len(), |length, &leaf| length.max(leaf as usize + 1));
        roles.resize(length, Role::Unknown);
        let mut graph = DiGraph::<Option<u32>, ()>::new();
        // All leaves of known role are one node, which is in no component of the others.
        let known = graph.add_node(None);
        let unknown = leaves
            .iter()
            .filter(|&&leaf| roles[leaf as usize] == Role::Unknown);
        let nodes = HashMap::<u32, NodeIndex>::from_iter(
            unknown.map(|&leaf| (leaf, graph.add_node(Some(leaf)))),
        );
        let (rules, covers) = (
            self.space.plan.order.get_all_rules(),
            &mut self.statistics.covers,
        );
        let rows =
            self.rows
                .load_rows(core, nodes.keys().copied(), rules, &mut self.leaves, covers)?;
        for ((&leaf, &node), row) in nodes.iter().zip(rows.iterate_rows()) {
            for &[successor, _] in row.transitions {
                let target = nodes.get(&self.space.format.get_leaf(successor));
                graph.add_edge(node, target.copied().unwrap_or(known), ());
            }
            roles[leaf as usize] = Role::Other;
        }
        for mut component in kosaraju_scc(&graph) {
            component.sort_unstable();
            let mut successors = component.iter().flat_map(|&node| graph.neighbors(node));
            if successors.all(|node| component.binary_search(&node).is_ok()) {
                let members = component.iter().filter_map(|&node| graph[node]);
                let sink = members.min_by_key(|&leaf| self.leaves.get_leaf(leaf).value);
                sink.into_iter()
                    .for_each(|leaf| roles[leaf as usize] = Role::Sink);
            }
        }
        Ok(())
    }
}
