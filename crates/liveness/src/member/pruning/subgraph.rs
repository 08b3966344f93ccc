//! The undecided states that one task has met, with the edges between them.

use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::Problem;
use crate::evaluator::{StepLabel, count_label_words};
use crate::member::facts::{AMBIGUOUS, DECIDED, FactTable, Facts, Fingerprint};

/// A mark is one of these, or 1 plus a position in the stack of a decomposition.
const UNVISITED: u32 = 0;
const EXCLUDED: u32 = u32::MAX;
/// The memory of a vertex is estimated with this many edges.
const EXPECTED_EDGE_COUNT: usize = 8;
/// The index, the marks and the stacks.
const AUXILIARY_NODE_BYTES: usize = 48;
/// Vectors grow by doubling, and a compaction copies them.
const CAPACITY_FACTOR: usize = 3;

/// The key of a state is its slot if that identifies it. Otherwise it is a hash with this bit.
const FIRST_HASHED_KEY: usize = 1 << (usize::BITS - 1);
/// The slot of an ambiguous state.
const NO_SLOT: usize = usize::MAX;

/// A state while a task holds it.
#[derive(Clone)]
pub struct Vertex {
    key: usize,
    /// These two are those of its representative.
    slot: usize,
    pub fingerprint: Fingerprint,
    /// Until it is decided: its own goals, and what it inherits over the edges that are not stored.
    pub facts: Facts,
    /// The facts that it can inherit: the goals that it lacks, and the queries whose path may leave it.
    pub inheritable_facts: Facts,
    /// The bits of the queries whose entry condition holds in it.
    pub entered_queries: Facts,
    pub edges: Range<u32>,
    pub is_expanded: bool,
}

impl Vertex {
    #[inline]
    pub fn is_decided(&self) -> bool {
        self.facts & DECIDED != 0
    }

    #[inline]
    pub fn get_slot(&self) -> Option<usize> {
        (self.slot != NO_SLOT).then_some(self.slot)
    }

    /// Takes the facts from `table` if another task has decided the state, and returns whether one has.
    #[inline]
    pub fn adopt_facts(&mut self, table: &FactTable) -> bool {
        if let Some(facts @ DECIDED..) = self.get_slot().map(|slot| table.load_facts(slot)) {
            (self.facts, self.is_expanded) = (facts, true);
        }
        self.is_decided()
    }
}

#[derive(Clone, Copy, Default)]
pub struct SubgraphEdge {
    pub target: u32,
    /// The facts that its source can inherit over it.
    pub inheritable_facts: Facts,
}

/// Strongly connected components. Each comes after those that it reaches.
#[derive(Default)]
pub struct Components {
    vertices: Vec<u32>,
    ends: Vec<u32>,
}

impl Components {
    pub fn iterate_components(&self) -> impl Iterator<Item = &[u32]> {
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        (starts.zip(&self.ends)).map(|(start, &end)| &self.vertices[start as usize..end as usize])
    }
}

struct Frame {
    vertex: u32,
    edges: Range<u32>,
    /// The least mark that the vertex is known to reach.
    least_mark: u32,
}

pub struct Subgraph {
    word_count: usize,
    pub label_length: usize,
    pub vertices: Vec<Vertex>,
    states: Vec<u64>,
    /// By vertex, the union of the labels of all its steps.
    pub step_classes: Vec<u64>,
    pub edges: Vec<SubgraphEdge>,
    pub edge_labels: Vec<u64>,
    vertices_by_key: FxHashMap<usize, u32>,
    /// All are `EXCLUDED` between two decompositions.
    marks: Vec<u32>,
}

fn count_bytes(
    word_count: usize,
    label_length: usize,
    vertex_count: usize,
    edge_count: usize,
) -> usize {
    let vertex_bytes = size_of::<Vertex>() + AUXILIARY_NODE_BYTES + 8 * (word_count + label_length);
    let edge_bytes = size_of::<SubgraphEdge>() + 8 * label_length;
    CAPACITY_FACTOR * (vertex_count * vertex_bytes + edge_count * edge_bytes)
}

pub fn estimate_node_bytes(problem: &Problem) -> usize {
    let description = problem.get_description();
    count_bytes(
        description.word_count,
        count_label_words(description),
        1,
        EXPECTED_EDGE_COUNT,
    )
}

impl Subgraph {
    pub fn new(word_count: usize, label_length: usize) -> Self {
        Self {
            word_count,
            label_length,
            vertices: Vec::new(),
            states: Vec::new(),
            step_classes: Vec::new(),
            edges: Vec::new(),
            edge_labels: Vec::new(),
            vertices_by_key: FxHashMap::default(),
            marks: Vec::new(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        count_bytes(
            self.word_count,
            self.label_length,
            self.vertices.len(),
            self.edges.len(),
        )
    }

    #[inline]
    pub fn get_state(&self, vertex: u32) -> &[u64] {
        &self.states[vertex as usize * self.word_count..][..self.word_count]
    }

    #[inline]
    pub fn get_step_classes(&self, vertex: u32) -> StepLabel<'_> {
        StepLabel(&self.step_classes[vertex as usize * self.label_length..][..self.label_length])
    }

    #[inline]
    pub fn get_label(&self, edge: u32) -> StepLabel<'_> {
        StepLabel(&self.edge_labels[edge as usize * self.label_length..][..self.label_length])
    }

    /// Iterates over the edges of `vertex`, each with its index.
    #[inline]
    pub fn iterate_edges(&self, vertex: u32) -> impl Iterator<Item = (u32, SubgraphEdge)> {
        (self.vertices[vertex as usize].edges.clone()).map(|edge| (edge, self.edges[edge as usize]))
    }

    /// Returns the vertex of the undecided `state`. The `slot` of its representative, which has `fingerprint`, has `facts`.
    #[inline]
    pub fn find_or_insert_vertex(
        &mut self,
        (slot, facts): (usize, Facts),
        fingerprint: Fingerprint,
        (state, is_representative): (&[u64], bool),
    ) -> u32 {
        let (mut key, has_slot) = (slot, facts != AMBIGUOUS);
        if !(has_slot && is_representative) {
            key = FIRST_HASHED_KEY | FxBuildHasher.hash_one(state) as usize;
            // After a removal this may miss the state. A second vertex has the same paths as the first.
            while (self.vertices_by_key.get(&key)).is_some_and(|&it| self.get_state(it) != state) {
                key = FIRST_HASHED_KEY | key.wrapping_add(1);
            }
        }
        *self.vertices_by_key.entry(key).or_insert_with(|| {
            self.states.extend_from_slice(state);
            self.vertices.push(Vertex {
                key,
                slot: if has_slot { slot } else { NO_SLOT },
                fingerprint,
                facts: 0,
                inheritable_facts: 0,
                entered_queries: 0,
                edges: 0..0,
                is_expanded: false,
            });
            self.vertices.len() as u32 - 1
        })
    }

    /// Decomposes the subgraph that has `vertices` and the edges whose index satisfies `is_followed`, by Tarjan's algorithm.
    pub fn list_components(
        &mut self,
        vertices: &[u32],
        is_followed: impl Fn(&Self, u32) -> bool,
    ) -> Components {
        let (mut marks, mut components) = (std::mem::take(&mut self.marks), Components::default());
        marks.resize(self.vertices.len(), EXCLUDED);
        (vertices.iter()).for_each(|&vertex| marks[vertex as usize] = UNVISITED);
        let (mut stack, mut frames) = (Vec::new(), Vec::<Frame>::new());
        let enter_vertex = |vertex: u32, stack: &mut Vec<u32>, marks: &mut [u32]| {
            stack.push(vertex);
            marks[vertex as usize] = stack.len() as u32;
            Frame {
                vertex,
                edges: self.vertices[vertex as usize].edges.clone(),
                least_mark: stack.len() as u32,
            }
        };
        for &root in vertices {
            if marks[root as usize] != UNVISITED {
                continue;
            }
            let mut frame = enter_vertex(root, &mut stack, &mut marks);
            loop {
                if let Some(edge) = frame.edges.next() {
                    let target = self.edges[edge as usize].target;
                    match marks[target as usize] {
                        _ if !is_followed(self, edge) => {}
                        UNVISITED => {
                            let child = enter_vertex(target, &mut stack, &mut marks);
                            frames.push(std::mem::replace(&mut frame, child));
                        }
                        mark => frame.least_mark = frame.least_mark.min(mark),
                    }
                    continue;
                }
                let least_mark = frame.least_mark;
                if least_mark == marks[frame.vertex as usize] {
                    for vertex in stack.drain(least_mark as usize - 1..) {
                        marks[vertex as usize] = EXCLUDED;
                        components.vertices.push(vertex);
                    }
                    components.ends.push(components.vertices.len() as u32);
                }
                let Some(parent) = frames.pop() else { break };
                frame = parent;
                frame.least_mark = frame.least_mark.min(least_mark);
            }
        }
        self.marks = marks;
        components
    }

    /// Removes the decided vertices, whose facts their predecessors inherit. Removes them from `list` too, and
    /// renumbers its other vertices.
    pub fn remove_decided_vertices(&mut self, list: &mut Vec<u32>) {
        let (mut kept, mut count) = (Vec::new(), 0);
        let numbers = Vec::from_iter((self.vertices.iter().zip(0_u32..)).map(|(vertex, index)| {
            kept.extend((!vertex.is_decided()).then_some(index));
            std::mem::replace(&mut count, kept.len() as u32)
        }));
        list.retain(|&vertex| !self.vertices[vertex as usize].is_decided());
        (list.iter_mut()).for_each(|vertex| *vertex = numbers[*vertex as usize]);
        let (mut edges, mut edge_labels) = (Vec::new(), Vec::new());
        for &index in &kept {
            let (first_edge, mut facts) = (edges.len() as u32, 0);
            for (edge_index, edge) in self.iterate_edges(index) {
                let target = &self.vertices[edge.target as usize];
                if target.is_decided() {
                    facts |= target.facts & edge.inheritable_facts;
                } else {
                    let target = numbers[edge.target as usize];
                    edges.push(SubgraphEdge { target, ..edge });
                    edge_labels.extend_from_slice(self.get_label(edge_index).0);
                }
            }
            let vertex = &mut self.vertices[index as usize];
            (vertex.edges, vertex.facts) = (first_edge..edges.len() as u32, vertex.facts | facts);
        }
        self.edges.clone_from(&edges);
        self.edge_labels.clone_from(&edge_labels);
        self.vertices.retain(|vertex| !vertex.is_decided());
        for (rows, length) in [
            (&mut self.states, self.word_count),
            (&mut self.step_classes, self.label_length),
        ] {
            for (new, &old) in kept.iter().enumerate() {
                let start = old as usize * length;
                rows.copy_within(start..start + length, new * length);
            }
            rows.truncate(kept.len() * length);
        }
        self.vertices_by_key.clear();
        (self.vertices_by_key).extend(self.vertices.iter().map(|vertex| vertex.key).zip(0..));
    }
}
