//! The ledger: the evidence from which a verdict is computed.

use std::sync::Arc;

use fleetcheck_flat::CodecSummary;
use fleetcheck_liveness::LeastState;
use serde::{Deserialize, Serialize};

use super::findings::{Candidate, Findings, Statistics};
use super::level_report::LevelReport;
use super::levels::{Level, Levels, PAGE_LENGTH, UNCOMPRESSED_LEVEL_COUNT};
use super::position::{Position, WHOLE};
use super::shard_map::Sharding;
use super::step::LevelStep;
use super::weight::Weight;
use crate::error::ensure;
use crate::{
    CountChecksum, EngineError, LedgerEntry, LedgerTail, LedgerUpdate, LevelPage, SearchOrder,
    Strategy, count_ledger_levels, find_current_entries,
};

/// What the expanded pieces of a level have found. It is valid for the ledger's shard boundaries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartialLevel {
    /// The end of the last piece.
    pub fraction: u32,
    /// The whole level, with the weight and the successor count of the pieces.
    pub level: Level,
    pub expanded: CountChecksum,
    pub findings: Findings,
}

/// The path from the violation back towards a start state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trace {
    /// The predecessors of the violation, from the last level downwards.
    pub states: Vec<Vec<u64>>,
    /// The end of the last piece of the level below them, and the least predecessor before it.
    pub fraction: u32,
    pub least: LeastState,
}

impl Trace {
    /// Adds the `least` predecessor in the piece of `level` that ends at the fraction `to`.
    pub fn add_piece(&mut self, level: u32, to: u32, least: LeastState) -> Result<(), EngineError> {
        self.least.merge(least);
        self.fraction = to % WHOLE;
        if to == WHOLE {
            let state = std::mem::take(&mut self.least).into_state();
            ensure!(state.is_some(), "no predecessor at level {level}");
            self.states.extend(state);
        }
        Ok(())
    }
}

impl PartialLevel {
    /// Checks that the level at `index`, which has `inserted` now, is that of the earlier pieces.
    fn check_level(&self, index: usize, inserted: CountChecksum) -> Result<(), EngineError> {
        let recorded = self.level.count_checksum;
        ensure!(
            recorded == inserted,
            "ledger imbalance at level {index}: recorded {recorded:?}, but rebuilt {inserted:?}"
        );
        Ok(())
    }
}

fn check_expansion(
    index: usize,
    inserted: CountChecksum,
    expanded: CountChecksum,
) -> Result<(), EngineError> {
    ensure!(
        expanded == inserted,
        "ledger imbalance at level {index}: inserted {inserted:?}, but expanded {expanded:?}"
    );
    Ok(())
}

/// The closed levels of one strategy. They are a function of the problem and the strategy, so the
/// longest ledger of the greatest strategy is valid for all members.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub strategy: Arc<Strategy>,
    pub levels: Levels,
    /// The pieces of the level after `levels`.
    pub partial_level: PartialLevel,
    /// No level follows `levels`.
    pub is_explored: bool,
    pub total: CountChecksum,
    /// See [`Findings::concrete`].
    pub concrete: CountChecksum,
    pub entry_count: u64,
    pub state_weight: Weight,
    /// The weight of one orbit, and of one firing in it; 0 before the first level.
    pub weight_divisor: u128,
    pub statistics: Statistics,
    /// The least violation of the last level. No level follows one that has a violation.
    pub violation: Option<Candidate>,
    pub trace: Trace,
    /// The liveness properties that have been decided, which no recovery repeats.
    pub liveness: fleetcheck_liveness::Progress,
    pub sharding: Sharding,
    /// Its chains are kept until those of `sharding` are likely to have copies.
    pub previous_sharding: Option<Sharding>,
    /// For members that join or restart, and so lack a sample of their own.
    pub codec: Option<CodecSummary>,
    /// The duration of the levels.
    pub elapsed_micros: u64,
}

impl Ledger {
    pub fn new(strategy: Arc<Strategy>) -> Self {
        Self {
            strategy,
            ..Self::default()
        }
    }

    /// Creates the empty ledger of the next strategy.
    pub fn create_successor(&self, plan: Option<Vec<u8>>, order: SearchOrder) -> Self {
        tracing::info!(
            is_layered = plan.is_some(),
            ?order,
            "restarting with another strategy"
        );
        Self::new(Arc::new(Strategy {
            sequence: self.strategy.sequence + 1,
            plan,
            order,
            fingerprint: self.strategy.fingerprint,
        }))
    }

    pub fn get_level_count(&self) -> u32 {
        self.levels.len() as u32
    }

    /// Returns the end of the last piece that has been checked and expanded.
    pub fn get_position(&self) -> Position {
        let level_count = self.get_level_count();
        match self.partial_level.fraction {
            0 => Position::new(level_count, WHOLE, 0),
            fraction => {
                let boundaries = self.sharding.compute_boundary_digest();
                Position::new(level_count + 1, fraction, boundaries)
            }
        }
    }

    /// Forgets the progress within a level, because the shards get other boundaries.
    pub fn discard_fractions(&mut self) {
        (self.partial_level, self.trace.fraction) = Default::default();
    }

    pub fn has_violation(&self) -> bool {
        self.violation.is_some() || self.partial_level.findings.violation.is_some()
    }

    /// Converts a weight into a count. It is rounded up, since only a level of level order or a
    /// complete search holds whole orbits.
    pub fn convert_weight(&self, weight: Weight) -> u128 {
        weight.divide_by(self.weight_divisor.max(1))
    }

    /// Converts a part of the stored states into a part of the orbits. The layered space stores
    /// concrete states, so under symmetry this is an estimate.
    pub fn scale_stored_count(&self, stored_count: u128) -> u128 {
        match self.convert_weight(self.state_weight) {
            orbit_count if orbit_count == self.total.count => stored_count,
            orbit_count => {
                (stored_count as f64 / self.total.count as f64 * orbit_count as f64) as u128
            }
        }
    }

    /// Returns the count and checksum of `level` with its count of orbits.
    fn convert_level(&self, level: &Level) -> CountChecksum {
        CountChecksum {
            count: self.convert_weight(level.state_weight),
            ..level.count_checksum
        }
    }

    /// Returns the levels after the last entry of [`Self::create_entry`].
    fn list_unpaged_levels(&self) -> Vec<CountChecksum> {
        let recent = self.levels.get_recent_levels();
        let entry_count = UNCOMPRESSED_LEVEL_COUNT.saturating_sub(self.levels.len() - recent.len());
        let levels = recent.iter().skip(entry_count);
        levels.map(|level| self.convert_level(level)).collect()
    }

    /// Returns the entry at `index` after the strategy, as the replicated log holds it.
    fn create_entry(&self, index: usize) -> Option<LedgerEntry> {
        let Some(page_index) = index.checked_sub(UNCOMPRESSED_LEVEL_COUNT) else {
            let level = (index < self.levels.len()).then(|| self.levels.read_level(index))?;
            return Some(LedgerEntry::Level(self.convert_level(&level)));
        };
        let first_level = UNCOMPRESSED_LEVEL_COUNT + page_index * PAGE_LENGTH;
        let page = self.levels.get_compressed_page(first_level)?;
        let levels = page.decompress_levels().into_iter();
        let counts = Vec::from_iter(levels.map(|level| self.convert_weight(level.state_weight)));
        Some(LedgerEntry::Page(
            LevelPage::new(&counts, page.digest).into(),
        ))
    }

    /// Checks the report of a piece that the ledger has. `expanded` has all pieces of its level, unless
    /// another epoch has repeated the first ones.
    pub fn check_replayed_piece(
        &mut self,
        step: LevelStep,
        inserted: CountChecksum,
        expanded: Option<CountChecksum>,
    ) -> Result<(), EngineError> {
        let index = step.level as usize;
        if let Some(expanded) = expanded.filter(|_| step.to == WHOLE) {
            check_expansion(index, inserted, expanded)?;
        }
        match index < self.levels.len() {
            // Only the last level is closed without being expanded.
            true if step.to == WHOLE || step.to == step.from => {
                self.levels.check_rebuilt_level(index, inserted)
            }
            true => Ok(()),
            false => self.partial_level.check_level(index, inserted),
        }
    }

    /// Adds the report of a new piece, which follows the ledger's position. Non-empty levels are appended
    /// with their last piece. With `omits_last_firings`, a level with a violation adds no firings.
    pub fn add_piece(
        &mut self,
        step: LevelStep,
        mut report: LevelReport,
        omits_last_firings: bool,
    ) -> Result<(), EngineError> {
        let (partial, previous_count) = (&mut self.partial_level, self.levels.len());
        ensure!(
            (step.level as usize, step.from) == (previous_count, partial.fraction),
            "{step:?} does not follow the fraction {} of level {previous_count}",
            partial.fraction
        );
        self.elapsed_micros += report.load.max_busy_micros;
        let (level, expanded) = &mut report.levels[0];
        if step.from > 0 {
            partial.check_level(previous_count, level.count_checksum)?;
        }
        *expanded += partial.expanded;
        level.state_weight += partial.level.state_weight;
        level.max_successor_count =
            (level.max_successor_count).max(partial.level.max_successor_count);
        let mut findings = std::mem::take(partial).findings;
        findings.drain_from(&mut report.findings);
        if step.to < WHOLE {
            *partial = PartialLevel {
                fraction: step.to,
                level: *level,
                expanded: *expanded,
                findings,
            };
            return Ok(());
        }
        for (index, (level, expanded)) in (previous_count..).zip(report.levels) {
            let inserted = level.count_checksum;
            check_expansion(index, inserted, expanded)?;
            self.is_explored |= inserted.count == 0;
            if !self.is_explored {
                let numbering = self.levels.get_numbering(index);
                self.levels.push(Level { numbering, ..level });
                self.total += inserted;
                self.entry_count += level.entry_count;
                self.state_weight += level.state_weight;
            }
        }
        if self.levels.len() > previous_count {
            if findings.violation.is_some() && omits_last_firings {
                findings.statistics.rule_weights = report.earlier_rule_weights;
            }
            self.weight_divisor = report.weight_divisor;
            self.codec = report.codec;
            self.concrete += findings.concrete;
            self.statistics.merge(&findings.statistics);
            self.violation = findings.fallback.select_value(findings.violation);
            self.is_explored |= self.violation.is_some();
        }
        if (self.total.count).max(self.convert_weight(self.state_weight)) == u128::MAX {
            return Err(EngineError::LimitReached(
                "the state count exceeds 2^128 - 2".into(),
            ));
        }
        Ok(())
    }

    /// Checks a scan of every visited set against the levels.
    pub fn check_audit(&self, stored: CountChecksum) -> Result<(), EngineError> {
        let expected = self.levels.sum_count_checksums();
        ensure!(
            stored == expected && self.total == expected,
            "ledger imbalance: the levels hold {expected:?}, but the store holds {stored:?}"
        );
        Ok(())
    }

    /// Whether a violation, such as an overflow of the layout, has ended a search in closure order.
    pub fn has_partial_orbits(&self) -> bool {
        self.violation.is_some() && self.strategy.order == SearchOrder::Closure
    }

    /// Returns the ledger with what the space counted only in the audit.
    pub fn add_audit_findings(&self, findings: Option<&Findings>) -> Result<Self, EngineError> {
        let mut ledger = self.clone();
        if let Some(findings) = findings {
            ledger.state_weight = findings.state_weight;
            ledger.statistics.merge(&findings.statistics);
        }
        let weights = [ledger.state_weight, ledger.statistics.sum_rule_weights()];
        if (weights.map(|weight| ledger.convert_weight(weight))).contains(&u128::MAX) {
            let message = "the count of states or transitions exceeds 2^128 - 2";
            return Err(EngineError::LimitReached(message.into()));
        }
        ensure!(
            ledger.has_partial_orbits()
                || (ledger.state_weight).is_multiple_of(ledger.weight_divisor.max(1)),
            "the states are not closed under the symmetry: their weight is {}, and an orbit's is {}",
            ledger.state_weight.0,
            ledger.weight_divisor
        );
        Ok(ledger)
    }
}

/// What the replicated log holds, or has been told, about the ledger.
#[derive(Default)]
pub struct LoggedLedger {
    entry_count: usize,
    pub strategy: Option<Arc<Strategy>>,
    /// The entries after `strategy`.
    levels: Vec<LedgerEntry>,
    /// The entries that have been compared with those of the search.
    checked_count: usize,
    /// The last result of [`Self::get_tail`], with the level count of its ledger.
    tail: Option<(usize, Arc<LedgerTail>)>,
}

impl LoggedLedger {
    pub fn new(committed: &[LedgerEntry]) -> Self {
        let (strategy, levels) = find_current_entries(committed);
        Self {
            entry_count: committed.len(),
            strategy: strategy.cloned(),
            levels: levels.to_vec(),
            checked_count: 0,
            tail: None,
        }
    }

    pub fn create_empty_update(&self) -> LedgerUpdate {
        LedgerUpdate {
            first_level: self.entry_count as u32,
            levels: Vec::new(),
        }
    }

    /// Returns the levels of `ledger` that [`Self::extend`] has not returned, unless the log has another
    /// strategy or more levels.
    pub fn get_tail(&mut self, ledger: &Ledger) -> Option<Arc<LedgerTail>> {
        self.strategy
            .as_ref()
            .filter(|it| **it == ledger.strategy)?;
        let (level_count, mut update) = (ledger.levels.len(), self.create_empty_update());
        match &self.tail {
            Some((count, tail)) if *count == level_count => return Some(Arc::clone(tail)),
            Some((count, tail))
                if *count < level_count && tail.update.first_level == update.first_level =>
            {
                update.clone_from(&tail.update);
            }
            _ => {}
        }
        if let Some(index) = self.levels.len().checked_sub(1) {
            ledger.create_entry(index)?;
        }
        let indexes = self.levels.len() + update.levels.len()..;
        (update.levels).extend(indexes.map_while(|index| ledger.create_entry(index)));
        let tail = Arc::new(LedgerTail {
            update,
            unpaged_levels: ledger.list_unpaged_levels(),
        });
        self.tail = Some((level_count, Arc::clone(&tail)));
        Some(tail)
    }

    /// Returns the entries of the last tail that are not logged yet.
    pub fn list_tail_entries(&self) -> Vec<LedgerEntry> {
        let update = self.tail.as_ref().map(|(_, tail)| &tail.update);
        let update = update.filter(|update| update.first_level as usize == self.entry_count);
        update.map_or(Vec::new(), |update| update.levels.clone())
    }

    /// Logs the result of [`Self::list_tail_entries`], which may be another member's.
    pub fn append_entries(&mut self, entries: Vec<LedgerEntry>) -> LedgerUpdate {
        let mut update = self.create_empty_update();
        self.levels.extend_from_slice(&entries);
        self.entry_count += entries.len();
        update.levels = entries;
        update
    }

    /// Returns the entries that `ledger` adds. Its levels must equal the logged ones, and include
    /// them all if it `is_complete`.
    pub fn extend(
        &mut self,
        ledger: &Ledger,
        is_complete: bool,
    ) -> Result<LedgerUpdate, EngineError> {
        let mut update = self.create_empty_update();
        if self.strategy.as_ref() != Some(&ledger.strategy) {
            let entry = LedgerEntry::Strategy(Arc::clone(&ledger.strategy));
            self.strategy = Some(Arc::clone(&ledger.strategy));
            (self.levels, self.checked_count, self.tail) = (Vec::new(), 0, None);
            update.levels.push(entry);
        }
        while let Some(entry) = ledger.create_entry(self.checked_count) {
            let index = self.checked_count;
            if index == self.levels.len() {
                self.levels.push(entry.clone());
                update.levels.push(entry.clone());
            }
            ensure!(
                self.levels[index] == entry,
                "ledger imbalance at level {}: the log holds {:?}, but the search {entry:?}",
                count_ledger_levels(&self.levels[..index]),
                self.levels[index]
            );
            self.checked_count += 1;
        }
        self.entry_count += update.levels.len();
        ensure!(
            !is_complete || self.checked_count == self.levels.len(),
            "the search ended after {} levels, but the log holds {}",
            ledger.levels.len(),
            count_ledger_levels(&self.levels)
        );
        Ok(update)
    }
}
