//! From source files to a `Specification`.

pub(crate) mod compositions;
mod recursive_functions;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use fleetcheck_frontend::{SourceExcerpt, StopFlag, render_diagnostic};

use self::compositions::mark_kept_variables;
use self::recursive_functions::mark_recursive_functions;
use crate::checks::apply_config;
use crate::config::{Config, Override, Replacement, parse_config, parse_constant};
use crate::field_names::check_field_names;
use crate::level_rules::check_levels;
use crate::levels::{assign_level, assign_levels};
use crate::modules::{ModuleFinder, ModuleSet};
use crate::pluscal::check_translations;
use crate::resolve::{Formulas, is_recursive, resolve_modules};
use crate::rewrite::{find_alias, inline_aliases};
use crate::search_values::{
    assign_level_under_enabled, assign_level_variable, check_constants, check_postconditions,
    declare_level,
};
use crate::source::is_builtin_source;
use crate::syntax::ast::Name;
use crate::{Diagnostic, ErrorKind, Level, Result, SourceFile, Span, Specification};

/// A diagnostic with its file name, position and source line.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{report}")]
pub struct TlaError {
    pub kind: ErrorKind,
    pub report: String,
}

impl Specification {
    pub fn render_diagnostic(&self, diagnostic: &Diagnostic) -> TlaError {
        let source = &self.sources[diagnostic.span.map_or(0, |span| span.file as usize)];
        let excerpt = diagnostic.span.map(|span| SourceExcerpt {
            source: &source.text,
            range: span.start as usize..span.end as usize,
            line: self.get_line_number(span),
        });
        let report = render_diagnostic(&diagnostic.message, &source.name, excerpt).report;
        let kind = diagnostic.kind;
        TlaError { kind, report }
    }
}

/// `constants` maps names to values in the syntax of the configuration, whose entries they replace.
/// `witness` names a state predicate. Does not evaluate assumptions.
pub fn load_specification(
    root: SourceFile,
    config: SourceFile,
    constants: &BTreeMap<String, String>,
    witness: Option<&str>,
    find_module: &mut ModuleFinder,
    stop: &StopFlag,
) -> std::result::Result<Specification, TlaError> {
    let mut specification = Specification {
        sources: vec![root, config],
        ..Specification::default()
    };
    match fill_specification(&mut specification, constants, witness, find_module, stop) {
        Ok(()) => Ok(specification),
        Err(diagnostic) => Err(specification.render_diagnostic(&diagnostic)),
    }
}

/// Imported modules are searched beside `root`, and then in `libraries`.
pub fn load_files(
    root: &Path,
    config: &Path,
    libraries: &[PathBuf],
) -> std::result::Result<Specification, TlaError> {
    let read_source = |path: &Path| {
        let name = path.display().to_string();
        let bytes = std::fs::read(path).map_err(|error| format!("cannot read {name}: {error}"))?;
        let text = String::from_utf8_lossy(&bytes).into_owned();
        Ok(SourceFile { name, text })
    };
    let read_input = |path| {
        let kind = ErrorKind::Invalid;
        read_source(path).map_err(|report| TlaError { kind, report })
    };
    let find_module = &mut |name: &str| {
        let path = find_module_path(name, root, libraries);
        path.as_deref().map(read_source).transpose()
    };
    load_specification(
        read_input(root)?,
        read_input(config)?,
        &BTreeMap::new(),
        None,
        find_module,
        &StopFlag::default(),
    )
}

/// Searches the file of module `name` beside `root`, and then in `libraries`.
pub fn find_module_path(name: &str, root: &Path, libraries: &[PathBuf]) -> Option<PathBuf> {
    let directories = root
        .parent()
        .into_iter()
        .chain(libraries.iter().map(PathBuf::as_path));
    let mut paths = directories.map(|directory| directory.join(format!("{name}.tla")));
    paths.find(|path| path.is_file())
}

/// Returns the files that `root` imports, directly or not, except for the built-in ones.
pub fn collect_imports(
    root: SourceFile,
    find_module: &mut ModuleFinder,
) -> std::result::Result<Vec<SourceFile>, TlaError> {
    let mut specification = Specification {
        sources: vec![root],
        ..Specification::default()
    };
    ModuleSet::load(&mut specification, find_module)
        .map_err(|diagnostic| specification.render_diagnostic(&diagnostic))?;
    let imports = specification.sources.into_iter().skip(1);
    Ok(imports
        .filter(|source| !is_builtin_source(source))
        .collect())
}

fn fill_specification(
    specification: &mut Specification,
    constants: &BTreeMap<String, String>,
    witness: Option<&str>,
    find_module: &mut ModuleFinder,
    stop: &StopFlag,
) -> Result<()> {
    let mut config = read_config(specification, constants)?;
    config.witness = witness.map(|name| Name {
        text: name.to_owned(),
        span: add_option_source(&mut specification.sources, "--witness".to_owned(), name),
    });
    let module_set = ModuleSet::load(specification, find_module)?;
    specification.name = module_set.root_name.clone();
    let mut formulas = resolve_modules(specification, &module_set, &config)?;
    mark_recursive_functions(&mut specification.definitions);
    simplify_definitions(specification, &mut formulas);
    check_constants(specification)?;
    let has_level = declare_level(specification, &config, &formulas);
    if has_level {
        simplify_definitions(specification, &mut formulas);
    }
    check_levels(specification)?;
    check_translations(specification);
    check_field_names(specification);
    mark_kept_variables(specification);
    if has_level {
        assign_level_under_enabled(specification);
    }
    apply_config(specification, &config, &formulas, stop)?;
    if has_level {
        assign_level_variable(specification)?;
    }
    check_postconditions(specification)
}

/// Adds the value of a command-line option as a source file, and returns its span.
fn add_option_source(sources: &mut Vec<SourceFile>, name: String, text: &str) -> Span {
    let (file, end) = (sources.len() as u32, text.len() as u32);
    sources.push(SourceFile {
        name,
        text: text.to_owned(),
    });
    Span {
        file,
        start: 0,
        end,
    }
}

fn read_config(
    specification: &mut Specification,
    constants: &BTreeMap<String, String>,
) -> Result<Config> {
    let Specification {
        sources, symbols, ..
    } = specification;
    let mut config = parse_config(&sources[1].text, 1, symbols)?;
    for (name, text) in constants {
        let span = add_option_source(sources, format!("--const {name}"), text);
        let value = parse_constant(text, span.file, symbols)?;
        config
            .overrides
            .retain(|entry| entry.name.text != *name || entry.module.is_some());
        config.overrides.push(Override {
            name: Name {
                text: name.clone(),
                span,
            },
            module: None,
            replacement: Replacement::Value(value),
            is_required: true,
        });
    }
    Ok(config)
}

/// Inlines aliases and assigns levels.
fn simplify_definitions(specification: &mut Specification, formulas: &mut Formulas) {
    let Specification {
        definitions,
        sources,
        assumptions,
        ..
    } = specification;
    let mut aliases = vec![None; definitions.len()];
    // An alias can refer to a later definition only through an override, so two passes suffice for
    // most. The others stay calls.
    for _ in 0..2 {
        for (id, definition) in definitions.iter_mut().enumerate() {
            inline_aliases(&mut definition.body, &aliases);
            let is_builtin = is_builtin_source(&sources[definition.body.span.file as usize]);
            aliases[id] = find_alias(definition, is_builtin);
        }
    }
    assign_levels(definitions);
    // A tuple of variables that is only declared `RECURSIVE` can be the operand of `UNCHANGED`.
    for id in 0..definitions.len() {
        let definition = &definitions[id];
        if definition.is_recursive
            && definition.parameters.is_empty()
            && definition.level == Level::State
        {
            definitions[id].is_recursive = is_recursive(definitions, id);
        }
    }
    for assumption in assumptions {
        inline_aliases(&mut assumption.formula, &aliases);
        assign_level(&mut assumption.formula, definitions);
    }
    formulas
        .values_mut()
        .for_each(|it| inline_aliases(it, &aliases));
}
