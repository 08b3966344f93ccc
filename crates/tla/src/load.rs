//! From source files to a `Specification`.

pub(crate) mod compositions;
mod infinite_members;
mod precomputation;
mod recursive_functions;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use fleetcheck_frontend::{
    Environment, JavaOperator, RenderedDiagnostic, SourceExcerpt, Sources, render_diagnostic,
};
use fleetcheck_model::CancellationToken;
use itertools::Itertools;

use self::compositions::mark_kept_variables;
use self::infinite_members::expand_infinite_members;
pub use self::precomputation::SEED_VARIABLE;
use self::precomputation::{
    decide_bag_tests, draw_constants, enumerate_initial_states, find_random_call,
};
use self::recursive_functions::mark_recursive_functions;
use crate::checks::apply_config;
use crate::config::{
    Config, Override, Replacement, normalize_booleans, parse_config, parse_constant,
};
use crate::constants::disambiguate_constants;
use crate::data_files::{DataReader, OPERATOR_SUFFIX, bind_data_files};
use crate::environment::{bind_environment, collect_environment_names};
use crate::field_names::check_field_names;
use crate::level_rules::check_levels;
use crate::levels::{assign_level, assign_levels};
use crate::modules::{ModuleFinder, ModuleSet, is_standard_module};
use crate::pluscal::{check_translations, update_translation};
use crate::resolve::{Formulas, resolve_modules};
use crate::rewrite::{find_alias, inline_aliases, is_recursive};
use crate::search_values::{
    assign_level_under_enabled, assign_level_variable, bind_configuration, bind_model_values,
    check_constants, check_order_dependencies, check_postconditions, declare_level,
};
use crate::source::is_builtin_source;
use crate::syntax::ast::Name;
use crate::syntax::lexer::{Token, TokenKind, tokenize_text};
use crate::syntax::{Cursor, parse_expression};
use crate::{Diagnostic, ErrorKind, Level, Result, SourceFile, SourceRange, Span, Specification};

/// A diagnostic with its file name, position and source line.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{report}")]
pub struct TlaError {
    pub kind: ErrorKind,
    pub report: String,
    /// The report without the position and the source line.
    pub message: String,
    pub range: Option<Box<SourceRange>>,
    /// The further errors of the same file.
    pub later_errors: Vec<TlaError>,
}

impl Specification {
    pub fn render_diagnostic(&self, diagnostic: &Diagnostic) -> TlaError {
        let source = &self.sources[diagnostic.span.map_or(0, |span| span.file as usize)];
        let excerpt = diagnostic
            .span
            .map(|it| self.get_written_span(it))
            .map(|span| SourceExcerpt {
                source: &source.text,
                range: span.start as usize..span.end as usize,
                line: self.get_line_number(span),
            });
        let RenderedDiagnostic {
            report, message, ..
        } = render_diagnostic(&diagnostic.message, &source.name, excerpt);
        TlaError {
            kind: diagnostic.kind,
            report,
            message,
            range: diagnostic.span.map(|it| self.get_range(it).into()),
            later_errors: Vec::new(),
        }
    }
}

/// What selects the meaning of a specification, apart from its files.
#[derive(Clone, Debug, Default)]
pub struct Inputs {
    /// Maps names to values in the syntax of the configuration, whose entries they replace.
    pub constants: BTreeMap<String, String>,
    /// A state predicate.
    pub witness: Option<String>,
    /// An expression that replaces the `ALIAS`.
    pub alias: Option<String>,
    pub environment: Environment,
    pub java_operators: Vec<JavaOperator>,
    /// The files for `JsonDeserialize`, with the names that the specification gives them.
    pub data_files: Vec<SourceFile>,
}

/// Does not evaluate assumptions.
pub fn load_specification(
    root: SourceFile,
    config: SourceFile,
    inputs: &Inputs,
    find_module: &mut ModuleFinder,
    stop: &CancellationToken,
) -> std::result::Result<Specification, TlaError> {
    read_files(vec![root, config], |specification| {
        fill_specification(specification, inputs, find_module, stop)
    })
}

/// As [`load_specification`], with the modules of `sources`.
pub(crate) fn load_sources(
    sources: &Sources,
    stop: &CancellationToken,
) -> std::result::Result<Specification, TlaError> {
    read_sources(sources, |specification, inputs, find_module| {
        fill_specification(specification, inputs, find_module, stop)
    })
}

/// As [`load_sources`], with `expression` as the `ALIAS`.
pub(crate) fn load_with_alias(
    sources: &Sources,
    expression: &str,
    stop: &CancellationToken,
) -> std::result::Result<Specification, TlaError> {
    read_sources(sources, |specification, inputs, find_module| {
        let inputs = Inputs {
            alias: Some(expression.to_owned()),
            ..inputs.clone()
        };
        fill_specification(specification, &inputs, find_module, stop)
    })
}

/// Returns the constants of `sources` as a user has typed them in the syntax of the configuration, where
/// every bare word is a model value.
pub fn read_constants(
    sources: &Sources,
) -> std::result::Result<BTreeMap<String, String>, TlaError> {
    read_sources(sources, |specification, _, find_module| {
        let config = read_config(specification, &BTreeMap::new())?;
        let module_set = ModuleSet::load(specification, find_module)?;
        disambiguate_constants(sources.constants, &config, &module_set)
    })
}

/// Lists the environment variables that `sources` can read through `IOEnv`, or that select their random values.
pub fn list_environment_names(
    sources: &Sources,
    stop: &CancellationToken,
) -> std::result::Result<BTreeSet<String>, TlaError> {
    let texts = sources.modules.iter().map(|it| it.text.as_str());
    if !(texts.chain([sources.text])).any(|it| it.contains("IOEnv") || it.contains("Random")) {
        return Ok(BTreeSet::new());
    }
    read_sources(sources, |specification, inputs, find_module| {
        let (_, formulas) = resolve_specification(specification, inputs, find_module)?;
        assign_levels(&mut specification.definitions);
        let seed_name =
            find_random_call(specification, &formulas).map(|_| SEED_VARIABLE.to_owned());
        let formulas = formulas
            .iter()
            .sorted_by_key(|(name, _)| *name)
            .map(|(_, it)| it);
        let assumptions = specification.assumptions.iter().map(|it| &it.formula);
        let mut names =
            collect_environment_names(specification, formulas.chain(assumptions), stop)?;
        names.extend(seed_name);
        Ok(names)
    })
}

/// Returns the files that `sources` take as data, which `read_file` reads.
pub fn collect_data_files(
    sources: &Sources,
    read_file: &mut DataReader,
    stop: &CancellationToken,
) -> std::result::Result<Vec<SourceFile>, TlaError> {
    let mut texts = sources
        .modules
        .iter()
        .map(|it| it.text.as_str())
        .chain([sources.text]);
    if !texts.any(|it| it.contains(OPERATOR_SUFFIX)) {
        return Ok(Vec::new());
    }
    read_sources(sources, |specification, inputs, find_module| {
        let (_, formulas) = resolve_specification(specification, inputs, find_module)?;
        bind_environment(specification, &inputs.environment);
        let mut files = Vec::<SourceFile>::new();
        let read_once = &mut |name: &str| match files.iter().find(|it| it.name == name) {
            Some(file) => Ok(file.text.clone()),
            None => read_file(name).inspect(|text| {
                files.push(SourceFile {
                    name: name.to_owned(),
                    text: text.clone(),
                })
            }),
        };
        bind_data_files(specification, &formulas, read_once, stop).map(|()| files)
    })
}

/// Returns the text of `source` with the current translation of its PlusCal algorithm. `options` are those
/// of `PlusCal options`, and precede the file's.
pub fn translate_source(
    source: SourceFile,
    options: &[&str],
) -> std::result::Result<String, TlaError> {
    read_files(vec![source], |specification| {
        update_translation(&specification.sources[0].text, options)
    })
}

/// Calls `read` with a specification that has only `sources`, and renders its error.
fn read_files<T>(
    sources: Vec<SourceFile>,
    read: impl FnOnce(&mut Specification) -> Result<T>,
) -> std::result::Result<T, TlaError> {
    let mut specification = Specification {
        sources,
        ..Specification::default()
    };
    read(&mut specification).map_err(|first| {
        let others = (specification.later_errors.iter()).filter(|it| it.span != first.span);
        TlaError {
            later_errors: (others
                .unique_by(|it| it.span)
                .map(|it| specification.render_diagnostic(it)))
            .collect(),
            ..specification.render_diagnostic(&first)
        }
    })
}

fn read_sources<T>(
    sources: &Sources,
    read: impl FnOnce(&mut Specification, &Inputs, &mut ModuleFinder) -> Result<T>,
) -> std::result::Result<T, TlaError> {
    let root = SourceFile {
        name: sources.file_name.to_owned(),
        text: sources.text.to_owned(),
    };
    let config = sources.config.cloned().unwrap_or_default();
    let inputs = Inputs {
        constants: normalize_booleans(sources.constants, &config.text),
        witness: sources.witness.map(str::to_owned),
        alias: None,
        environment: sources.environment.clone(),
        java_operators: sources.java_operators.to_vec(),
        data_files: sources
            .modules
            .iter()
            .filter(|it| !it.is_module())
            .cloned()
            .collect(),
    };
    let find_module = &mut |name: &str| {
        let has_name = |file: &&SourceFile| {
            Path::new(&file.name)
                .file_stem()
                .is_some_and(|it| it == name)
        };
        Ok(sources
            .modules
            .iter()
            .filter(|it| it.is_module())
            .find(has_name)
            .cloned())
    };
    read_files(vec![root, config], |specification| {
        read(specification, &inputs, find_module)
    })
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
        read_source(path).map_err(|report: String| TlaError {
            kind,
            message: report.clone(),
            report,
            range: None,
            later_errors: Vec::new(),
        })
    };
    let find_module = &mut |name: &str| {
        let path = find_module_path(name, root, libraries);
        path.as_deref().map(read_source).transpose()
    };
    load_specification(
        read_input(root)?,
        read_input(config)?,
        &Inputs::default(),
        find_module,
        &CancellationToken::default(),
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

/// What a root module imports, directly or not.
pub struct Imports {
    /// All files except for the root and the built-in ones.
    pub files: Vec<SourceFile>,
    /// By module, including the root, the operators that are evaluated as written.
    pub written_operators: BTreeMap<String, Vec<String>>,
}

pub fn collect_imports(
    root: SourceFile,
    find_module: &mut ModuleFinder,
) -> std::result::Result<Imports, TlaError> {
    read_files(vec![root], |specification| {
        let module_set = ModuleSet::load(specification, find_module)?;
        let modules = (module_set.modules.iter()).filter(|(name, _)| !is_standard_module(name));
        let written_operators = modules.map(|(name, parsed)| {
            let written = parsed
                .list_definitions()
                .filter(|it| !module_set.is_replaced(name, it));
            (
                name.clone(),
                written.map(|it| it.name.text.clone()).collect(),
            )
        });
        let files =
            (1..specification.sources.len()).map(|file| specification.get_stored_source(file));
        Ok(Imports {
            files: files.filter(|it| !is_builtin_source(it)).collect(),
            written_operators: written_operators.collect(),
        })
    })
}

/// Checks the syntax, the names and the levels of `root` and its imports, which need no configuration.
pub fn check_modules(
    root: SourceFile,
    find_module: &mut ModuleFinder,
) -> std::result::Result<(), TlaError> {
    read_files(vec![root, SourceFile::default()], |specification| {
        let module_set = ModuleSet::load(specification, find_module)?;
        let config = Config {
            allows_unassigned_constants: true,
            ..Config::default()
        };
        let mut formulas = resolve_modules(specification, &module_set, &config, &[])?;
        mark_recursive_functions(&mut specification.definitions);
        simplify_definitions(specification, &mut formulas);
        check_levels(specification)
    })
}

/// Fills the variables, definitions and assumptions of `specification`.
fn resolve_specification(
    specification: &mut Specification,
    inputs: &Inputs,
    find_module: &mut ModuleFinder,
) -> Result<(Config, Formulas)> {
    let mut config = read_config(specification, &inputs.constants)?;
    let mut add_formula = |option: &str, text: &String| -> Result<Name> {
        let span = add_option_source(&mut specification.sources, option.to_owned(), text);
        let tokens = tokenize_text(text, span.file)?;
        let is_name_part = |it: &Token| {
            matches!(
                it.kind,
                TokenKind::Identifier(_) | TokenKind::Symbol("!") | TokenKind::End
            )
        };
        if !tokens.iter().all(is_name_part) || tokens.len() == 1 {
            let cursor = &mut Cursor::new(&tokens);
            config
                .expressions
                .insert(text.clone(), parse_expression(cursor)?);
            if *cursor.peek_kind(0) != TokenKind::End {
                return Err(cursor.report_unexpected("the end of the expression"));
            }
        }
        Ok(Name {
            text: text.clone(),
            span,
        })
    };
    let witness = inputs
        .witness
        .as_ref()
        .map(|it| add_formula("--witness", it))
        .transpose()?;
    let alias = inputs
        .alias
        .as_ref()
        .map(|it| add_formula("the expression", it))
        .transpose()?;
    (config.witness, config.alias) = (witness, alias.or(config.alias.take()));
    let module_set = ModuleSet::load(specification, find_module)?;
    specification.name = module_set.root_name.clone();
    let formulas = resolve_modules(specification, &module_set, &config, &inputs.java_operators)?;
    mark_recursive_functions(&mut specification.definitions);
    Ok((config, formulas))
}

fn fill_specification(
    specification: &mut Specification,
    inputs: &Inputs,
    find_module: &mut ModuleFinder,
    stop: &CancellationToken,
) -> Result<Specification> {
    let (config, mut formulas) = resolve_specification(specification, inputs, find_module)?;
    bind_environment(specification, &inputs.environment);
    let find_file = &mut |name: &str| {
        let file = inputs.data_files.iter().find(|it| it.name == name);
        file.map(|it| it.text.clone())
            .ok_or_else(|| "it is no input of this run".to_owned())
    };
    bind_data_files(specification, &formulas, find_file, stop)?;
    bind_model_values(specification);
    specification.mode_span = bind_configuration(specification);
    simplify_definitions(specification, &mut formulas);
    check_constants(specification)?;
    let has_level = declare_level(specification, &config, &formulas);
    if has_level {
        simplify_definitions(specification, &mut formulas);
    }
    check_levels(specification)?;
    check_translations(specification);
    check_field_names(specification);
    expand_infinite_members(specification, stop);
    decide_bag_tests(specification, stop);
    draw_constants(specification, &formulas, &inputs.environment, stop)?;
    mark_kept_variables(specification);
    if has_level {
        assign_level_under_enabled(specification);
    }
    apply_config(specification, &config, &formulas, stop)?;
    if has_level {
        assign_level_variable(specification)?;
    }
    enumerate_initial_states(specification, stop)?;
    check_order_dependencies(specification)?;
    check_postconditions(specification)?;
    Ok(std::mem::take(specification))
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
        let is_replaced = |it: &mut Override| it.name.text == *name && it.module.is_none();
        let replaced = config.overrides.extract_if(.., is_replaced).last();
        config.overrides.push(Override {
            name: Name {
                text: name.clone(),
                span,
            },
            module: None,
            replacement: Replacement::Value(value),
            is_option: true,
            replaced_value: replaced.and_then(|entry| match entry.replacement {
                Replacement::Value(value) => Some(value),
                _ => None,
            }),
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
