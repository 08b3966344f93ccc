//! Finds and parses the modules that a specification imports, and ranks their symbols as TLC does.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use crate::library::{BuiltinModule, COMMUNITY_OVERRIDES, FALLBACK_MODULES, STANDARD_MODULES};
use crate::source::BUILTIN_DIRECTORY;
use crate::syntax::ast::{Module, Name, Unit};
use crate::syntax::lexer::{Token, TokenKind, tokenize_modules};
use crate::syntax::{Cursor, parse_module};
use crate::{Diagnostic, Result, SourceFile, Span, Specification};

/// Returns the file of the module with the given name, `None` if there is none, or the reason why
/// it cannot be read.
pub type ModuleFinder<'a> = dyn FnMut(&str) -> std::result::Result<Option<SourceFile>, String> + 'a;

const MODULE_LIMIT: usize = 1000;

pub(crate) struct ParsedModule {
    pub syntax: Module,
    pub is_builtin: bool,
    tokens: Vec<Token>,
}

/// A module that another one names.
struct Import {
    name: Name,
    is_instance: bool,
}

#[derive(Default)]
pub(crate) struct ModuleSet {
    pub root_name: String,
    pub modules: HashMap<String, ParsedModule>,
    /// By the name of the community module whose definitions they replace.
    pub overrides: HashMap<&'static str, ParsedModule>,
}

impl ModuleSet {
    /// Loads the root module from `specification.sources[0]`, and appends the imported files.
    pub fn load(specification: &mut Specification, find_module: &mut ModuleFinder) -> Result<Self> {
        let mut set = Self::default();
        for text in ["FALSE", "TRUE", "BOOLEAN", "STRING"] {
            specification.symbols.declare_symbol(text);
        }
        set.root_name = set.add_file(specification, 0, None)?;
        check_root_name(
            &specification.sources[0],
            &set.modules[&set.root_name].syntax.name,
        )?;
        while let Some(name) = set.find_missing_import()? {
            if set.modules.len() >= MODULE_LIMIT {
                let feature = format!("importing more than {MODULE_LIMIT} modules");
                return Err(Diagnostic::unsupported(name.span, feature));
            }
            set.add_import(specification, &name, find_module)?;
        }
        set.rank_strings(&set.root_name, specification, &mut HashSet::new());
        for builtin in COMMUNITY_OVERRIDES {
            if set.modules.contains_key(builtin.name) || builtin.name == "GraphSearch" {
                let file = add_builtin_source(specification, builtin);
                let parsed = parse_file(specification, file, true)?.remove(0);
                set.overrides.insert(builtin.name, parsed);
            }
        }
        for builtin in STANDARD_MODULES {
            let is_imported_by_overrides = ["Naturals", "Integers", "Sequences", "FiniteSets"];
            if is_imported_by_overrides.contains(&builtin.name)
                && !set.modules.contains_key(builtin.name)
            {
                let file = add_builtin_source(specification, builtin);
                set.add_file(specification, file, Some(builtin))?;
            }
        }
        Ok(set)
    }

    fn add_import(
        &mut self,
        specification: &mut Specification,
        name: &Name,
        find_module: &mut ModuleFinder,
    ) -> Result<()> {
        let find_builtin =
            |list: &'static [BuiltinModule]| list.iter().find(|it| it.name == name.text);
        let mut builtin = find_builtin(STANDARD_MODULES);
        let file = match builtin {
            Some(builtin) => add_builtin_source(specification, builtin),
            None if let Some(source) = find_module(&name.text)
                .map_err(|message| Diagnostic::invalid(name.span, message))? =>
            {
                specification.sources.push(source);
                specification.sources.len() - 1
            }
            None => {
                let missing = format!(
                    "module `{0}` was not found; put {0}.tla beside the specification, \
                     or pass its directory with --library",
                    name.text
                );
                builtin = find_builtin(FALLBACK_MODULES);
                let fallback = builtin.ok_or_else(|| Diagnostic::invalid(name.span, missing))?;
                add_builtin_source(specification, fallback)
            }
        };
        let found_name = self.add_file(specification, file, builtin)?;
        if found_name != name.text {
            let file_name = &specification.sources[file].name;
            let message = format!("{file_name} holds `{found_name}`, not `{}`", name.text);
            return Err(Diagnostic::invalid(name.span, message));
        }
        Ok(())
    }

    /// Returns the name of the file's first module.
    fn add_file(
        &mut self,
        specification: &mut Specification,
        file: usize,
        builtin: Option<&BuiltinModule>,
    ) -> Result<String> {
        let modules = parse_file(specification, file, builtin.is_some())?;
        let first_name = modules[0].syntax.name.text.clone();
        for parsed in modules {
            let identifiers = parsed.tokens.iter().filter_map(|token| match &token.kind {
                TokenKind::Identifier(text) => Some(text.as_str()),
                _ => None,
            });
            let ranked_names: Vec<_> = match builtin {
                Some(builtin) => builtin.ranked_names.split_whitespace().collect(),
                None => identifiers.collect(),
            };
            for text in ranked_names {
                specification.symbols.declare_symbol(text);
            }
            let name = parsed.syntax.name.text.clone();
            self.modules.entry(name).or_insert(parsed);
        }
        Ok(first_name)
    }

    /// TLC loads extended modules before instantiated ones, and siblings before their imports.
    fn find_missing_import(&self) -> Result<Option<Name>> {
        let mut imports = Vec::new();
        let (path, visited) = (&mut Vec::new(), &mut HashSet::new());
        self.collect_imports(&self.modules[&self.root_name], path, visited, &mut imports)?;
        imports.retain(|import| !self.modules.contains_key(&import.name.text));
        let first = imports.into_iter().min_by_key(|import| import.is_instance);
        Ok(first.map(|import| import.name))
    }

    fn collect_imports<'a>(
        &'a self,
        parsed: &'a ParsedModule,
        path: &mut Vec<&'a str>,
        visited: &mut HashSet<&'a str>,
        imports: &mut Vec<Import>,
    ) -> Result<()> {
        if !visited.insert(&parsed.syntax.name.text) {
            return Ok(());
        }
        path.push(&parsed.syntax.name.text);
        imports.extend(parsed.list_imports());
        for Import { name, .. } in parsed.list_imports() {
            if path.contains(&name.text.as_str()) {
                let importer = &parsed.syntax.name.text;
                let message = format!("`{importer}` and `{}` import each other", name.text);
                return Err(Diagnostic::invalid(name.span, message));
            }
            if let Some(imported) = self.modules.get(&name.text) {
                self.collect_imports(imported, path, visited, imports)?;
            }
        }
        path.pop();
        Ok(())
    }

    /// Strings rank after all identifiers, and those of a module after those of its imports.
    fn rank_strings(
        &self,
        name: &str,
        specification: &mut Specification,
        visited: &mut HashSet<String>,
    ) {
        let parsed = &self.modules[name];
        if parsed.is_builtin || !visited.insert(name.to_owned()) {
            return;
        }
        for import in parsed.list_imports() {
            self.rank_strings(&import.name.text, specification, visited);
        }
        for token in &parsed.tokens {
            if let TokenKind::String(text) = &token.kind {
                specification.symbols.declare_symbol(text);
            }
        }
    }
}

impl ParsedModule {
    /// Lists the extended and then the instantiated modules, except for submodules.
    fn list_imports(&self) -> Vec<Import> {
        let (mut extended, mut submodule_names) = (Vec::new(), Vec::new());
        let mut pending = vec![&self.syntax];
        while let Some(module) = pending.pop() {
            extended.extend(module.extends.iter().map(|name| (name.clone(), false)));
            for unit in &module.units {
                if let Unit::Module(submodule) = unit {
                    submodule_names.push(&submodule.name.text);
                    pending.push(submodule);
                }
            }
        }
        let pairs = self.tokens.iter().zip(&self.tokens[1..]);
        let instantiated =
            pairs.filter_map(|(keyword, token)| match (&keyword.kind, &token.kind) {
                (TokenKind::Symbol("INSTANCE"), TokenKind::Identifier(text)) => {
                    let (text, span) = (text.clone(), token.span);
                    Some((Name { text, span }, true))
                }
                _ => None,
            });
        (extended.into_iter().chain(instantiated))
            .filter(|(name, _)| !submodule_names.contains(&&name.text))
            .map(|(name, is_instance)| Import { name, is_instance })
            .collect()
    }
}

fn check_root_name(source: &SourceFile, name: &Name) -> Result<()> {
    let stem = Path::new(&source.name).file_stem().unwrap_or_default();
    if stem == name.text.as_str() {
        return Ok(());
    }
    let message = format!(
        "the module `{}` must have the name of its file, `{}`",
        name.text,
        stem.display()
    );
    Err(Diagnostic::invalid(name.span, message))
}

fn add_builtin_source(specification: &mut Specification, builtin: &BuiltinModule) -> usize {
    specification.sources.push(SourceFile {
        name: format!("{BUILTIN_DIRECTORY}{}.tla", builtin.name),
        text: builtin.text.to_owned(),
    });
    specification.sources.len() - 1
}

/// Returns at least one module.
fn parse_file(
    specification: &Specification,
    file: usize,
    is_builtin: bool,
) -> Result<Vec<ParsedModule>> {
    let mut modules = Vec::new();
    for tokens in tokenize_modules(&specification.sources[file].text, file as u32)? {
        match parse_module(&mut Cursor::new(&tokens)) {
            Ok(syntax) => modules.push(ParsedModule {
                syntax,
                is_builtin,
                tokens,
            }),
            Err(error) if modules.is_empty() => return Err(error),
            // Text after the first module need not be TLA+.
            Err(_) => {}
        }
    }
    if modules.is_empty() {
        let span = Span {
            file: file as u32,
            ..Span::default()
        };
        let message = "the file has no module header, such as `---- MODULE Name ----`";
        return Err(Diagnostic::invalid(span, message));
    }
    Ok(modules)
}
