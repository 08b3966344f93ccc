//! Orders with one *block* per key of a [`KeyGrouping`](fleetcheck_model::KeyGrouping), below the fields that belong to no key.
//!
//! Rules mostly touch one block, so the width of such a diagram hardly grows with the number of keys.

use itertools::Itertools;

use super::arrangement::Arrangement;
use super::candidates::Generator;
use crate::Plan;
use crate::plan::FieldParts;

/// The moves in the search for the order within a block, per field.
const MOVES_PER_FIELD: usize = 4;

impl Generator<'_> {
    /// Returns a plan with the blocks of `grouping`. The fields of the model that satisfy `has_parts` get parts.
    pub fn create_block_plan(&mut self, grouping: usize, has_parts: impl Fn(u32) -> bool) -> Plan {
        let (model, costs) = (self.model, self.affinities.draw_costs(&mut self.random));
        let own = model.keyed_fields.groupings[grouping].field_keys.iter();
        let added = model.list_added_fields(grouping, has_parts).into_iter();
        let added = added.filter_map(|it| Some((model.find_added_field(it)?.key, it as usize)));
        let blocks = own.copied().zip(0..).chain(added).into_group_map();
        let mut layers = Vec::new();
        for (_, fields) in blocks.into_iter().sorted() {
            let move_count = MOVES_PER_FIELD * fields.len();
            let mut arrangement = Arrangement::new(&costs, fields);
            arrangement.improve_order(move_count, &mut self.random);
            layers.extend(self.cut_layers(&arrangement).layers);
        }
        self.fit_layers(&layers)
    }

    /// Returns a plan with parts for each grouping that has a use for them.
    pub fn list_keyed_plans(&mut self) -> Vec<Plan> {
        let groupings = 0..self.model.keyed_fields.groupings.len();
        let choices = groupings
            .cartesian_product([true, false])
            .map(|(grouping, is_reset)| {
                (
                    grouping,
                    self.affinities.list_dependent_fields(grouping, is_reset),
                )
            });
        let choices = choices.filter(|it| !it.1.is_empty()).dedup().collect_vec();
        let create_plan = |(grouping, fields): (usize, Vec<u32>)| {
            self.create_block_plan(grouping, |field| fields.contains(&field))
        };
        choices.into_iter().map(create_plan).collect()
    }

    /// Returns a new plan with the parts of `rival`. Trials are too small to show what parts gain.
    pub fn create_challenger(&mut self, rival: &Plan) -> Plan {
        let grouping_count = self.model.keyed_fields.groupings.len();
        let parts = FieldParts::new(self.model, &rival.layers);
        if rival.has_parts(self.model) {
            return self.create_block_plan(parts.grouping, |field| !parts.is_whole(field));
        }
        match self.random.usize(..=2 * grouping_count) {
            grouping if grouping < grouping_count => self.create_block_plan(grouping, |_| false),
            _ => self.create_plan(),
        }
    }
}
