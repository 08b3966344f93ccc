//! Computes the count and the digest of the concrete states of entries.

use std::sync::Arc;

use fleetcheck_flat::{Rows, TermCache};
use fleetcheck_model::{Expander, StateChecksum, multiply_checksums, scale_checksum};

use super::codecs::Codecs;
use super::projection::Projection;
use crate::CountChecksum;
use crate::space::CompiledProblem;

/// A thread computes the digest of this many states without tables.
const MIN_TABULATED_KEY_COUNT: usize = 1 << 12;

/// Returns the count and checksum of the states with `hashes`.
pub fn checksum_hashes(hashes: &[u64]) -> CountChecksum {
    let sum = hashes.iter().map(|&hash| u128::from(hash)).sum();
    CountChecksum {
        count: hashes.len() as u128,
        checksum: scale_checksum(1, sum),
    }
}

pub struct Digester {
    compiled: Arc<CompiledProblem>,
    checksum: StateChecksum,
    projection: Option<Arc<Projection>>,
    /// The term of the words that are not stored.
    constant_term: Option<u128>,
    has_bitwise_terms: bool,
}

/// The buffers of one thread.
#[derive(Default)]
pub struct DigestScratch {
    key_count: usize,
    codec_generation: (usize, usize),
    terms: TermCache,
    stored: Vec<u64>,
}

impl Digester {
    pub fn new(compiled: &Arc<CompiledProblem>, projection: Option<Arc<Projection>>) -> Self {
        let scalarsets = (compiled.problem.symmetry.as_ref()).map(|group| group.get_layout());
        let checksum = StateChecksum::new(&compiled.get_description().fields, scalarsets);
        Self {
            compiled: Arc::clone(compiled),
            constant_term: (projection.as_ref()).map(|it| checksum.compute_term(&it.template)),
            has_bitwise_terms: compiled.canonicalizer.is_none()
                && compiled.get_description().has_bitwise_checksum(),
            checksum,
            projection,
        }
    }

    /// `stored` has the decoded states of `keys`. The result is wrong if the search has been stopped meanwhile.
    pub fn digest_entries(
        &self,
        (keys, stored): (Rows<&[u64]>, Rows<&[u64]>),
        codecs: &Codecs,
        scratch: &mut DigestScratch,
        expander: &mut dyn Expander,
    ) -> CountChecksum {
        let codec = codecs.get_current();
        if scratch.codec_generation != codecs.get_generation() {
            (scratch.codec_generation, scratch.terms) =
                (codecs.get_generation(), TermCache::default());
        }
        scratch.key_count += keys.get_row_count();
        let is_tabulated = self.has_bitwise_terms && scratch.key_count >= MIN_TABULATED_KEY_COUNT;
        let tables = is_tabulated.then(|| codecs.get_term_tables(self.create_term_function()));
        let word_count = codec.get_word_count();
        let checksum = match tables.flatten() {
            Some(tables) => {
                let cache = (codec, &mut scratch.terms);
                Some(tables.compute_checksum(cache, keys, self.create_term_function()))
            }
            None => {
                scratch.stored.clear();
                (stored.words.chunks_exact(stored.stride))
                    .for_each(|state| scratch.stored.extend_from_slice(&state[..word_count]));
                expander.compute_checksum(&scratch.stored)
            }
        };
        let count = keys.get_row_count() as u128;
        let mut digest = match checksum {
            Some(checksum) => CountChecksum { count, checksum },
            None => self.checksum_orbits(Rows::new(&scratch.stored, word_count)),
        };
        digest.checksum =
            (self.constant_term.into_iter()).fold(digest.checksum, multiply_checksums);
        digest
    }

    /// Returns a function that gives the term of a stored state, without the constant words.
    fn create_term_function(&self) -> impl FnMut(&[u64]) -> u128 {
        let mut state = Vec::new();
        move |stored| match &self.projection {
            None => self.checksum.compute_term(stored),
            Some(projection) => {
                state.resize(projection.template.len(), 0);
                projection.embed_states(stored, &mut state);
                self.checksum.compute_term(&state)
            }
        }
    }

    /// Returns the count and checksum of the orbits of `stored`, without the constant words.
    fn checksum_orbits(&self, stored: Rows<&[u64]>) -> CountChecksum {
        let mut compute_term = self.create_term_function();
        let mut state =
            (self.projection.as_ref()).map_or(Vec::new(), |projection| projection.template.clone());
        let checksum_orbit = |stored| {
            let checksum = compute_term(stored);
            let count = match (&self.compiled.canonicalizer, &self.projection) {
                (None, _) => return CountChecksum { count: 1, checksum },
                (Some(canonicalizer), None) => canonicalizer.count_orbit(stored),
                (Some(canonicalizer), Some(projection)) => {
                    projection.embed_states(stored, &mut state);
                    canonicalizer.count_orbit(&state)
                }
            };
            CountChecksum {
                count,
                checksum: scale_checksum(checksum, count),
            }
        };
        stored
            .words
            .chunks_exact(stored.stride)
            .map(checksum_orbit)
            .sum()
    }
}
