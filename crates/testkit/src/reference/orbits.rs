//! Orbits by brute force: the closure of each state under swaps of adjacent scalarset values.

use fleetcheck_murphi::interpreter::{Slot, State, normalize_multisets};
use fleetcheck_murphi::typed::{Scalar, TypeId, Types};

use super::StateGraph;

/// Exchanges the values `low` and `low + 1` of a scalarset.
struct Swap<'m> {
    types: &'m Types,
    scalarset: TypeId,
    low: i64,
}

impl Swap<'_> {
    fn map_value(&self, type_id: TypeId, value: i64) -> i64 {
        let (member, offset) = self.types.resolve_member(type_id, value);
        match offset.wrapping_sub(self.low) {
            0 if member == self.scalarset => value + 1,
            1 if member == self.scalarset => value - 1,
            _ => value,
        }
    }

    fn map_state(&self, scalars: &[Scalar], state: &[Slot]) -> State {
        let mut image = vec![None; state.len()];
        for (index, (scalar, slot)) in scalars.iter().zip(state).enumerate() {
            let distances = scalar.subscripts.iter().map(|subscript| {
                (self.map_value(subscript.index_type, subscript.value) - subscript.value)
                    * subscript.stride as i64
            });
            let target = index as i64 + distances.sum::<i64>();
            image[target as usize] = slot.map(|value| self.map_value(scalar.type_id, value));
        }
        image
    }
}

impl StateGraph<'_> {
    /// Returns the least index in each orbit of the first `state_count` states. Panics if a swap
    /// maps a state to one that is not in the same level, since the symmetry is then unsound.
    pub(super) fn list_representatives(
        &self,
        state_count: usize,
        scalarsets: &[TypeId],
    ) -> Vec<usize> {
        let model = self.interpreter.model;
        let scalars = model.list_state_scalars();
        let multisets = model.list_state_multisets();
        let list_swaps = |&scalarset: &TypeId| {
            let (_, high) = model
                .types
                .get_bounds(scalarset)
                .expect("a scalarset is scalar");
            (0..high).map(move |low| Swap {
                types: &model.types,
                scalarset,
                low,
            })
        };
        let swaps: Vec<_> = scalarsets.iter().flat_map(list_swaps).collect();
        let mut is_visited = vec![false; state_count];
        let mut representatives = Vec::new();
        for representative in 0..state_count {
            if is_visited[representative] {
                continue;
            }
            representatives.push(representative);
            let mut stack = vec![representative];
            while let Some(index) = stack.pop() {
                if std::mem::replace(&mut is_visited[index], true) {
                    continue;
                }
                stack.extend(swaps.iter().map(|swap| {
                    let mut image = swap.map_state(&scalars, &self.states[index]);
                    normalize_multisets(&multisets, &mut image);
                    (self.states.get_index_of(&image))
                        .filter(|&image| self.nodes[image].level == self.nodes[index].level)
                        .expect("each level is closed under the permuted scalarsets")
                }));
            }
        }
        representatives
    }
}
