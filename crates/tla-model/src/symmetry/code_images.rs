//! The images of the codes of dictionaries, which are computed on demand.

use super::maps::PermutationMaps;
use crate::layout::ValueCodec;
use crate::value::ImageCache;
use crate::value::functions::permute_value;

/// With at most this many permutations, a code has an entry for each.
const MAX_DENSE_ORDER: usize = 12;
/// With more, that holds only for the first codes of a dictionary, up to this many entries.
const MAX_DENSE_ENTRY_COUNT: usize = 1 << 19;

#[derive(Clone)]
struct DictionaryImages {
    /// The group changes no value of the codes below this.
    fixed_count: u32,
    /// It changes that of the code `fixed_count`.
    is_moved: bool,
    /// By code and permutation, the image plus 1, or 0 if it is not known.
    entries: Vec<u32>,
    /// Some images of the codes that have no entries.
    recent_images: ImageCache,
}

#[derive(Clone)]
pub struct CodeImages {
    dictionaries: Vec<DictionaryImages>,
    order: usize,
    dense_code_count: u32,
}

impl CodeImages {
    pub fn new(maps: &PermutationMaps, codec: &ValueCodec) -> Self {
        let order = maps.list.len();
        let dictionaries = codec.dictionaries.iter().map(|_| DictionaryImages {
            fixed_count: 0,
            is_moved: false,
            entries: Vec::new(),
            recent_images: ImageCache::default(),
        });
        Self {
            dictionaries: dictionaries.collect(),
            order,
            dense_code_count: match order {
                ..=MAX_DENSE_ORDER => u32::MAX,
                _ => (MAX_DENSE_ENTRY_COUNT / order) as u32,
            },
        }
    }

    pub fn count_bytes(&self) -> usize {
        let count_bytes =
            |it: &DictionaryImages| size_of_val(&it.entries[..]) + it.recent_images.count_bytes();
        self.dictionaries.iter().map(count_bytes).sum()
    }

    /// Whether the group changes a value of `dictionary`, as of the last call of [`Self::check_new_codes`].
    pub fn is_moved(&self, dictionary: u32) -> bool {
        self.dictionaries[dictionary as usize].is_moved
    }

    /// Whether the group is known to keep `code`.
    #[inline(always)]
    pub fn is_fixed(&self, dictionary: u32, code: u32) -> bool {
        code < self.dictionaries[dictionary as usize].fixed_count
    }

    /// Returns whether [`Self::is_moved`] has changed for a dictionary.
    pub fn check_new_codes(&mut self, maps: &PermutationMaps, codec: &mut ValueCodec) -> bool {
        let mut has_changed = false;
        for (images, dictionary) in self.dictionaries.iter_mut().zip(&codec.dictionaries) {
            let code_count = dictionary.size + dictionary.count_local_codes() as u32;
            while !images.is_moved && images.fixed_count < code_count {
                images.is_moved = !(maps.group)
                    .fixes_value(&mut codec.store, dictionary.get_value(images.fixed_count));
                images.fixed_count += u32::from(!images.is_moved);
                has_changed |= images.is_moved;
            }
        }
        has_changed
    }

    /// Replaces each of `codes`, which are at most 64, by its image under its entry of `permutations`.
    #[inline(always)]
    pub fn permute_codes(
        &mut self,
        (maps, codec): (&PermutationMaps, &mut ValueCodec),
        permutations: &[u32],
        dictionary: u32,
        codes: &mut [u32],
    ) {
        let DictionaryImages {
            entries,
            recent_images,
            ..
        } = &self.dictionaries[dictionary as usize];
        let mut missing_rows = 0_u64;
        for (row, (code, &permutation)) in codes.iter_mut().zip(permutations).enumerate() {
            match entries.get(*code as usize * self.order + permutation as usize) {
                Some(&entry @ 1..) => *code = entry - 1,
                _ => {
                    recent_images.prefetch_image(permutation, *code);
                    missing_rows |= 1 << row;
                }
            }
        }
        for row in fleetcheck_model::iterate_bits(missing_rows) {
            codes[row] =
                self.permute_code((maps, codec), permutations[row], dictionary, codes[row]);
        }
    }

    #[inline(always)]
    pub fn permute_code(
        &mut self,
        (maps, codec): (&PermutationMaps, &mut ValueCodec),
        permutation: u32,
        dictionary: u32,
        code: u32,
    ) -> u32 {
        let images = &self.dictionaries[dictionary as usize];
        let image = match code < self.dense_code_count {
            true => (images
                .entries
                .get(code as usize * self.order + permutation as usize))
            .and_then(|it| it.checked_sub(1)),
            false if permutation == 0 => Some(code),
            false => images.recent_images.find_image(permutation, code),
        };
        image.unwrap_or_else(|| self.compute_image((maps, codec), permutation, dictionary, code))
    }

    #[inline(never)]
    fn compute_image(
        &mut self,
        (maps, codec): (&PermutationMaps, &mut ValueCodec),
        permutation: u32,
        dictionary: u32,
        code: u32,
    ) -> u32 {
        let (map, mut image) = (&maps.list[permutation as usize], code);
        if permutation != 0 && !self.is_fixed(dictionary, code) {
            let value = codec.dictionaries[dictionary as usize].get_value(code);
            let value = permute_value(&mut codec.store, map.permutation, value);
            image = (codec.intern_value(dictionary as usize, value))
                .expect("the dictionary is closed under the group");
        }
        self.insert_image(permutation, dictionary, code, image);
        // The expansion of a canonical state begins with the inverse.
        self.insert_image(map.inverse as u32, dictionary, image, code);
        image
    }

    fn insert_image(&mut self, permutation: u32, dictionary: u32, code: u32, image: u32) {
        let DictionaryImages {
            entries,
            recent_images,
            ..
        } = &mut self.dictionaries[dictionary as usize];
        if code >= self.dense_code_count {
            return recent_images.insert_image(permutation, code, image);
        }
        let start = code as usize * self.order;
        entries.resize(entries.len().max(start + self.order), 0);
        entries[start + permutation as usize] = image + 1;
    }
}
