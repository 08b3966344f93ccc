//! Plans that served earlier runs. They name their fields, so they outlast edits of a model.
//!
//! A remembered plan is only a candidate, so a file that cannot be read or written is skipped.

use std::hash::BuildHasher;
use std::io::Write;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{Plan, SymbolicModel};

const MAX_PLAN_COUNT: usize = 64;
const EXTENSION: &str = "plan";

/// Returns the layers of the remembered plan that shares the most fields with `model`, if it shares
/// at least half. They may lack some of the model's fields.
pub fn recall_layers(directory: &Path, model: &SymbolicModel) -> Option<Vec<Vec<u32>>> {
    let indexes = FxHashMap::from_iter(
        model
            .fields
            .iter()
            .map(|field| field.name.as_str())
            .zip(0..),
    );
    let matches = list_files(directory).into_iter().filter_map(|path| {
        let names: Vec<Vec<String>> = postcard::from_bytes(&std::fs::read(path).ok()?).ok()?;
        let mut unused = indexes.clone();
        let find_fields = |layer: &Vec<String>| {
            layer
                .iter()
                .filter_map(|name| unused.remove(&**name))
                .collect()
        };
        let layers: Vec<Vec<u32>> = names.iter().map(find_fields).collect();
        let shared_count = indexes.len() - unused.len();
        let total_count = names.iter().map(Vec::len).sum::<usize>() + unused.len();
        (2 * shared_count >= total_count).then_some((1000 * shared_count / total_count, layers))
    });
    Some(matches.max_by_key(|entry| entry.0)?.1)
}

/// Replaces the plan for the fields of `model`, and deletes the oldest plans beyond the limit.
pub fn store_plan(directory: &Path, model: &SymbolicModel, plan: &Plan) -> std::io::Result<()> {
    let get_name = |&field: &u32| model.fields[field as usize].name.as_str();
    let names = plan
        .layers
        .iter()
        .map(|layer| layer.iter().map(get_name).collect_vec())
        .collect_vec();
    let key = FxBuildHasher.hash_one(names.iter().flatten().sorted().collect_vec());
    std::fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&postcard::to_stdvec(&names).map_err(std::io::Error::other)?)?;
    file.persist(directory.join(format!("{key:016x}.{EXTENSION}")))?;
    (list_files(directory).iter().rev().skip(MAX_PLAN_COUNT)).try_for_each(std::fs::remove_file)
}

/// Lists the plans, the oldest first.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let files =
        entries.filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path())));
    let paths = files.sorted().map(|file| file.1);
    paths.filter(|path| is_plan_path(path)).collect()
}

/// Whether [`store_plan`] may have written `path`. Other files belong to the user.
fn is_plan_path(path: &Path) -> bool {
    let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
    path.extension().is_some_and(|it| it == EXTENSION)
        && stem.len() == 16
        && stem.iter().all(u8::is_ascii_hexdigit)
}
