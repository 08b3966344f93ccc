//! Keeps irrelevant elements out of a fork over a large set, so that neither trees nor tables visit them.
//! See `journal/design/fork-probes.md`.
//!
//! A *probe* evaluates the branch of a flagged element, which the state may lack, up to its first query.

use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::Evaluator;
use crate::code::Register;
use crate::fault::{Fallible, Fault};
use crate::layout::ShapeKind;
use crate::lazy::StateReader;
use crate::lazy::bags::{assume_flag, find_unread_keys};
use crate::lazy::sets::find_unread_set;
use crate::planted::PlantedFault;
use crate::value::Value;

/// A fork with fewer flags is not probed.
const MIN_FLAG_COUNT: usize = 9;
/// All flags of a fork are probed once it has had one miss per this many flags, which costs about as much.
const FLAGS_PER_MISS: usize = 32;
/// The number of flags whose probes select the reads that precede a fork.
const SAMPLE_SIZE: usize = 48;
/// Those reads have at most this many bits, because each of their values gets a fork.
const MAX_HOISTED_WIDTH: u32 = 12;

type Shapes = SmallVec<[usize; 4]>;
type Branch<'a> = &'a mut dyn FnMut(&mut Evaluator, Value) -> Fallible<()>;

/// It is valid as long as the forest is.
#[derive(Clone, Default)]
pub(super) struct ProbeState {
    /// By the node of a fork, the evaluations that have entered it.
    miss_counts: FxHashMap<u32, u32>,
    /// By cell, the parts that are read from there on, before a fork.
    hoisted_shapes: FxHashMap<u32, Shapes>,
    /// The register and the shape of each quantifier that no hoisted read helps.
    unhoisted_sites: FxHashSet<(Register, usize)>,
}

impl ProbeState {
    pub(super) fn count_bytes(&self) -> usize {
        16 * self.miss_counts.len() + 64 * self.hoisted_shapes.len()
    }
}

enum ProbeOutcome {
    /// The branch has no step, hit or fault in any state.
    Empty,
    /// It may have one. This is the shape that it reads first, if that is known.
    Unknown(Option<usize>),
}

/// Returns the number of flags of the set or bag `shape`, if forks over it are probed.
fn count_probed_flags(reader: &StateReader, shape: usize) -> Option<usize> {
    let layout = reader.get_layout();
    let last_run = layout.shapes[shape].kind.get_runs().last()?;
    let flag_count = last_run.first_index + last_run.bits.width as usize;
    (layout.is_open && !reader.reads_single_slots && flag_count >= MIN_FLAG_COUNT)
        .then_some(flag_count)
}

/// Evaluates `branch` for `flag` of `shape`, with arbitrary values for the parts `assumed_shapes`.
fn probe_flag(
    evaluator: &mut Evaluator,
    (shape, flag): (usize, usize),
    assumed_shapes: &[usize],
    branch: Branch,
) -> Fallible<ProbeOutcome> {
    let reader = &mut evaluator.reader;
    let element = reader.inputs.get_flagged_element(shape, flag);
    // What the reader learns in this branch ends with it.
    let cell = (reader.recorder.get_cursor()).filter(|_| !PlantedFault::LeakedProbe.is_planted());
    reader.recorder.enter_branch(cell);
    (reader.recorder.is_speculating, reader.requested_shape) = (true, None);
    if let ShapeKind::Bag { .. } = reader.get_layout().shapes[shape].kind {
        assume_flag(reader, shape, flag);
    }
    let random = &mut fastrand::Rng::with_seed(flag as u64);
    (assumed_shapes.iter()).for_each(|&shape| _ = reader.assume_part(shape, random));
    let had_hit = std::mem::take(&mut evaluator.has_hit);
    let result = evaluator.run_probe(|evaluator| {
        super::branches::run_branch(evaluator, None, |it| branch(it, element))
    });
    let has_hit = std::mem::replace(&mut evaluator.has_hit, had_hit);
    let reader = &mut evaluator.reader;
    let was_speculating = std::mem::take(&mut reader.recorder.is_speculating);
    assert!(was_speculating, "a probe has left its speculation");
    reader.recorder.leave_branch();
    Ok(match result {
        Ok(()) if !has_hit || PlantedFault::IgnoredProbeHit.is_planted() => ProbeOutcome::Empty,
        Err(Fault::UnknownInput) => ProbeOutcome::Unknown(reader.requested_shape),
        _ => evaluator
            .check_stop()
            .map(|()| ProbeOutcome::Unknown(None))?,
    })
}

/// Counts a miss of the fork `node` over `shape`. After enough of them, it gives an empty subtree to every flag whose
/// `branch` ends without a query. The key of a table then omits those flags, although no state has had them yet.
pub(super) fn prune_fork(
    evaluator: &mut Evaluator,
    node: usize,
    shape: usize,
    branch: Branch,
) -> Fallible<()> {
    let flag_count = count_probed_flags(&evaluator.reader, shape);
    let Some(flag_count) = flag_count.filter(|_| evaluator.may_probe()) else {
        return Ok(());
    };
    let miss_count = evaluator.probes.miss_counts.entry(node as u32).or_default();
    *miss_count = miss_count.saturating_add(1);
    if *miss_count as usize != 2 + flag_count / FLAGS_PER_MISS {
        return Ok(());
    }
    for flag in 0..flag_count {
        let StateReader {
            recorder, inputs, ..
        } = &evaluator.reader;
        if recorder.forest.is_flag_unknown(node, flag, inputs)
            && let ProbeOutcome::Empty = probe_flag(evaluator, (shape, flag), &[], branch)?
        {
            let reader = &mut evaluator.reader;
            (reader.recorder.forest).mark_flag_empty(node, flag, &reader.inputs);
        }
    }
    Ok(())
}

/// Precedes a fork over the lazy `set`, whose elements are bound to `register`. If many branches begin with the same few
/// reads, and end after those, it makes them now. Each of their values then has a fork in which those branches are empty.
pub(super) fn hoist_reads(
    evaluator: &mut Evaluator,
    register: Register,
    set: Value,
    branch: Branch,
) -> Fallible<()> {
    let reader = &evaluator.reader;
    let shape = (find_unread_set(reader, set).map(|part| part.shape))
        .or_else(|| find_unread_keys(reader, set))
        .filter(|_| !reader.recorder.is_speculating);
    let Some((shape, flag_count)) =
        shape.and_then(|it| Some((it, count_probed_flags(reader, it)?)))
    else {
        return Ok(());
    };
    let cell = (reader.recorder.get_cursor()).expect("only a recorded evaluation has unread sets");
    let shapes = match evaluator.probes.hoisted_shapes.get(&(cell as u32)) {
        Some(shapes) => shapes.clone(),
        None if evaluator
            .probes
            .unhoisted_sites
            .contains(&(register, shape)) =>
        {
            return Ok(());
        }
        None => {
            let shapes = match evaluator.may_probe() {
                true => select_hoisted_shapes(evaluator, shape, flag_count, branch)?,
                false => Shapes::new(),
            };
            let probes = &mut evaluator.probes;
            if shapes.is_empty() {
                probes.unhoisted_sites.insert((register, shape));
            } else {
                probes.hoisted_shapes.insert(cell as u32, shapes.clone());
            }
            shapes
        }
    };
    for shape in shapes {
        let value = evaluator.reader.force_value(Value::from_part(shape))?;
        if PlantedFault::MisreadHoistedPart.is_planted() && value != Value::EMPTY_SET {
            (evaluator.reader).assume_part(shape, &mut fastrand::Rng::with_seed(0));
        }
    }
    Ok(())
}

/// Adds the part that most probes read first, as long as the parts are narrow. Returns those up to the last that has ended
/// further branches, if together they end a fifth of all branches, or nearly all that read anything.
fn select_hoisted_shapes(
    evaluator: &mut Evaluator,
    shape: usize,
    flag_count: usize,
    branch: Branch,
) -> Fallible<Shapes> {
    let flags = fastrand::Rng::with_seed(0).choose_multiple(0..flag_count, SAMPLE_SIZE);
    // By the number of assumed parts, the branches that are not empty.
    let (mut shapes, mut unknown_counts) = (Shapes::new(), Vec::new());
    loop {
        let mut requests = Vec::new();
        for &flag in &flags {
            let outcome = probe_flag(evaluator, (shape, flag), &shapes, branch)?;
            if let ProbeOutcome::Unknown(requested_shape) = outcome {
                requests.push(requested_shape.filter(|it| !shapes.contains(it)));
            }
        }
        unknown_counts.push(requests.len());
        let request_counts = requests.into_iter().flatten().sorted().dedup_with_count();
        shapes.extend(request_counts.max().map(|(_, shape)| shape));
        let inputs = &evaluator.reader.inputs;
        let slots = shapes.iter().flat_map(|&it| inputs.get_slots(it));
        if shapes.len() < unknown_counts.len()
            || slots.map(|slot| slot.bits.width).sum::<u32>() > MAX_HOISTED_WIDTH
        {
            break;
        }
    }
    let first_count = unknown_counts[0];
    let length = (1..unknown_counts.len())
        .rfind(|&it| 12 * (unknown_counts[it - 1].saturating_sub(unknown_counts[it])) > first_count)
        .unwrap_or(0);
    let ended_count = first_count.saturating_sub(unknown_counts[length]);
    let is_useful = 5 * ended_count >= flags.len() || 8 * ended_count >= 7 * first_count;
    shapes.truncate(if is_useful { length } else { 0 });
    Ok(shapes)
}
