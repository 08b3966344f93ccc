//! The edges of one block, in three arrays of integers with the least width that each needs.

use std::ops::Range;

use crate::operation::Steps;
use crate::space::Usage;

/// The width and the start of each array, and the least target.
type Header = [u32; 7];
/// A read takes this many bytes from the first one of an integer.
const PADDING_LENGTH: usize = size_of::<u64>();
const USAGE_BITS: u32 = 2;

/// The label of an edge above its [`Usage`].
#[derive(Clone, Copy)]
pub struct EdgeKind(pub u64);

impl EdgeKind {
    #[inline]
    pub fn new(label: u32, usage: Usage) -> Self {
        Self(u64::from(label) << USAGE_BITS | usage as u64)
    }

    /// Iterates over the kinds of the first `label_count` labels, in ascending order.
    pub fn iterate_kinds(label_count: usize) -> impl Iterator<Item = Self> {
        (0..(label_count as u64) << USAGE_BITS).map(Self)
    }

    #[inline]
    pub fn get_label(self) -> u32 {
        (self.0 >> USAGE_BITS) as u32
    }

    #[inline]
    pub fn is_followed(self, steps: &Steps) -> bool {
        let usage = match steps.is_cyclic {
            true => Usage::Cyclic,
            false => Usage::General,
        };
        self.0 & usage as u64 != 0
    }
}

#[derive(Clone, Copy)]
pub struct Edge {
    pub kind: EdgeKind,
    pub target: u32,
}

#[derive(Clone, Copy)]
struct PackedIntegers<'a> {
    bytes: &'a [u8],
    width: usize,
    mask: u64,
}

impl PackedIntegers<'_> {
    #[inline(always)]
    fn get_integer(self, index: usize) -> u64 {
        let bit = index * self.width;
        let bytes = self.bytes[bit / 8..bit / 8 + PADDING_LENGTH].try_into();
        u64::from_le_bytes(bytes.expect("the range has that length")) >> (bit % 8) & self.mask
    }
}

/// Appends `values` to `bytes`, and returns their width and their start.
fn append_integers(bytes: &mut Vec<u8>, values: impl Iterator<Item = u64> + Clone) -> [u32; 2] {
    let width = u64::BITS
        - values
            .clone()
            .fold(0, |union, it| union | it)
            .leading_zeros();
    let (start, mut buffer, mut bit_count) = (bytes.len() as u32, 0_u128, 0);
    for value in values {
        buffer |= u128::from(value) << bit_count;
        bit_count += width;
        if bit_count >= u64::BITS {
            bytes.extend((buffer as u64).to_le_bytes());
            (buffer, bit_count) = (buffer >> u64::BITS, bit_count - u64::BITS);
        }
    }
    bytes.extend(&buffer.to_le_bytes()[..bit_count.div_ceil(8) as usize]);
    [width, start]
}

/// `offsets` has the index of each node's first edge, and the edge count. The result is empty without edges.
pub fn encode_edges(offsets: &[u32], edges: &[Edge]) -> Vec<u8> {
    let Some(min_target) = edges.iter().map(|edge| edge.target).min() else {
        return Vec::new();
    };
    let mut bytes = vec![0; size_of::<Header>()];
    let arrays = [
        append_integers(&mut bytes, offsets.iter().map(|&offset| offset.into())),
        append_integers(&mut bytes, edges.iter().map(|edge| edge.kind.0)),
        append_integers(
            &mut bytes,
            edges.iter().map(|edge| (edge.target - min_target).into()),
        ),
    ];
    let header = [arrays.as_flattened(), &[min_target]].concat();
    bytes[..size_of::<Header>()].copy_from_slice(bytemuck::cast_slice(&header));
    bytes.extend([0; PADDING_LENGTH]);
    bytes
}

#[derive(Clone, Copy)]
pub struct EdgeList<'a> {
    offsets: PackedIntegers<'a>,
    kinds: PackedIntegers<'a>,
    targets: PackedIntegers<'a>,
    min_target: u32,
}

impl<'a> EdgeList<'a> {
    /// `bytes` is a result of [`encode_edges`].
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let bytes = if bytes.is_empty() {
            &[0; size_of::<Header>()]
        } else {
            bytes
        };
        let header: Header = bytemuck::pod_read_unaligned(&bytes[..size_of::<Header>()]);
        let open_array = |index: usize| PackedIntegers {
            bytes: &bytes[header[2 * index + 1] as usize..],
            width: header[2 * index] as usize,
            mask: (1 << header[2 * index]) - 1,
        };
        Self {
            offsets: open_array(0),
            kinds: open_array(1),
            targets: open_array(2),
            min_target: header[6],
        }
    }

    /// Returns the indexes of the edges of the node at `offset` of the block.
    #[inline(always)]
    pub fn get_range(&self, offset: u32) -> Range<usize> {
        let [start, end] =
            [offset, offset + 1].map(|it| self.offsets.get_integer(it as usize) as usize);
        start..end
    }

    #[inline(always)]
    pub fn get_kind(&self, index: usize) -> EdgeKind {
        EdgeKind(self.kinds.get_integer(index))
    }

    #[inline(always)]
    pub fn get_target(&self, index: usize) -> u32 {
        self.min_target + self.targets.get_integer(index) as u32
    }

    #[inline(always)]
    pub fn get_edge(&self, index: usize) -> Edge {
        Edge {
            kind: self.get_kind(index),
            target: self.get_target(index),
        }
    }
}
