//! Reads a model with its configuration and the modules that it imports.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use fleetcheck_job::tla::{TlaError, check_modules};
use fleetcheck_job::{RunResult, RunSpec, SourceFile, collect_imports, find_module_path};

use crate::exit::CommandError;
use crate::files::{expand_lossy_path, read_text_file};
use crate::java_operators::find_java_operators;

/// The files of a model.
#[derive(Args, Clone, Debug, Default)]
pub struct ModelArguments {
    /// The Murphi file (.m) or the TLA+ module (.tla)
    #[arg(value_name = "MODEL")]
    pub path: PathBuf,
    /// The TLC configuration of a TLA+ module [default: MODEL with the extension .cfg, or else its CONFIG section]
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Also search this directory for TLA+ modules (repeatable)
    #[arg(long = "library", value_name = "DIR")]
    pub libraries: Vec<PathBuf>,
    /// As in the TLA+ tools, an imported module is searched in the current directory first.
    #[arg(skip)]
    pub prefers_current_directory: bool,
}

pub fn has_tla_extension(path: &Path) -> bool {
    (path.extension()).is_some_and(|extension| extension.eq_ignore_ascii_case("tla"))
}

pub fn read_source(path: &Path) -> Result<SourceFile> {
    Ok(SourceFile {
        name: path.display().to_string(),
        text: read_text_file(path)?,
    })
}

/// Returns the lines of `file` between `---- CONFIG Name ----` and `====`, at their line numbers.
/// Of several such sections, it selects the one that has the name of the file.
fn extract_config(file: &SourceFile) -> Result<Option<SourceFile>> {
    let mut sections = Vec::from_iter(file.text.lines().zip(1..).filter_map(|(line, number)| {
        let words = Vec::from_iter(line.trim_matches(['-', ' ', '\t']).split_whitespace());
        match words[..] {
            ["CONFIG", name] if line.trim_start().starts_with("----") => Some((name, number)),
            _ => None,
        }
    }));
    if sections.len() > 1 {
        let expected_name = Path::new(&file.name).file_stem().unwrap_or_default();
        sections.retain(|&(name, _)| expected_name == name);
        ensure!(
            sections.len() == 1,
            CommandError::Invalid(format!(
                "{} has several CONFIG sections, so exactly one must have the name {}",
                file.name,
                expected_name.display()
            ))
        );
    }
    let Some(&(_, start)) = sections.first() else {
        return Ok(None);
    };
    let lines =
        (file.text.lines().skip(start)).take_while(|it| !it.trim_start().starts_with("===="));
    Ok(Some(SourceFile {
        name: file.name.clone(),
        text: "\n".repeat(start) + &itertools::join(lines, "\n"),
    }))
}

impl ModelArguments {
    /// Reads the files into a specification with default options.
    pub fn create_spec(&self) -> Result<RunSpec> {
        self.create_spec_with_config(None)
    }

    /// Returns the names of the files that were read, and the first error of the modules.
    pub fn parse_modules(&self) -> Result<(Vec<String>, Option<TlaError>)> {
        let root = read_source(&self.path)?;
        let mut file_names = vec![root.name.clone()];
        let find_module = &mut |name: &str| {
            self.find_module(name)
                .inspect(|it| file_names.extend(it.iter().map(|it| it.name.clone())))
        };
        let error = check_modules(root, find_module).err();
        Ok((file_names, error))
    }

    /// Reads the TLA+ module `name`, if a searched directory has it.
    pub fn find_module(&self, name: &str) -> Result<Option<SourceFile>, String> {
        let path = Some(PathBuf::from(format!("{name}.tla")))
            .filter(|it| self.prefers_current_directory && it.is_file())
            .or_else(|| find_module_path(name, &self.path, &self.libraries));
        let source = path.as_deref().map(read_source).transpose();
        source.map_err(|error| format!("{error:#}"))
    }

    /// As [`Self::create_spec`]. `default_config` replaces the `.cfg` file beside a TLA+ module.
    pub fn create_spec_with_config(&self, default_config: Option<SourceFile>) -> Result<RunSpec> {
        let root = read_source(&self.path)?;
        let mut spec = RunSpec::new(&root.name, &root.text);
        if !has_tla_extension(&self.path) {
            ensure!(
                self.config.is_none() && self.libraries.is_empty(),
                CommandError::Invalid(format!(
                    "--config and --library need a .tla file, not {}",
                    root.name
                ))
            );
            return Ok(spec);
        }
        if let Some(library) = self.libraries.iter().find(|library| !library.is_dir()) {
            let message = format!("--library {} is not a directory", library.display());
            return Err(CommandError::Invalid(message).into());
        }
        spec.config = Some(match (&self.config, default_config) {
            (Some(path), _) => {
                let file = read_source(path)?;
                extract_config(&file)?.unwrap_or(file)
            }
            (None, Some(config)) => config,
            (None, None) => {
                let path = self.path.with_extension("cfg");
                match path.exists() {
                    true => read_source(&path)?,
                    false => extract_config(&root)?.ok_or_else(|| {
                        let path = path.display();
                        CommandError::Invalid(format!(
                            "{path} does not exist; name the configuration with --config"
                        ))
                    })?,
                }
            }
        });
        spec.libraries = Vec::from_iter(self.libraries.iter().map(|it| it.display().to_string()));
        let imports = collect_imports(root, &mut |name| self.find_module(name))
            .map_err(|error| CommandError::Invalid(error.report))?;
        let module_names = imports.written_operators.keys();
        let classes = Vec::from_iter(
            (module_names.filter(|_| self.prefers_current_directory))
                .map(|name| PathBuf::from(format!("{name}.class"))),
        );
        let other_paths = self.libraries.iter().chain(&classes).map(PathBuf::as_path);
        let paths = self.path.parent().into_iter().chain(other_paths);
        spec.java_operators = find_java_operators(paths, &imports.written_operators)?;
        spec.modules = imports.files;
        Ok(spec)
    }
}

/// Lists the files that `spec` was read from, which no output may overwrite.
pub fn list_model_paths(spec: &RunSpec) -> impl Iterator<Item = &Path> {
    let others = spec
        .config
        .iter()
        .chain(&spec.modules)
        .map(|file| &file.name);
    others.chain([&spec.file_name]).map(Path::new)
}

/// As [`list_model_paths`], for a saved run. A result of 0.3.0 does not name its imports, so every
/// module in the directories that were searched counts. So do those of `outputs` that may be sources.
/// The caller validates `outputs` first: `missing/../model.m` resolves only once that has created `missing`.
pub fn list_source_paths<'a>(
    result: &'a RunResult,
    outputs: impl Iterator<Item = &'a Path>,
) -> Vec<PathBuf> {
    let model_path = Path::new(&result.model_file);
    let libraries = result.libraries.iter().map(Path::new);
    let directories = libraries
        .chain(model_path.parent())
        .flat_map(expand_lossy_path);
    let entries = directories.flat_map(|it| it.read_dir()).flatten().flatten();
    let modules = (entries.map(|entry| entry.path()))
        .filter(|path| path.extension().is_some_and(|it| it == "tla"));
    let hashed = result.source_hashes.iter().map(|(name, _)| name.into());
    let outputs = outputs.filter(|path| may_be_source(result, path));
    let others = outputs.chain([model_path]).map(PathBuf::from);
    modules.chain(hashed).chain(others).collect()
}

/// Whether the file `path` has the name or the text of a source of `result`, or may be one of its
/// modules. The paths in `result` are relative to an unknown directory, possibly on another machine.
fn may_be_source(result: &RunResult, path: &Path) -> bool {
    let Some(target) = path.canonicalize().ok().filter(|it| it.is_file()) else {
        return false;
    };
    let sources = (result.source_hashes.iter().map(|(name, hash)| (name, hash)))
        .chain([(&result.model_file, &result.model_hash)]);
    let has_source_name = |path: &Path| {
        let file_name = path.file_name().unwrap_or_default().to_string_lossy();
        has_tla_extension(path) && has_tla_extension(Path::new(&result.model_file))
            || sources
                .clone()
                .any(|(name, _)| Path::new(name).ends_with(&*file_name))
    };
    let has_source_text = |text: String| {
        let actual_hash = RunSpec::new("", &text).compute_model_hash();
        sources.clone().any(|(_, hash)| *hash == actual_hash)
    };
    has_source_name(path)
        || has_source_name(&target)
        || read_text_file(path).is_ok_and(has_source_text)
}
