//! Finds and parses the modules that a specification imports, and ranks their symbols as TLC does.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use itertools::Itertools;

use crate::community::{Recognition, recognize_definitions};
use crate::library::{
    BuiltinModule, COMMUNITY_OVERRIDES, HELPER_MODULES, PREDEFINED_SYMBOLS, STANDARD_MODULES,
    find_bundled_module,
};
use crate::parsed_module::{Import, ParsedModule};
use crate::pluscal::insert_missing_translation;
use crate::source::BUILTIN_DIRECTORY;
use crate::syntax::ast::{Definition, Name, Unit};
use crate::syntax::lexer::{Token, TokenKind, tokenize_modules};
use crate::syntax::{Cursor, parse_module};
use crate::{Diagnostic, Result, SourceFile, Span, Specification};

/// Returns the file of the module with the given name, `None` if there is none, or the reason why
/// it cannot be read.
pub type ModuleFinder<'a> = dyn FnMut(&str) -> std::result::Result<Option<SourceFile>, String> + 'a;

const MODULE_LIMIT: usize = 1000;

#[derive(Default)]
pub(crate) struct ModuleSet {
    pub root_name: String,
    pub modules: HashMap<String, ParsedModule>,
    /// The native operators, by the name of the module whose definitions they replace. These modules
    /// import only each other, so neither a file nor the configuration changes them.
    pub overrides: HashMap<&'static str, ParsedModule>,
    /// The definitions of the files with the name of a community module, by their span.
    pub recognitions: HashMap<Span, Recognition>,
    /// The modules that follow the first one of a file. One is imported only if no file and no
    /// standard module has its name.
    trailing_modules: HashMap<String, ParsedModule>,
}

impl ModuleSet {
    /// Loads the root module from `specification.sources[0]`, and appends the imported files.
    pub fn load(specification: &mut Specification, find_module: &mut ModuleFinder) -> Result<Self> {
        let mut set = Self::default();
        for text in PREDEFINED_SYMBOLS.split_whitespace() {
            specification.symbols.declare_symbol(text);
        }
        set.root_name = set.add_file(specification, 0)?;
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
        specification.symbols.declare_symbol("LAMBDA");
        set.rank_strings(&set.root_name, specification, &mut HashSet::new());
        for builtin in list_builtin_modules() {
            if set.modules.contains_key(builtin.name) {
                set.add_override(specification, builtin)?;
            }
        }
        for (name, file) in set
            .modules
            .iter()
            .filter(|(name, _)| !is_standard_module(name))
        {
            let builtin = (set.overrides.get(name.as_str()))
                .filter(|_| COMMUNITY_OVERRIDES.iter().any(|it| it.name == name));
            (set.recognitions).extend(recognize_definitions(file, builtin, &specification.sources));
        }
        Ok(set)
    }

    /// Returns the module that `name` denotes in an `EXTENDS` or `INSTANCE`, unless that is a submodule.
    pub fn find_import(&self, name: &Name) -> Option<&ParsedModule> {
        match self.is_in_override(name.span) {
            true => self.overrides.get(name.text.as_str()),
            false => self.modules.get(&name.text),
        }
    }

    /// Lists the modules that are neither standard nor community modules, the root first and then by name.
    pub fn list_project_modules(&self) -> impl Iterator<Item = &ParsedModule> {
        let is_library = |parsed: &ParsedModule| {
            is_standard_module(&parsed.syntax.name.text)
                || (parsed.list_definitions()).all(|it| self.recognitions.contains_key(&it.span))
                    && parsed.list_definitions().next().is_some()
        };
        (self.modules.iter().filter(move |(_, it)| !is_library(it)))
            .sorted_by_key(|(name, _)| (**name != self.root_name, *name))
            .map(|(_, parsed)| parsed)
    }

    /// Returns the name of the top-level module that contains `span`.
    pub fn get_module_name(&self, span: Span) -> &str {
        let names =
            (self.modules.values().chain(self.overrides.values())).map(|it| &it.syntax.name);
        let preceding = names.filter(|it| it.span.file == span.file && it.span.start <= span.start);
        preceding
            .max_by_key(|it| it.span.start)
            .map_or("", |it| &it.text)
    }

    /// Whether a built-in operator stands for `definition` of the imported `module`.
    pub fn is_replaced(&self, module: &str, definition: &Definition) -> bool {
        let name = definition.name.text.as_str();
        let mut natives =
            (self.overrides.get(module).into_iter()).flat_map(ParsedModule::list_definitions);
        // The built-in `&`, `|` and `^^` stand for the local operators that they call.
        let is_native = module == "Bitwise" && matches!(name, "And" | "Or" | "Xor")
            || natives.any(|it| !it.is_local && it.name.text == name);
        is_native && self.recognitions.get(&definition.span) == Some(&Recognition::Published)
    }

    pub fn is_in_standard_module(&self, span: Span) -> bool {
        is_standard_module(self.get_module_name(span))
    }

    pub fn is_in_override(&self, span: Span) -> bool {
        (self.overrides.values()).any(|parsed| parsed.syntax.name.span.file == span.file)
    }

    /// Whether `parsed`, or a module that it imports directly or not, has `ENABLED`, `WF` or `SF`.
    pub fn uses_enabled(&self, parsed: &ParsedModule) -> bool {
        let (mut pending, mut visited) = (vec![parsed], HashSet::new());
        while let Some(parsed) = pending.pop() {
            if !visited.insert(parsed.syntax.name.span) {
                continue;
            }
            let mut kinds = parsed.tokens.iter().map(|token| &token.kind);
            if kinds.any(|kind| matches!(kind, TokenKind::Symbol("ENABLED" | "WF_" | "SF_"))) {
                return true;
            }
            let imports = parsed.list_imports();
            pending.extend(imports.iter().filter_map(|it| self.find_import(&it.name)));
        }
        false
    }

    fn add_override(
        &mut self,
        specification: &mut Specification,
        builtin: &BuiltinModule,
    ) -> Result<()> {
        if self.overrides.contains_key(builtin.name) {
            return Ok(());
        }
        let parsed = parse_builtin(specification, builtin)?;
        for Import { name, .. } in parsed.list_imports() {
            let imported = list_builtin_modules()
                .chain(HELPER_MODULES)
                .find(|it| it.name == name.text);
            self.add_override(specification, imported.expect("the import is built in"))?;
        }
        // A second copy of `RealTime` would declare its variable again. It has no native operator.
        if !(parsed.syntax.units.iter()).any(|unit| matches!(unit, Unit::Variables(_))) {
            self.overrides.insert(builtin.name, parsed);
        }
        Ok(())
    }

    fn add_import(
        &mut self,
        specification: &mut Specification,
        name: &Name,
        find_module: &mut ModuleFinder,
    ) -> Result<()> {
        let create_error = |message| Diagnostic::invalid(name.span, message);
        if let Some(source) = find_module(&name.text).map_err(create_error)? {
            specification.sources.push(source);
            let file = specification.sources.len() - 1;
            let found_name = self.add_file(specification, file)?;
            if found_name != name.text {
                let file_name = &specification.sources[file].name;
                let message = format!("{file_name} holds `{found_name}`, not `{}`", name.text);
                return Err(create_error(message));
            }
        } else if let Some(builtin) = STANDARD_MODULES.iter().find(|it| it.name == name.text) {
            self.add_builtin(specification, builtin)?;
        } else if let Some(parsed) = self.trailing_modules.remove(&name.text) {
            self.add_module(specification, parsed);
        } else if let Some(builtin) = find_bundled_module(&name.text) {
            self.add_builtin(specification, builtin)?;
        } else {
            return Err(create_error(format!(
                "module `{0}` was not found; put {0}.tla beside the specification, \
                 or pass its directory with --library",
                name.text
            )));
        }
        Ok(())
    }

    fn add_builtin(
        &mut self,
        specification: &mut Specification,
        builtin: &BuiltinModule,
    ) -> Result<()> {
        for text in builtin.ranked_names.split_whitespace() {
            specification.symbols.declare_symbol(text);
        }
        let parsed = parse_builtin(specification, builtin)?;
        self.modules.insert(builtin.name.to_owned(), parsed);
        Ok(())
    }

    /// Returns the name of the file's first module.
    fn add_file(&mut self, specification: &mut Specification, file: usize) -> Result<String> {
        insert_missing_translation(specification, file)?;
        let mut modules = parse_file(specification, file, false)?;
        let first_name = modules[0].syntax.name.text.clone();
        self.add_module(specification, modules.remove(0));
        for parsed in modules {
            let name = parsed.syntax.name.text.clone();
            self.trailing_modules.entry(name).or_insert(parsed);
        }
        Ok(first_name)
    }

    /// Adds `parsed`, and ranks the text of its tokens after `---- MODULE`, except for strings.
    fn add_module(&mut self, specification: &mut Specification, parsed: ParsedModule) {
        for Token { kind, span, .. } in &parsed.tokens[2..] {
            if !matches!(kind, TokenKind::String(_) | TokenKind::End) {
                let source = &specification.sources[span.file as usize].text;
                let text = &source[span.start as usize..span.end as usize];
                specification.symbols.declare_symbol(text);
            }
        }
        self.modules.insert(parsed.syntax.name.text.clone(), parsed);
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
        for text in &parsed.strings {
            specification.symbols.declare_symbol(text);
        }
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

pub fn is_standard_module(name: &str) -> bool {
    STANDARD_MODULES.iter().any(|it| it.name == name)
}

fn list_builtin_modules() -> impl Iterator<Item = &'static BuiltinModule> {
    STANDARD_MODULES.iter().chain(COMMUNITY_OVERRIDES)
}

fn parse_builtin(
    specification: &mut Specification,
    builtin: &BuiltinModule,
) -> Result<ParsedModule> {
    specification.sources.push(SourceFile {
        name: format!("{BUILTIN_DIRECTORY}{}.tla", builtin.name),
        text: builtin.text.to_owned(),
    });
    let file = specification.sources.len() - 1;
    Ok(parse_file(specification, file, true)?.remove(0))
}

/// Returns at least one module.
fn parse_file(
    specification: &mut Specification,
    file: usize,
    is_builtin: bool,
) -> Result<Vec<ParsedModule>> {
    let mut modules = Vec::new();
    for tokens in tokenize_modules(&specification.sources[file].text, file as u32)? {
        let mut cursor = Cursor::new(&tokens);
        match parse_module(&mut cursor) {
            Ok(syntax) => modules.push(ParsedModule {
                syntax,
                is_builtin,
                strings: cursor.strings,
                tokens,
            }),
            Err(error) if modules.is_empty() => {
                specification.later_errors = cursor.later_errors;
                return Err(error);
            }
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
