//! The count and the digest of the concrete states that stored states stand for.

use std::sync::Arc;

use fleetcheck_flat::Rows;
use fleetcheck_model::{StateChecksum, multiply_checksums, scale_checksum};

use super::projection::Projection;
use crate::Tally;
use crate::space::CompiledProblem;

pub struct Digester {
    compiled: Arc<CompiledProblem>,
    checksum: StateChecksum,
    projection: Option<Arc<Projection>>,
}

impl Digester {
    pub fn new(compiled: &Arc<CompiledProblem>, projection: Option<Arc<Projection>>) -> Self {
        let scalarsets = (compiled.problem.symmetry.as_ref()).map(|group| group.get_layout());
        Self {
            compiled: Arc::clone(compiled),
            checksum: StateChecksum::new(&compiled.get_description().fields, scalarsets),
            projection,
        }
    }

    /// Returns a function that gives the term of a stored state, without the constant words.
    pub fn create_term_function(&self) -> impl FnMut(&[u64]) -> u128 {
        let mut state = vec![0; self.compiled.get_description().word_count];
        move |stored| match &self.projection {
            None => self.checksum.compute_term(stored),
            Some(projection) => {
                projection.embed_states(stored, &mut state);
                self.checksum.compute_term(&state)
            }
        }
    }

    /// Returns the tally of the orbits of `stored`, without the constant words.
    pub fn tally_orbits(&self, stored: Rows<&[u64]>) -> Tally {
        let mut compute_term = self.create_term_function();
        let mut state =
            (self.projection.as_ref()).map_or(Vec::new(), |projection| projection.template.clone());
        let tally_orbit = |stored| {
            let checksum = compute_term(stored);
            let count = match (&self.compiled.canonicalizer, &self.projection) {
                (None, _) => return Tally { count: 1, checksum },
                (Some(canonicalizer), None) => canonicalizer.count_orbit(stored),
                (Some(canonicalizer), Some(projection)) => {
                    projection.embed_states(stored, &mut state);
                    canonicalizer.count_orbit(&state)
                }
            };
            Tally {
                count,
                checksum: scale_checksum(checksum, count),
            }
        };
        stored
            .words
            .chunks_exact(stored.stride)
            .map(tally_orbit)
            .sum()
    }

    /// Completes a checksum that lacks the constant words.
    pub fn add_constant_words(&self, checksum: u128) -> u128 {
        let terms = (self.projection.iter())
            .map(|projection| self.checksum.compute_term(&projection.template));
        terms.fold(checksum, multiply_checksums)
    }
}
