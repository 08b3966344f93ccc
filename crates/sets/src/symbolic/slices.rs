//! A field that is wider than a label is stored as several narrower fields, its *slices*.

use fleetcheck_model::ir::Operator;
use fleetcheck_model::{Field, Layout};

use crate::term::{MAX_LAYER_WIDTH, Position, Shape, TermId, Terms};

const SLICE_MASK: u32 = (1 << MAX_LAYER_WIDTH) - 1;

/// Lists the lowest slice of every field at that field's index, and then all higher slices. Each
/// comes with the index of its field.
pub fn list_slices(fields: &[Field]) -> Vec<(usize, Field)> {
    let offsets = (0..u64::BITS).step_by(MAX_LAYER_WIDTH as usize);
    let slices = offsets.flat_map(|offset| {
        let wider = fields
            .iter()
            .enumerate()
            .filter(move |(_, field)| field.width > offset);
        wider.map(move |(index, field)| {
            let slice = Field {
                name: if offset == 0 {
                    field.name.clone()
                } else {
                    format!("{} >> {offset}", field.name)
                },
                word: field.word,
                shift: field.shift + offset,
                width: (field.width - offset).min(MAX_LAYER_WIDTH),
                code_exponents: None,
            };
            (index, slice)
        })
    });
    slices.collect()
}

/// Converts between the code of a field and those of its slices.
pub struct Slices {
    /// Per field, the index and the bit offset of each slice.
    parts: Vec<Vec<(u32, u32)>>,
    pub fields: Vec<Field>,
    pub positions: Vec<Position>,
}

impl Slices {
    pub fn new(layout: &Layout) -> Self {
        let mut slices = Self {
            parts: vec![Vec::new(); layout.get_fields().len()],
            fields: Vec::new(),
            positions: Vec::new(),
        };
        for (index, (field, slice)) in (0..).zip(list_slices(layout.get_fields())) {
            let offset = slice.shift - layout.get_fields()[field].shift;
            let max_code = layout.get_domain(field).get_codes().high >> offset;
            slices.parts[field].push((index, offset));
            slices.fields.push(slice);
            slices.positions.push(Position {
                max_code: max_code.min(SLICE_MASK.into()) as u32,
                ..Position::default()
            });
        }
        slices
    }

    /// Returns the term for the code of `field`.
    pub fn read_field(&self, terms: &Terms, field: usize) -> TermId {
        self.parts[field]
            .iter()
            .fold(TermId::FALSE, |sum, &(slice, offset)| {
                let (code, scale) = (
                    terms.create_term(Shape::Field(slice)),
                    terms.create_constant(1 << offset),
                );
                terms.create_binary(
                    Operator::Add,
                    sum,
                    terms.create_binary(Operator::Multiply, code, scale),
                )
            })
    }

    /// Returns the code of each slice of `field`, if the field has `code`.
    pub fn split_code(&self, terms: &Terms, field: usize, code: TermId) -> Vec<(u32, TermId)> {
        if let [(slice, _)] = self.parts[field][..] {
            return vec![(slice, code)];
        }
        let codes = self.parts[field].iter().map(|&(slice, offset)| {
            let shifted =
                terms.create_binary(Operator::ShiftRight, code, TermId::from_code(offset));
            (
                slice,
                terms.create_binary(Operator::BitAnd, shifted, TermId::from_code(SLICE_MASK)),
            )
        });
        codes.collect()
    }
}
