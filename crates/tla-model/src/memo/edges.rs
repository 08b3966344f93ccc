//! The hash tables of the nodes that have too many possible answers for one cell each.
//!
//! A table lies among the nodes, so a small one shares a cache line with its node. The node holds
//! its *descriptor*: the start of its pairs of answer and cell, and their number. Both begin as 0.

use super::nodes::FIRST_NODE;

#[inline]
fn compute_capacity(count: u32) -> usize {
    (count + count / 2 + 1).next_power_of_two() as usize
}

/// Returns the index of the pair that has `answer`, or else of a free pair.
#[inline]
fn find_pair(nodes: &[u32], descriptor: usize, answer: u32) -> usize {
    let (start, mask) = (
        nodes[descriptor] as usize,
        compute_capacity(nodes[descriptor + 1]) - 1,
    );
    let mut position = (u64::from(answer).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
    loop {
        let pair = start + 2 * (position & mask);
        if nodes[pair] == answer || nodes[pair + 1] == 0 {
            return pair;
        }
        position += 1;
    }
}

#[inline]
pub fn find_edge(nodes: &[u32], descriptor: usize, answer: u32) -> Option<usize> {
    Some(nodes[find_pair(nodes, descriptor, answer) + 1] as usize).filter(|&cell| cell != 0)
}

/// Like `find_edge`. If the cell holds an outcome and no node, the edge then leads to the shared
/// cell of that outcome, which saves the next traversal a cache miss.
#[inline]
pub fn shorten_edge(nodes: &mut [u32], descriptor: usize, answer: u32) -> Option<usize> {
    let pair = find_pair(nodes, descriptor, answer);
    let cell = Some(nodes[pair + 1]).filter(|&cell| cell != 0)?;
    if cell >= 2 * FIRST_NODE && (1..FIRST_NODE).contains(&nodes[cell as usize]) {
        nodes[pair + 1] = FIRST_NODE + nodes[cell as usize];
    }
    Some(cell as usize)
}

/// Lists each answer with its cell.
pub fn list_edges(nodes: &[u32], descriptor: usize) -> impl Iterator<Item = (u32, usize)> {
    let pairs = &nodes[nodes[descriptor] as usize..][..2 * compute_capacity(nodes[descriptor + 1])];
    (pairs.chunks(2).filter(|pair| pair[1] != 0)).map(|pair| (pair[0], pair[1] as usize))
}

/// Returns the cell of `answer`, which is a new unknown cell if there was none.
pub fn ensure_edge(nodes: &mut Vec<u32>, descriptor: usize, answer: u32) -> usize {
    if let Some(cell) = find_edge(nodes, descriptor, answer) {
        return cell;
    }
    let (old_start, old_capacity) = (
        nodes[descriptor] as usize,
        compute_capacity(nodes[descriptor + 1]),
    );
    nodes[descriptor + 1] += 1;
    let capacity = compute_capacity(nodes[descriptor + 1]);
    let insert_pair = |nodes: &mut [u32], answer, cell| {
        let pair = find_pair(nodes, descriptor, answer);
        nodes[pair..pair + 2].copy_from_slice(&[answer, cell]);
    };
    if capacity > old_capacity {
        nodes[descriptor] = nodes.len() as u32;
        nodes.resize(nodes.len() + 2 * capacity, 0);
        for pair in (old_start..old_start + 2 * old_capacity).step_by(2) {
            let (answer, cell) = (nodes[pair], nodes[pair + 1]);
            if cell != 0 {
                insert_pair(nodes, answer, cell);
            }
        }
    }
    let cell = nodes.len();
    nodes.push(0);
    insert_pair(nodes, answer, cell as u32);
    cell
}
