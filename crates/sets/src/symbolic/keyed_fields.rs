//! The fields that a plan can have besides those of the model. See `journal/design/keyed-fields.md`.
//!
//! A plan may store a field of a [`KeyReference`] as one *part* per key. The part of the key that the selector names has
//! the code of the field, and the others have 0. The part for no key keeps the index of the field. If the selector itself
//! has parts, a *tag* holds its key.

use fleetcheck_model::{Field, KeyGrouping, KeyReference};

/// A set of references, or of keys, is one word.
const MAX_COUNT: usize = u64::BITS as usize;

/// A part for a key, or a tag.
pub struct AddedField {
    pub name: String,
    pub width: u32,
    pub max_code: u32,
    /// The field of the model that it is derived from.
    pub origin: u32,
    pub grouping: usize,
    /// An index into the references of `grouping`.
    pub reference: usize,
    /// 0 for a tag.
    pub key: u32,
}

#[derive(Default)]
pub struct KeyedFields {
    /// A plan has the added fields of only one.
    pub groupings: Vec<KeyGrouping>,
    /// Their indexes follow those of the model's fields. Those of one origin are adjacent: the parts by key, then the tag.
    pub added: Vec<AddedField>,
}

impl KeyedFields {
    pub fn new(groupings: &[KeyGrouping], fields: &[Field], code_counts: &[u32]) -> Self {
        let mut added = Vec::new();
        for (grouping, entry) in groupings.iter().enumerate() {
            let references = entry.references.iter().take(MAX_COUNT).enumerate();
            let key_count = entry.key_count;
            for (reference, entry) in references.filter(|_| (key_count as usize) < MAX_COUNT) {
                let selector = &fields[entry.selector as usize].name;
                for &origin in &entry.fields {
                    let Field { name, width, .. } = &fields[origin as usize];
                    let create_field = |name, width, max_code, key| AddedField {
                        name,
                        width,
                        max_code,
                        origin,
                        grouping,
                        reference,
                        key,
                    };
                    added.extend((1..=key_count).map(|key| {
                        let name =
                            format!("{name} for key {key} of {selector} in grouping {grouping}");
                        create_field(name, *width, code_counts[origin as usize] - 1, key)
                    }));
                    added.extend((origin == entry.selector).then(|| {
                        let name = format!("key of {name} in grouping {grouping}");
                        create_field(name, key_count.ilog2() + 1, key_count, 0)
                    }));
                }
            }
        }
        let groupings = groupings.to_vec();
        Self { groupings, added }
    }

    pub fn get_references(&self, grouping: usize) -> &[KeyReference] {
        self.groupings
            .get(grouping)
            .map_or(&[], |it| &it.references)
    }
}
