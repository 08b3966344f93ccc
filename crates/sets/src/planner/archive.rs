//! The plans of earlier runs, and the states from which those learned their rules. See `journal/design/run-hints.md`.
//!
//! Both name their fields, so they outlast edits of a model. They are only hints, so a file that cannot be read or
//! written is skipped.

use std::hash::BuildHasher;
use std::io::Write;
use std::path::{Path, PathBuf};

use fleetcheck_model::{CancellationToken, Exponent, Field};
use itertools::Itertools;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Plan, SymbolicModel};

const MAX_PLAN_COUNT: usize = 64;
const PLAN_EXTENSION: &str = "plan";
const STATES_EXTENSION: &str = "states";
/// A plan that shares this percentage of its fields with a model needs no trials. With half of that, it is a candidate.
const TRUSTED_PERCENTAGE: usize = 90;

/// What a search that ended on sets has achieved.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PlanRecord {
    pub state_count: u128,
    pub elapsed_micros: u64,
    /// The threads for which its key was chosen.
    pub thread_count: usize,
}

#[derive(Serialize, Deserialize)]
struct PlanFile {
    layers: Vec<Vec<String>>,
    key_layer_count: usize,
    record: PlanRecord,
}

#[derive(Serialize, Deserialize)]
struct StatesFile {
    /// The name of each field, and a hash of the value of each of its codes.
    fields: Vec<(String, Vec<u64>)>,
    /// One per field and state.
    codes: Vec<u32>,
}

pub struct RememberedPlan {
    /// They may lack some of the model's fields.
    pub layers: Vec<Vec<u32>>,
    pub key: Vec<u32>,
    /// Only if the model has nearly the same fields.
    pub record: Option<PlanRecord>,
    path: PathBuf,
}

fn read_file<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let bytes = std::fs::read(path).ok()?;
    let (checksum, content) = bytes.split_first_chunk()?;
    postcard::from_bytes((*checksum == xxh3_64(content).to_le_bytes()).then_some(content)?).ok()
}

fn write_file(directory: &Path, path: &Path, content: &impl Serialize) -> std::io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    let content = postcard::to_stdvec(content).map_err(std::io::Error::other)?;
    file.write_all(&xxh3_64(&content).to_le_bytes())?;
    file.write_all(&content)?;
    Ok(file.persist(path).map(drop)?)
}

/// Returns the remembered plan that shares the most fields with `model`, and of those the latest.
pub fn recall_plan(directory: &Path, model: &SymbolicModel) -> Option<RememberedPlan> {
    let indexes = FxHashMap::from_iter(model.list_field_names().into_iter().zip(0..));
    let matches = list_files(directory).into_iter().filter_map(|path| {
        let (file, mut unused): (PlanFile, _) = (read_file(&path)?, indexes.clone());
        let find_fields = |layer: &Vec<String>| {
            Vec::from_iter(layer.iter().filter_map(|name| unused.remove(&**name)))
        };
        let layers = Vec::from_iter(file.layers.iter().map(find_fields));
        let missing_count = unused
            .values()
            .filter(|&&it| model.find_added_field(it).is_none());
        let total_count = file.layers.iter().map(Vec::len).sum::<usize>() + missing_count.count();
        let percentage = (100 * (indexes.len() - unused.len())).checked_div(total_count)?;
        let plan = RememberedPlan {
            key: layers.get(..file.key_layer_count)?.concat(),
            layers,
            record: (percentage >= TRUSTED_PERCENTAGE).then_some(file.record),
            path,
        };
        (2 * percentage >= TRUSTED_PERCENTAGE).then_some((percentage, plan))
    });
    Some(matches.max_by_key(|entry| entry.0)?.1)
}

/// Replaces the hints for the fields of `model`, and deletes the oldest ones beyond the limit.
pub fn store_hints(
    directory: &Path,
    model: &SymbolicModel,
    plan: &Plan,
    record: PlanRecord,
) -> std::io::Result<()> {
    let names = model.list_field_names();
    let get_name = |&field: &u32| names[field as usize].to_owned();
    let file = PlanFile {
        layers: Vec::from_iter(
            plan.layers
                .iter()
                .map(|layer| layer.iter().map(get_name).collect()),
        ),
        key_layer_count: plan.core_layer_count * usize::from(plan.has_key),
        record,
    };
    let key = FxBuildHasher.hash_one(names[..model.fields.len()].iter().sorted().collect_vec());
    let path = directory.join(format!("{key:016x}.{PLAN_EXTENSION}"));
    std::fs::create_dir_all(directory)?;
    if let Some(learning) = &model.learning {
        let states = learning.lock_session().list_learned_states();
        let list_codes = |state| {
            model
                .fields
                .iter()
                .map(move |field| field.get_code(state) as u32)
        };
        let states = StatesFile {
            fields: Vec::from_iter(
                model
                    .fields
                    .iter()
                    .map(|it| (it.name.clone(), hash_codes(it))),
            ),
            codes: states
                .chunks(model.word_count)
                .flat_map(list_codes)
                .collect(),
        };
        write_file(directory, &path.with_extension(STATES_EXTENSION), &states)?;
    }
    write_file(directory, &path, &file)?;
    (list_files(directory).iter().rev().skip(MAX_PLAN_COUNT)).try_for_each(|path| {
        // A model that is not learned has no such file.
        _ = std::fs::remove_file(path.with_extension(STATES_EXTENSION));
        std::fs::remove_file(path)
    })
}

/// Lets a learned `model` evaluate its rules on the states that an earlier run has learned from, once.
pub fn learn_remembered_states(directory: &Path, model: &SymbolicModel, stop: &CancellationToken) {
    if let Some(learning) = &model.learning {
        learning.learn_hints(model, stop, || {
            let path = recall_plan(directory, model)?
                .path
                .with_extension(STATES_EXTENSION);
            Some(convert_states(&read_file(&path)?, model))
        });
    }
}

fn hash_codes(field: &Field) -> Vec<u64> {
    let exponents = field.code_exponents.as_deref().unwrap_or_default();
    Vec::from_iter(
        exponents
            .iter()
            .map(|exponent: &Exponent| exponent[0] ^ exponent[1]),
    )
}

/// Returns the concatenated states of `file` whose values `model` can encode. A new field gets the code 0.
fn convert_states(file: &StatesFile, model: &SymbolicModel) -> Vec<u64> {
    let columns = Vec::from_iter(file.fields.iter().map(|(name, old_hashes)| {
        let (index, field) = model.fields.iter().find_position(|it| it.name == *name)?;
        let (hashes, max_code) = (
            hash_codes(field),
            model.terms.get_position(index as u32).max_code,
        );
        let codes = FxHashMap::from_iter(hashes.iter().zip(0..=max_code));
        // Under a symmetry, values may have equal hashes.
        let convert_code = |(code, hash): (u32, &u64)| match hashes.get(code as usize) == Some(hash)
        {
            true => Some(code).filter(|&code| code <= max_code),
            false => codes.get(hash).copied(),
        };
        Some((
            field,
            Vec::from_iter((0..).zip(old_hashes).map(convert_code)),
        ))
    }));
    let states = file
        .codes
        .chunks_exact(columns.len().max(1))
        .filter_map(|codes| {
            let mut state = vec![0; model.word_count];
            for (column, &code) in columns.iter().zip(codes) {
                if let Some((field, new_codes)) = column {
                    let code = (*new_codes.get(code as usize)?)?;
                    state[field.word] =
                        state[field.word] & !field.get_mask() | u64::from(code) << field.shift;
                }
            }
            Some(state)
        });
    states.flatten().collect()
}

/// Lists the plans, the oldest first.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let files =
        entries.filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path())));
    let paths = files.sorted().map(|file| file.1);
    paths.filter(|path| is_plan_path(path)).collect()
}

/// Whether [`store_hints`] may have written `path`. Other files belong to the user.
fn is_plan_path(path: &Path) -> bool {
    let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
    path.extension().is_some_and(|it| it == PLAN_EXTENSION)
        && stem.len() == 16
        && stem.iter().all(u8::is_ascii_hexdigit)
}
