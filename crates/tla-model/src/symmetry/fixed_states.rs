//! Describes the states that a permutation leaves unchanged, in a closed layout that need not be closed under it.
//!
//! A permutation is a bijection, so a state is unchanged if it has the image of each of its parts. A state that
//! has a part whose image has no code is changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use fleetcheck_model::{CodeRequirement, PermutationClass};

use crate::layout::{Layout, ShapeKind, ValueCodec};
use crate::planted::PlantedFault;
use crate::value::functions::permute_value;
use crate::value::sets::create_singleton;
use crate::value::{Group, Value};

/// By source slot and target slot, the code that each code of the source requires.
type Requirements = BTreeMap<(usize, Option<usize>), Vec<Option<u32>>>;

/// A slot, and its value for each code.
type SlotValues = (usize, Vec<Value>);

struct RequirementBuilder<'a> {
    codec: &'a mut ValueCodec,
    layout: Arc<Layout>,
    /// The permutation and its inverse.
    permutations: [Value; 2],
    requirements: Requirements,
}

/// Lists the classes of `group` but that of the identity. Fails with the name of a slot whose image has an
/// encoding that cannot be compared with its own.
pub fn list_permutation_classes(
    codec: &mut ValueCodec,
    group: &Group,
) -> Result<Vec<PermutationClass>, String> {
    let layout = codec.layout.clone();
    let mut indexes = 0..;
    let fields = Vec::from_iter(
        (layout.slots.iter()).map(|slot| (slot.bits.width > 0).then(|| indexes.next()).flatten()),
    );
    let classes = group.list_conjugacy_classes(&mut codec.store);
    let create_class = |&(permutation, size): &(Value, usize)| {
        let inverse = group.invert_permutation(&mut codec.store, permutation);
        let mut builder = RequirementBuilder {
            codec,
            layout: layout.clone(),
            permutations: [permutation, inverse],
            requirements: Requirements::new(),
        };
        (layout.roots.iter()).try_for_each(|&root| builder.relate_shapes(root, root))?;
        let requirements = builder.requirements.into_iter();
        let requirements = requirements.map(|((source, target), target_codes)| CodeRequirement {
            source: fields[source],
            target: target.and_then(|it| fields[it]),
            target_codes,
        });
        Ok(PermutationClass {
            size: size as u128,
            requirements: requirements.collect(),
        })
    };
    classes[1..].iter().map(create_class).collect()
}

impl RequirementBuilder<'_> {
    fn list_slot_values(&self, slot: usize) -> Vec<Value> {
        let dictionary = &self.codec.dictionaries[self.layout.slots[slot].dictionary];
        Vec::from_iter((0..dictionary.size).map(|code| dictionary.get_value(code)))
    }

    /// Without `target`, no unchanged state has `code` in `slot`.
    fn add_requirement(&mut self, slot: usize, code: usize, target: Option<(usize, u32)>) {
        let target = match target {
            Some(target) if target == (slot, code as u32) => return,
            target => target.filter(|it| it.0 != slot),
        };
        let size = self.codec.dictionaries[self.layout.slots[slot].dictionary].size;
        let codes = self.requirements.entry((slot, target.map(|it| it.0)));
        codes.or_insert_with(|| vec![None; size as usize])[code] =
            Some(target.map_or(1, |it| it.1));
    }

    /// Makes `code` in `slot` require the codes that `image` has in the shape `target`. If `is_part`, the shape
    /// may hold other elements too.
    fn require_image(
        &mut self,
        (slot, code): (usize, usize),
        target: usize,
        image: Value,
        is_part: bool,
    ) {
        let mut codes = Vec::new();
        let add_code =
            &mut |slot, code| codes.extend((!is_part || code > 0).then_some((slot, code)));
        match (self.codec).split_value(&self.layout, target, image, add_code) {
            Ok(()) => (codes.into_iter()).for_each(|it| self.add_requirement(slot, code, Some(it))),
            Err(_) => self.add_requirement(slot, code, None),
        }
    }

    /// Lists the slots of a set or function that is the union of its slots.
    /// Also returns the empty value, which has the code 0 in all.
    fn list_parts(&mut self, shape: usize) -> Option<(Value, Vec<SlotValues>)> {
        let layout = self.layout.clone();
        let slots = layout.shapes[shape].slots.clone();
        match &layout.shapes[shape].kind {
            ShapeKind::Cells(map) => {
                let parts = slots.map(|slot| (slot, self.list_slot_values(slot)));
                Some((map.empty, parts.collect()))
            }
            &ShapeKind::Set { universe, .. } => {
                (self.list_slot_values(slots.end - 1) == [Value::EMPTY_SET]).then_some(())?;
                let store = &mut self.codec.store;
                let elements = store.get_items(universe).to_vec().into_iter();
                let values = elements.map(|it| vec![Value::EMPTY_SET, create_singleton(store, it)]);
                Some((Value::EMPTY_SET, slots.zip(values).collect()))
            }
            ShapeKind::Scalar | ShapeKind::Function { .. } | ShapeKind::Bag { .. } => None,
        }
    }

    /// Requires that the shape `target` holds the image of the value of the shape `source`.
    fn relate_shapes(&mut self, source: usize, target: usize) -> Result<(), String> {
        let layout = self.layout.clone();
        let shapes = [source, target].map(|it| &layout.shapes[it]);
        let first_slot = shapes[0].slots.start;
        if let [
            ShapeKind::Function { domain, children },
            ShapeKind::Function {
                domain: target_domain,
                children: target_children,
            },
        ] = shapes.map(|it| &it.kind)
        {
            let permutation = self.permutations[0];
            if permute_value(&mut self.codec.store, permutation, *domain) != *target_domain {
                let codes = 0..self.list_slot_values(first_slot).len();
                codes.for_each(|code| self.add_requirement(first_slot, code, None));
                return Ok(());
            }
            return children.iter().enumerate().try_for_each(|(index, &child)| {
                let store = &mut self.codec.store;
                let key = permute_value(store, permutation, store.get_items(*domain)[index]);
                let index = store.find_element(*target_domain, key);
                self.relate_shapes(
                    child,
                    target_children[index.expect("the image has the key")],
                )
            });
        }
        let is_whole = |side: &usize| match shapes[*side].kind {
            ShapeKind::Scalar => true,
            ShapeKind::Set { universe, .. } => universe == Value::EMPTY_SET,
            ShapeKind::Function { .. } | ShapeKind::Cells(_) | ShapeKind::Bag { .. } => false,
        };
        if let Some(side) = [0, 1].into_iter().find(is_whole) {
            let slot = shapes[side].slots.start;
            for (code, value) in self.list_slot_values(slot).into_iter().enumerate() {
                let image = permute_value(&mut self.codec.store, self.permutations[side], value);
                self.require_image((slot, code), [target, source][side], image, false);
            }
            return Ok(());
        }
        // The inclusions form a cycle, so they imply the equations.
        let parts = self.list_parts(source).zip(self.list_parts(target));
        let ((_, parts), _) = (parts.filter(|(source, target)| source.0 == target.0))
            .ok_or_else(|| layout.slot_names[first_slot].clone())?;
        let skipped_count = 2 * usize::from(PlantedFault::UnrelatedElement.is_planted());
        for (slot, values) in parts.into_iter().skip(skipped_count) {
            for (code, value) in values.into_iter().enumerate().skip(1) {
                let image = permute_value(&mut self.codec.store, self.permutations[0], value);
                self.require_image((slot, code), target, image, true);
            }
        }
        Ok(())
    }
}
