//! Finds the Java code that TLC may run in place of the definitions of a module.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fleetcheck_job::JavaOperator;
use itertools::Itertools;
use memchr::memmem;
use walkdir::WalkDir;

use crate::exit::CommandError;

/// The package of the class that lists the annotated classes, which may be in any package.
const INDEX_PACKAGE: &str = "tlc2/overrides";
const MAX_DIRECTORY_DEPTH: usize = 10;
/// Only this many bytes of a class or source file are searched.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// By module, the names of its operators.
type Operators = BTreeMap<String, Vec<String>>;

/// Searches the classes, sources and archives in `directories` for implementations of `operators`.
pub fn find_java_operators<'a>(
    directories: impl Iterator<Item = &'a Path>,
    operators: &Operators,
) -> Result<Vec<JavaOperator>> {
    let mut found = Vec::new();
    for path in directories.flat_map(list_files) {
        let search_file = || match path.extension().unwrap_or_default().to_str() {
            Some("class" | "java") => search_code(&path, File::open(&path)?, operators),
            Some("jar") => search_archive(&path, operators),
            _ => Ok(Vec::new()),
        };
        found.extend(search_file().with_context(|| {
            CommandError::Invalid(format!(
                "cannot search {} for Java operators",
                path.display()
            ))
        })?);
    }
    let unique = found
        .into_iter()
        .unique_by(|it| (it.module.clone(), it.operator.clone()));
    Ok(unique.collect())
}

/// Lists the files in `directory`, in its subdirectories that are usual on a class path, and in all packages
/// beside [`INDEX_PACKAGE`].
fn list_files(directory: &Path) -> impl Iterator<Item = PathBuf> {
    const SUBDIRECTORIES: &str =
        "bin build classes java lib main module modules overrides src target tlc2";
    let is_searched = |entry: &walkdir::DirEntry| {
        entry.depth() == 0
            || !entry.file_type().is_dir()
            || SUBDIRECTORIES
                .split(' ')
                .any(|name| entry.file_name() == name)
            || (entry.path().ancestors().skip(1).take(entry.depth()))
                .any(|it| it.join(INDEX_PACKAGE).is_dir())
    };
    let walk = WalkDir::new(Path::new(".").join(directory)).follow_links(true);
    let entries = walk
        .max_depth(MAX_DIRECTORY_DEPTH)
        .sort_by_file_name()
        .into_iter();
    let files = (entries.filter_entry(is_searched).flatten()).filter(|it| it.file_type().is_file());
    files.map(|it| it.path().strip_prefix(".").unwrap_or(it.path()).to_owned())
}

fn search_archive(path: &Path, operators: &Operators) -> Result<Vec<JavaOperator>> {
    // TLC cannot load a class from a damaged archive either.
    let Ok(mut archive) = zip::ZipArchive::new(File::open(path)?) else {
        return Ok(Vec::new());
    };
    let index = match archive.by_name(&format!("{INDEX_PACKAGE}/TLCOverrides.class")) {
        Ok(entry) => read_code(entry)?,
        Err(_) => Vec::new(),
    };
    let is_candidate = |name: &String| {
        name.strip_suffix(".class").is_some_and(|class| {
            !class.contains('/')
                || ["tlc2/module", INDEX_PACKAGE]
                    .iter()
                    .any(|it| class.starts_with(it))
                || memmem::find(&index, class.as_bytes()).is_some()
        })
    };
    let names = Vec::from_iter(
        archive
            .file_names()
            .flatten()
            .map(String::from)
            .filter(is_candidate),
    );
    let found =
        (names.iter()).map(|name| search_code(&path.join(name), archive.by_name(name)?, operators));
    found.flatten_ok().collect()
}

fn read_code(reader: impl Read) -> std::io::Result<Vec<u8>> {
    let mut code = Vec::new();
    reader.take(MAX_FILE_BYTES).read_to_end(&mut code)?;
    Ok(code)
}

/// TLC binds a method by its annotation, which has the module and the operator as strings, or else by the
/// names of the class and the method.
fn search_code(path: &Path, reader: impl Read, operators: &Operators) -> Result<Vec<JavaOperator>> {
    let code = read_code(reader)?;
    let contains = |text: &[u8]| memmem::find(&code, text).is_some();
    let is_class = path.extension().is_some_and(|it| it == "class");
    // The constant pool of a class has strings and method names as a tag, a length and the text.
    let has_string = |text: &str| match is_class {
        true => contains(
            &[
                &[1],
                &(text.len() as u16).to_be_bytes()[..],
                text.as_bytes(),
            ]
            .concat(),
        ),
        false => contains(format!("\"{text}\"").as_bytes()),
    };
    let has_method = |name: &str| {
        ["(", " ("]
            .iter()
            .any(|it| contains(format!(" {name}{it}").as_bytes()))
    };
    let annotations = [
        "TLAPlusOperator",
        "TLAPlusCallable",
        "@Evaluation",
        "/Evaluation;",
    ];
    let is_annotated = annotations.iter().any(|it| contains(it.as_bytes()));
    let modules = operators.iter().filter(|(module, _)| match is_annotated {
        true => has_string(module),
        false => path.file_stem().is_some_and(|stem| stem == module.as_str()),
    });
    let found = modules.flat_map(|(module, names)| {
        let is_implemented =
            |name: &&String| has_string(name) || !is_annotated && !is_class && has_method(name);
        names
            .iter()
            .filter(is_implemented)
            .map(|name| JavaOperator {
                module: module.clone(),
                operator: name.clone(),
                file: path.display().to_string(),
            })
    });
    Ok(found.collect())
}
