//! Decides how long a piece is, when a round commits it, and when shards append to their chains.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Search;
use super::delta_schedule::DeltaSchedule;
use super::ledger::Ledger;
use super::level_report::LevelReport;
use super::load::Load;
use super::position::{Position, WHOLE, select_rows};
use super::step::{LevelStep, RoundStep};
use super::width::estimate_barrier_micros;
use crate::{CountChecksum, Hook, Problem, Tuning};

/// A piece on several members lasts this long, and at least this many barriers.
const PIECE_MICROS: u64 = 1_000_000;
const BARRIERS_PER_PIECE: u64 = 100;
/// Each piece waits for its slowest member, so many members take longer ones, up to what a loss may repeat.
/// See `journal/design/fleet-throughput.md`.
const PREFERRED_BARRIERS_PER_PIECE: u64 = 400;
const MAX_PREFERRED_PIECE_MICROS: u64 = 3_000_000;
/// Entries differ in cost, so each thread needs many of them to finish with the others.
const MIN_ENTRIES_PER_THREAD: u64 = 256;
/// A search without other members loses progress only with its process.
const LONE_PIECE_MICROS: u64 = 10_000_000;
/// Its pieces grow to half of its age, up to this. A level in pieces is sorted twice, and loses its breadth-first order.
const MAX_LONE_PIECE_MICROS: u64 = 60_000_000;
/// After a shorter level, the next one checks the traffic, and is undone if its epoch ends first.
const MIN_BARRIERS_PER_COMMIT: u64 = 50;
/// A level that is not closed yet is expected to grow like the last one, within these factors.
const GROWTH_RANGE: (f64, f64) = (0.5, 4.0);
/// Closing and sorting a level takes about a tenth of the time that expanding it does.
const MIN_LONG_LEVEL_PIECE_COUNT: u32 = 12;
/// A drain waits for the next level if the current one ends within this time.
const MAX_DRAIN_DEFERRAL_MICROS: f64 = 2_500_000.0;
/// The pieces are shorter by this factor while a member waits for its first shards.
pub const JOIN_PIECE_DIVISOR: u64 = 3;
/// The chains of the previous sharding are kept for this many saves.
const RETAINED_SAVE_COUNT: u32 = 5;

/// What the epoch knows about the level at the cursor.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PieceSchedule {
    /// An estimate until the first piece has been expanded.
    entry_count: u64,
    /// In the last piece, on all members together.
    pub micros_per_entry: Option<f64>,
    /// The sums over the pieces so far. `expanded` is `None` unless they begin with the level.
    pub expanded: Option<CountChecksum>,
    pub load: Load,
    pub sent_count: u64,
    /// The levels in the last round.
    pub level_count: u64,
    piece_count: u32,
}

impl PieceSchedule {
    /// Whether the closing of the next level is likely to outlast a piece, so that its candidates are saved first.
    pub fn is_level_long(&self) -> bool {
        self.piece_count >= MIN_LONG_LEVEL_PIECE_COUNT
    }

    /// Whether a drain should wait for the first piece of the next level, because `step` is near the end of its own. The
    /// new owners would load their shards while all wait for the closing, and the leaver would save many candidates.
    pub fn should_defer_drain(&self, step: LevelStep) -> bool {
        let rows = select_rows(self.entry_count, step.to..WHOLE);
        let remaining_micros =
            (rows.end - rows.start) as f64 * self.micros_per_entry.unwrap_or(0.0);
        step.from > 0 && !self.is_level_long() && remaining_micros < MAX_DRAIN_DEFERRAL_MICROS
    }

    /// Starts `level` at the fraction `from`.
    pub fn start_level(&mut self, level: u32, from: u32, ledger: &Ledger) {
        let entry_count = match ledger.levels.get_recent_levels() {
            _ if level < ledger.get_level_count() => {
                ledger.levels.estimate_entry_count(level as usize)
            }
            _ if ledger.partial_level.fraction > 0 => ledger.partial_level.level.entry_count,
            [.., previous, last] => {
                let growth = last.entry_count as f64 / previous.entry_count as f64;
                (last.entry_count as f64 * growth.clamp(GROWTH_RANGE.0, GROWTH_RANGE.1)) as u64
            }
            _ => 0,
        };
        *self = Self {
            entry_count,
            micros_per_entry: self.micros_per_entry,
            expanded: (from == 0).then(CountChecksum::default),
            sent_count: self.sent_count,
            ..Self::default()
        };
    }

    /// Records that the piece `fractions` of the level has taken `micros`.
    pub fn record_rate(&mut self, fractions: Range<u32>, micros: u64) {
        let rows = select_rows(self.entry_count, fractions);
        if !rows.is_empty() {
            self.micros_per_entry = Some(micros as f64 / (rows.end - rows.start) as f64);
        }
    }

    pub fn record_piece(&mut self, step: LevelStep, report: &LevelReport, sent_count: u64) {
        let (level, expanded) = report.levels[0];
        self.entry_count = level.entry_count;
        self.record_rate(step.from..step.to, report.expansion_micros);
        self.expanded.iter_mut().for_each(|sum| *sum += expanded);
        self.load = self.load.append_piece(report.load);
        self.sent_count = sent_count + self.sent_count * u64::from(self.piece_count > 0);
        self.level_count = report.levels.len() as u64;
        self.piece_count += 1;
    }
}

fn compute_piece_micros(member_count: usize) -> u64 {
    let barrier_micros = estimate_barrier_micros(member_count as u64);
    match member_count {
        1 => LONE_PIECE_MICROS,
        _ => (PREFERRED_BARRIERS_PER_PIECE * barrier_micros)
            .clamp(PIECE_MICROS, MAX_PREFERRED_PIECE_MICROS)
            .max(BARRIERS_PER_PIECE * barrier_micros),
    }
}

/// Returns the duration of a piece in a search that has run for `elapsed_micros`.
fn compute_grown_piece_micros(member_count: usize, elapsed_micros: u64) -> u64 {
    let min_micros = compute_piece_micros(member_count);
    match member_count {
        1 => (elapsed_micros / 2).clamp(min_micros, MAX_LONE_PIECE_MICROS),
        _ => min_micros,
    }
}

/// Returns the end of the first of the equal pieces into which the `fractions` of `level` are cut.
pub fn select_piece_end(
    search: &Search,
    level: u32,
    fractions: Range<u32>,
    problem: &Problem,
) -> u32 {
    let (ledger, pieces) = (&search.ledger, &search.pieces);
    let piece_count = if ledger.sharding.width == 0 {
        1
    } else if problem.hooks.contains(Hook::RandomPieces) {
        let seed = (search.wire.generation, level, fractions.start);
        let seed = postcard::to_stdvec(&seed).expect("integers are serializable");
        fastrand::Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed)).u32(1..4)
    } else if problem.tuning.ignore_speeds {
        1
    } else {
        let mean_micros = ledger.elapsed_micros as f64 / ledger.entry_count.max(1) as f64;
        let rows = select_rows(pieces.entry_count, fractions.clone());
        let micros =
            (rows.end - rows.start) as f64 * pieces.micros_per_entry.unwrap_or(mean_micros);
        let capacities = &search.balancer.capacities;
        let thread_count = capacities
            .iter()
            .map(|it| it.thread_count)
            .max()
            .unwrap_or(1);
        let min_length =
            MIN_ENTRIES_PER_THREAD * u64::from(thread_count) * search.balancer.used_count;
        let piece_micros = compute_grown_piece_micros(capacities.len(), ledger.elapsed_micros);
        let piece_micros = match search.move_planner.has_idle_target() {
            true => piece_micros / JOIN_PIECE_DIVISOR,
            false => piece_micros,
        };
        let count = (micros / piece_micros as f64).round() as u64;
        count.min((rows.end - rows.start) / min_length) as u32
    };
    fractions.start + (fractions.end - fractions.start).div_ceil(piece_count.max(1))
}

/// Whether the piece `step`, which has just been expanded, is followed by a round that only commits it.
pub fn needs_commit(search: &Search, step: LevelStep, problem: &Problem) -> bool {
    let barrier_micros = estimate_barrier_micros(search.balancer.capacities.len() as u64);
    let is_long = match problem.hooks.contains(Hook::RandomPieces) {
        true => (step.level + search.wire.generation).is_multiple_of(2),
        false => {
            !problem.tuning.ignore_speeds
                && search.pieces.load.max_busy_micros > MIN_BARRIERS_PER_COMMIT * barrier_micros
        }
    };
    step.to < WHOLE
        || !step.is_first
        || search.leaving_count.is_some()
        || !search.moves.is_empty() && !step.is_replay
        || is_long && search.ledger.sharding.width > 0
}

/// The rounds in which members append to their chains. All do so together, so that they wait for each
/// other only once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SaveSchedule {
    /// Whether a round saves if that needs no delta.
    is_due: bool,
    is_delta_due: bool,
    unsaved_micros: u64,
    pub deltas: DeltaSchedule,
    /// What the last save but one has written, and the last.
    pub positions: [Position; 2],
    /// Since the sharding has changed, or the epoch has begun.
    save_count: u32,
}

impl SaveSchedule {
    /// Whether all shards save in a round with `step`.
    pub fn is_due(&self, step: &RoundStep) -> bool {
        step.may_save()
            && match step {
                RoundStep::Level(step) if step.from > 0 => self.is_delta_due,
                _ => self.is_due,
            }
    }

    /// Records a round with `step`, before which the shards had the position `committed`.
    pub fn record_round(
        &mut self,
        (step, committed): (&RoundStep, Position),
        busy_micros: u64,
        member_count: usize,
        tuning: &Tuning,
    ) {
        if self.is_due(step) {
            (self.unsaved_micros, self.save_count) = (0, self.save_count + 1);
            (self.is_due, self.is_delta_due) = (false, false);
            self.positions = [self.positions[1], committed];
        }
        let busy_micros = busy_micros * u64::from(!tuning.ignore_speeds);
        self.unsaved_micros += busy_micros;
        self.deltas.record_time(busy_micros);
        if let Some(millis) = tuning.checkpoint_interval_ms {
            if self.unsaved_micros >= millis.saturating_mul(1000) {
                (self.is_due, self.is_delta_due) = (true, true);
            }
            return;
        }
        let piece_micros = compute_piece_micros(member_count);
        self.is_due |= match (member_count, self.save_count) {
            // The first save sorts all levels so far, which a short search need not do.
            (1, 0) => self.unsaved_micros >= LONE_PIECE_MICROS,
            // Nearly every piece is longer than half of the intended time.
            _ => self.unsaved_micros >= piece_micros / 2,
        };
        if let RoundStep::Level(step) = step {
            let interval_micros = self.deltas.compute_interval_micros();
            let remaining_piece_count = (WHOLE - step.to).div_ceil((step.to - step.from).max(1));
            // The run of the next level makes the deltas obsolete.
            self.is_delta_due |= self.is_due
                && step.to < WHOLE
                && self.unsaved_micros + piece_micros / 2 >= interval_micros
                && 2 * u64::from(remaining_piece_count) * piece_micros >= interval_micros;
        }
    }

    pub fn record_new_sharding(&mut self) {
        self.save_count = 0;
    }

    /// Whether the chains of the current sharding are likely to have copies.
    pub fn has_saved_sharding(&self) -> bool {
        self.save_count >= RETAINED_SAVE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indexes of the pieces before which 8 members save, in a level of `piece_count` pieces of 1 s.
    fn list_saves(piece_count: u32, save_millis: u64, loss_seconds: Option<u64>) -> Vec<u32> {
        let mut deltas = DeltaSchedule::default();
        deltas.record_save(1000 * save_millis);
        if let Some(seconds) = loss_seconds {
            deltas.record_time(1_000_000 * seconds);
            deltas.record_loss();
        }
        let mut saves = SaveSchedule {
            is_due: true,
            deltas,
            ..SaveSchedule::default()
        };
        let get_fraction = |index| WHOLE / piece_count * index;
        Vec::from_iter((0..piece_count).filter(|&index| {
            let step = RoundStep::Level(LevelStep {
                from: get_fraction(index),
                to: get_fraction(index + 1),
                ..LevelStep::default()
            });
            let is_due = saves.is_due(&step);
            let round = (&step, Position::default());
            saves.record_round(round, PIECE_MICROS, 8, &Tuning::default());
            is_due
        }))
    }

    #[test]
    fn only_the_pieces_of_a_lone_member_grow_with_the_elapsed_time() {
        let list_seconds = |member_count| {
            [0, 20, 50, 120, 100_000].map(|seconds| {
                compute_grown_piece_micros(member_count, seconds * 1_000_000) / 1_000_000
            })
        };
        assert_eq!(list_seconds(1), [10, 10, 25, 60, 60]);
        assert_eq!(list_seconds(2), [1; 5]);
    }

    #[test]
    fn a_drain_waits_only_near_the_end_of_a_short_level() {
        let list_deferrals = |piece_count: u32| {
            let get_fraction =
                |index| (u64::from(WHOLE) * u64::from(index) / u64::from(piece_count)) as u32;
            Vec::from_iter((0..piece_count).filter(|&index| {
                let pieces = PieceSchedule {
                    entry_count: PIECE_MICROS * u64::from(piece_count),
                    micros_per_entry: Some(1.0),
                    piece_count: index + 1,
                    ..PieceSchedule::default()
                };
                pieces.should_defer_drain(LevelStep {
                    from: get_fraction(index),
                    to: get_fraction(index + 1),
                    ..LevelStep::default()
                })
            }))
        };
        assert!(list_deferrals(1).is_empty());
        assert_eq!(list_deferrals(2), [1]);
        assert_eq!(list_deferrals(8), [5, 6, 7]);
        assert!(list_deferrals(100).is_empty());
    }

    #[test]
    fn deltas_are_frequent_if_they_are_cheap_or_losses_are_frequent() {
        assert_eq!(list_saves(6, 300, None), [0]);
        assert_eq!(list_saves(14, 300, None), [0, 5, 10]);
        assert_eq!(list_saves(14, 300, Some(30_000)), [0, 5, 10]);
        assert_eq!(list_saves(8, 300, Some(10)), [0, 2, 4, 6]);
        assert_eq!(list_saves(8, 50, Some(10)), [0, 1, 2, 3, 4, 5, 6, 7]);
    }
}
