//! Scans a table for the count and checksum of its keys, and the count and digest of their concrete states.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fleetcheck_flat::Rows;
use fleetcheck_model::{Expander, StateChecksum, multiply_checksums, scale_checksum};

use super::codecs::Codecs;
use super::converter::Converter;
use super::projection::Projection;
use super::table::StateTable;
use crate::search::report::AuditReport;
use crate::space::CompiledProblem;
use crate::{CountChecksum, EngineError};

/// The digest of a smaller table is computed from its states.
const MIN_TABULATED_KEY_COUNT: usize = 1 << 12;

/// Returns the count and checksum of the states with `hashes`.
pub fn checksum_hashes(hashes: &[u64]) -> CountChecksum {
    let sum = hashes.iter().map(|&hash| u128::from(hash)).sum();
    CountChecksum {
        count: hashes.len() as u128,
        checksum: scale_checksum(1, sum),
    }
}

pub struct Auditor {
    compiled: Arc<CompiledProblem>,
    checksum: StateChecksum,
    projection: Option<Arc<Projection>>,
}

impl Auditor {
    pub fn new(compiled: &Arc<CompiledProblem>, projection: Option<Arc<Projection>>) -> Self {
        let scalarsets = (compiled.problem.symmetry.as_ref()).map(|group| group.get_layout());
        Self {
            compiled: Arc::clone(compiled),
            checksum: StateChecksum::new(&compiled.get_description().fields, scalarsets),
            projection,
        }
    }

    pub fn audit_table(
        &self,
        table: &StateTable,
        codecs: &Codecs,
        converter: &mut Converter,
        expander: &mut dyn Expander,
        needs_digest: bool,
    ) -> Result<AuditReport, EngineError> {
        let (codec, Converter { stored, hashes, .. }) =
            (codecs.get_codec(table.codec_index), converter);
        let is_tabulated = needs_digest
            && self.compiled.canonicalizer.is_none()
            && self.compiled.get_description().has_bitwise_checksum()
            && table.keys.get_key_count() >= MIN_TABULATED_KEY_COUNT;
        let terms = is_tabulated
            .then(|| {
                codecs.get_term_tables(
                    table.codec_index,
                    table.keys.get_key_count(),
                    self.create_term_function(),
                )
            })
            .flatten();
        let mut report = AuditReport::default();
        let scan = table.keys.try_visit_keys(|keys| {
            if self.compiled.check_abort().is_err() {
                return ControlFlow::Break(());
            }
            codec.hash_keys(keys, hashes);
            report.stored += checksum_hashes(hashes);
            if !needs_digest {
                return ControlFlow::Continue(());
            }
            (self.compiled.audited_count).fetch_add(hashes.len() as u64, Relaxed);
            if let Some(checksum) = terms.and_then(|terms| terms.compute_checksum(keys)) {
                report.concrete += CountChecksum {
                    count: hashes.len() as u128,
                    checksum,
                };
                return ControlFlow::Continue(());
            }
            let word_count = codec.get_word_count();
            for keys in keys.split_batches(word_count) {
                stored.resize(keys.get_row_count() * word_count, 0);
                codec.decode_keys(keys, Rows::new(stored, word_count));
                report.concrete += match expander.compute_checksum(stored) {
                    Some(checksum) => CountChecksum {
                        count: keys.get_row_count() as u128,
                        checksum,
                    },
                    None => self.checksum_orbits(Rows::new(stored, word_count)),
                };
            }
            ControlFlow::Continue(())
        });
        if scan.is_break() {
            return Err(EngineError::Aborted);
        }
        report.concrete.checksum = self.add_constant_words(report.concrete.checksum);
        Ok(report)
    }

    /// Returns a function that gives the term of a stored state, without the constant words.
    fn create_term_function(&self) -> impl FnMut(&[u64]) -> u128 {
        let mut state = vec![0; self.compiled.get_description().word_count];
        move |stored| match &self.projection {
            None => self.checksum.compute_term(stored),
            Some(projection) => {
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

    /// Completes a checksum that lacks the constant words.
    fn add_constant_words(&self, checksum: u128) -> u128 {
        let terms = (self.projection.iter())
            .map(|projection| self.checksum.compute_term(&projection.template));
        terms.fold(checksum, multiply_checksums)
    }
}
