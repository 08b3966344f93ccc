//! Decides what a bare word in a `--const` value means. A shell and TOML remove quotation marks, and
//! a model value differs from every other value without an error.

use std::collections::{BTreeMap, BTreeSet};

use crate::config::{Config, Override, Replacement};
use crate::modules::ModuleSet;
use crate::parsed_module::ParsedModule;
use crate::spelling::{is_misspelling, is_similar_name};
use crate::syntax::ast::Unit;
use crate::syntax::lexer::{Token, TokenKind, tokenize_text};
use crate::{Diagnostic, Result, Value};

/// The error is the reason for a refusal.
type Reading = std::result::Result<String, String>;

/// The scalars within a value.
#[derive(Default)]
struct Scalars {
    is_set: bool,
    strings: BTreeSet<String>,
    model_values: BTreeSet<String>,
    has_numbers: bool,
    has_booleans: bool,
    /// The value is an expression, which may have any other scalars too.
    is_computed: bool,
}

impl Scalars {
    fn add_value(&mut self, value: &Value) {
        match value {
            Value::String(text) => _ = self.strings.insert(text.as_str().to_owned()),
            Value::Model(name) => _ = self.model_values.insert(name.as_str().to_owned()),
            Value::Set(elements) => {
                self.is_set = true;
                elements.iter().for_each(|it| self.add_value(it));
            }
            Value::Bool(_) => self.has_booleans = true,
            _ => self.has_numbers = true,
        }
    }

    fn add_entry(&mut self, entry: &Override) {
        if let Replacement::Value(value) | Replacement::Item(_, value) = &entry.replacement {
            self.add_value(value);
        }
    }

    fn read_tokens(tokens: &[Token], is_model_value: impl Fn(&str) -> bool) -> Self {
        let mut scalars = Self::default();
        for token in tokens {
            match &token.kind {
                TokenKind::String(text) => _ = scalars.strings.insert(text.clone()),
                TokenKind::Identifier(word) if is_boolean(word) => scalars.has_booleans = true,
                TokenKind::Identifier(word) if is_model_value(word) => {
                    scalars.model_values.insert(word.clone());
                }
                TokenKind::Number(_) => scalars.has_numbers = true,
                TokenKind::Symbol("{" | "..") => scalars.is_set = true,
                TokenKind::Symbol("}" | "," | "-") | TokenKind::End => {}
                _ => scalars.is_computed = true,
            }
        }
        scalars
    }

    fn has_only_strings(&self) -> bool {
        let has_others = self.has_numbers || self.has_booleans || self.is_computed;
        !self.strings.is_empty() && self.model_values.is_empty() && !has_others
    }
}

fn is_boolean(word: &str) -> bool {
    word.to_ascii_lowercase().parse::<bool>().is_ok()
}

/// What the files and the other options say about one option.
struct Context<'a> {
    name: &'a str,
    text: &'a str,
    tokens: Vec<Token>,
    /// The value of the option, if every word were a model value.
    typed: Scalars,
    /// The value that the option replaces. It is empty if there is none.
    replaced: Scalars,
    /// The values of the other constants.
    others: Scalars,
    /// See [`is_selection`].
    is_selection: bool,
    /// The string literals of the modules.
    strings: &'a BTreeSet<&'a str>,
    /// The constants, and the definitions without parameters.
    declared_names: &'a BTreeSet<&'a str>,
}

/// Returns `constants` with each bare word that stands for a string or a Boolean written as one. Fails if a
/// word is ambiguous. Syntax errors are left to the parser of the configuration.
pub(crate) fn disambiguate_constants(
    constants: &BTreeMap<String, String>,
    config: &Config,
    module_set: &ModuleSet,
) -> Result<BTreeMap<String, String>> {
    let modules = Vec::from_iter(module_set.list_project_modules());
    let strings = modules
        .iter()
        .flat_map(|it| &it.strings)
        .map(String::as_str);
    let (strings, mut declared_names) = (strings.collect(), BTreeSet::new());
    for unit in modules.iter().flat_map(|it| &it.syntax.units) {
        match unit {
            Unit::Constants(constants) => {
                declared_names.extend(constants.iter().map(|it| &*it.name.text))
            }
            Unit::Definition(it) if it.parameters.is_empty() => {
                _ = declared_names.insert(&*it.name.text)
            }
            _ => {}
        }
    }
    let mut contexts = Vec::from_iter(constants.iter().map(|(name, text)| {
        let tokens = tokenize_text(text, 0).unwrap_or_default();
        let others = collect_other_values(config, constants);
        let replaced = find_replaced_value(name, config, &modules, &others);
        Context {
            is_selection: is_selection(name, &replaced, config, constants),
            name,
            text,
            typed: Scalars::read_tokens(&tokens, |_| true),
            tokens,
            replaced,
            others,
            strings: &strings,
            declared_names: &declared_names,
        }
    }));
    for index in 0..contexts.len() {
        let (name, model_values) = (contexts[index].name, contexts[index].list_declared_values());
        let others = contexts.iter_mut().filter(|it| it.name != name);
        others.for_each(|it| it.others.model_values.extend(model_values.clone()));
    }
    let entries = contexts.iter().map(|context @ Context { name, text, .. }| {
        let value = context.rewrite_value().map_err(|reason| {
            Diagnostic::invalid(
                None,
                format!("the value of {name}={text} is ambiguous: {reason}"),
            )
        })?;
        Ok(((*name).to_owned(), value))
    });
    entries.collect()
}

/// Returns the values of the entries of `config` that `constants` leave.
fn collect_other_values(config: &Config, constants: &BTreeMap<String, String>) -> Scalars {
    let mut others = Scalars::default();
    (config.overrides.iter())
        .filter(|entry| !constants.contains_key(&entry.name.text))
        .for_each(|entry| others.add_entry(entry));
    others
}

/// Whether `replaced`, the value of `name`, is a model value of another entry of `config`, which has model
/// values with `constants` too.
fn is_selection(
    name: &str,
    replaced: &Scalars,
    config: &Config,
    constants: &BTreeMap<String, String>,
) -> bool {
    let has_model_values = |text: &String| {
        let tokens = tokenize_text(text, 0).unwrap_or_default();
        !Scalars::read_tokens(&tokens, |_| true)
            .model_values
            .is_empty()
    };
    let mut entries = config.overrides.iter().filter(|it| it.name.text != name);
    !replaced.is_set
        && entries.any(|entry| {
            let mut scalars = Scalars::default();
            scalars.add_entry(entry);
            !scalars.model_values.is_disjoint(&replaced.model_values)
                && constants.get(&entry.name.text).is_none_or(has_model_values)
        })
}

/// Returns the value that `name` has in `config`, or else in its definition.
fn find_replaced_value(
    name: &str,
    config: &Config,
    modules: &[&ParsedModule],
    others: &Scalars,
) -> Scalars {
    let (mut replaced, mut definition_name) = (Scalars::default(), name.rsplit('!').next());
    for entry in config.overrides.iter().filter(|it| it.name.text == name) {
        match &entry.replacement {
            Replacement::Definition(target) => definition_name = Some(&target.text),
            Replacement::Value(value) | Replacement::Item(_, value) => {
                replaced.add_value(value);
                definition_name = None;
            }
        }
    }
    let body = modules.iter().find_map(|module| {
        let mut definitions = module.list_definitions();
        let definition = definitions.find(|it| Some(&*it.name.text) == definition_name)?;
        Some(module.get_tokens(definition.body.span))
    });
    // `CHOOSE value : value \notin S` is the idiom for a new model value.
    (body.filter(|it| {
        it.first()
            .is_some_and(|it| it.kind != TokenKind::Symbol("CHOOSE"))
    }))
    .map_or(replaced, |it| {
        Scalars::read_tokens(it, |word| others.model_values.contains(word))
    })
}

impl Context<'_> {
    /// Lists the model values that the other options may use. A single word declares none by accident.
    fn list_declared_values(&self) -> BTreeSet<String> {
        let is_declaration = self.text.contains('@')
            || self.text == self.name
            || self.typed.is_set && !self.replaced.has_only_strings();
        let words = self.typed.model_values.iter().cloned();
        (words.filter(|it| is_declaration || self.replaced.model_values.contains(it))).collect()
    }

    fn rewrite_value(&self) -> Reading {
        let text = self.text;
        // A string need not be one token, as in `read-committed`.
        let is_plain = (text.chars()).all(|it| it.is_alphanumeric() || "_-+./: ".contains(it));
        if is_plain && self.replaced.has_only_strings() && !self.replaced.is_set {
            return self.rewrite_word(text);
        }
        let (mut result, mut offset) = (String::new(), 0);
        for (index, token) in self.tokens.iter().enumerate() {
            let range = token.span.start as usize..token.span.end as usize;
            let is_marked = index > 0 && self.tokens[index - 1].kind == TokenKind::Symbol("@");
            let is_word = match &token.kind {
                TokenKind::String(string) => self.check_string(string).map(|()| false)?,
                TokenKind::Symbol(symbol) => symbol.starts_with(char::is_alphabetic),
                TokenKind::Identifier(_) | TokenKind::Number(_) => true,
                _ => false,
            };
            if is_word && !is_marked {
                result += &text[offset..range.start];
                offset = range.end;
                result += &self.rewrite_word(&text[range])?;
            }
        }
        Ok(result + &text[offset..])
    }

    fn is_string(&self, text: &str) -> bool {
        self.strings.contains(text)
            || self.others.strings.contains(text)
            || self.replaced.strings.contains(text)
    }

    /// Refuses a string in the position of the model value with its text.
    fn check_string(&self, text: &str) -> std::result::Result<(), String> {
        let is_model_value = self.others.model_values.contains(text) && !self.is_string(text);
        match is_model_value && !self.replaced.model_values.is_empty() {
            true => Err(format!(
                "the specification has the model value {text}, but no string \"{text}\"; omit the quotation marks"
            )),
            false => Ok(()),
        }
    }

    fn rewrite_word(&self, word: &str) -> Reading {
        let replaced = &self.replaced;
        let is_configured = self.others.model_values.contains(word);
        if replaced.model_values.contains(word) {
            return Ok(word.to_owned());
        }
        if replaced.has_only_strings() && self.is_string(word) {
            return Ok(format!("\"{word}\""));
        }
        if !is_configured && (word.parse::<i64>().is_ok() || is_boolean(word)) {
            return self.rewrite_scalar(word);
        }
        let doubt = match is_configured {
            _ if word == self.name => None,
            true if replaced.has_only_strings() => {
                Some(format!("{word} is a model value, but replaces a string"))
            }
            true if self.is_string(word)
                && (replaced.model_values.is_empty() || !replaced.strings.is_empty()) =>
            {
                Some(format!("{word} is both a string and a model value"))
            }
            true => None,
            false => self
                .find_other_meaning(word)
                .or_else(|| self.find_other_kind(word)),
        };
        match doubt {
            Some(reason) => Err(format!(
                "{reason}; write \"{word}\" for a string, with quotation marks that reach fleetcheck, \
                 or @{word} for a model value"
            )),
            None if replaced.has_only_strings() && word != self.name => Ok(format!("\"{word}\"")),
            None => Ok(word.to_owned()),
        }
    }

    /// `word` is a number or a Boolean.
    fn rewrite_scalar(&self, word: &str) -> Reading {
        let is_alike = |it: &String| match is_boolean(word) {
            true => is_boolean(it),
            false => it.parse::<i64>().is_ok(),
        };
        if self.is_selection {
            Err(format!(
                "{word} replaces a model value that another constant has, and differs from all of them"
            ))
        } else if self.replaced.has_only_strings() && self.replaced.strings.iter().any(is_alike) {
            Ok(format!("\"{word}\""))
        } else if word == self.text && word.parse::<bool>().is_ok() {
            // The parser accepts `true` and `false`, but not within a set.
            Ok(word.to_owned())
        } else {
            Ok(word.to_ascii_uppercase())
        }
    }

    /// Whether a set keeps one of its model values. It may then gain a name that occurs elsewhere, such as
    /// a PlusCal label.
    fn is_extension(&self) -> bool {
        self.replaced.is_set
            && self.replaced.strings.is_empty()
            && !(self.replaced.model_values).is_disjoint(&self.typed.model_values)
    }

    /// Describes what else the user may have meant by `word`, which is no known model value.
    fn find_other_meaning(&self, word: &str) -> Option<String> {
        let (replaced, words) = (&self.replaced, &self.typed.model_values);
        let has_similar_sibling = (replaced.model_values.iter().chain(&replaced.strings))
            .any(|it| replaced.is_set && words.contains(it) && is_similar_name(word, it));
        let is_near = |name: &&str| {
            !words.contains(*name)
                && (name.eq_ignore_ascii_case(word)
                    || !has_similar_sibling && is_misspelling(word, name))
        };
        if let Some(name) = self
            .others
            .model_values
            .iter()
            .map(String::as_str)
            .find(is_near)
        {
            return Some(format!("{word} resembles the model value {name}"));
        }
        if self.is_extension() {
            return None;
        }
        if self.is_string(word) {
            return Some(format!("the specification has the string \"{word}\""));
        }
        if self.declared_names.contains(word) {
            return Some(format!(
                "the specification declares {word}, but a value cannot refer to it"
            ));
        }
        let mut strings =
            (self.strings.iter().copied()).chain(replaced.strings.iter().map(String::as_str));
        let may_be_string = replaced.model_values.is_empty() || !replaced.strings.is_empty();
        (strings.find(|it| may_be_string && is_near(it)))
            .map(|text| format!("{word} resembles the string \"{text}\""))
    }

    /// Describes why the replaced value suggests that `word` is no new model value.
    fn find_other_kind(&self, word: &str) -> Option<String> {
        let (replaced, typed) = (&self.replaced, &self.typed);
        // Model values may replace the numbers that identify processes.
        let is_set_of_names = typed.is_set && !typed.has_numbers;
        let is_unexpected = self.is_selection
            || replaced.model_values.is_empty()
                && (replaced.has_booleans
                    || (replaced.has_numbers || replaced.is_computed) && !is_set_of_names)
            || !replaced.strings.is_empty() && !replaced.has_only_strings();
        is_unexpected.then(|| format!("{word} is no model value of the configuration"))
    }
}
