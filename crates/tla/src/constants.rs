//! Decides what a bare word in a `--const` value means. A shell and TOML remove quotation marks, and
//! a model value differs from every other value without an error.

use std::collections::{BTreeMap, BTreeSet};

use crate::config::{Config, Replacement};
use crate::modules::{ModuleSet, ParsedModule};
use crate::spelling::{is_misspelling, is_similar_name};
use crate::syntax::ast::Unit;
use crate::syntax::lexer::{Token, TokenKind, tokenize_text};
use crate::{Diagnostic, Result, Value};

/// The scalars within a value.
#[derive(Default)]
struct Scalars {
    is_set: bool,
    strings: BTreeSet<String>,
    model_values: BTreeSet<String>,
    has_numbers_or_booleans: bool,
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
            _ => self.has_numbers_or_booleans = true,
        }
    }

    /// Returns `None` unless `tokens` are a literal, whose identifiers are among `model_values`.
    fn read_literal(tokens: &[Token], model_values: &BTreeSet<String>) -> Option<Self> {
        let mut scalars = Self::default();
        for token in tokens {
            match &token.kind {
                TokenKind::String(text) => _ = scalars.strings.insert(text.clone()),
                TokenKind::Identifier(word) if model_values.contains(word) => {
                    scalars.model_values.insert(word.clone());
                }
                TokenKind::Identifier(word) if !is_boolean(word) => return None,
                TokenKind::Identifier(_) | TokenKind::Number(_) => {
                    scalars.has_numbers_or_booleans = true;
                }
                TokenKind::Symbol("{") => scalars.is_set = true,
                TokenKind::Symbol("}" | "," | ".." | "-") => {}
                _ => return None,
            }
        }
        Some(scalars)
    }

    fn has_only_strings(&self) -> bool {
        !self.strings.is_empty() && self.model_values.is_empty() && !self.has_numbers_or_booleans
    }
}

fn is_boolean(word: &str) -> bool {
    word.to_ascii_lowercase().parse::<bool>().is_ok()
}

/// What the files of a specification say about one constant.
struct Context<'a> {
    name: &'a str,
    /// The value of the option.
    text: &'a str,
    /// The value that the option replaces. It is empty if that is no literal.
    replaced: Scalars,
    /// The values of the other constants.
    others: Scalars,
    /// The words of the option, and those in the sets of the other options.
    words: BTreeSet<&'a str>,
    set_words: BTreeSet<&'a str>,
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
    let tokens = (constants.values()).map(|text| tokenize_text(text, 0).unwrap_or_default());
    let tokens = BTreeMap::from_iter(constants.keys().zip(tokens));
    let list_words = |name: &String| {
        tokens[name].iter().filter_map(|token| match &token.kind {
            TokenKind::Identifier(word) => Some(word.as_str()),
            _ => None,
        })
    };
    let mut contexts = Vec::from_iter(constants.keys().map(|name| {
        let (replaced, others) = find_configured_values(name, config, &modules);
        Context {
            name,
            text: &constants[name],
            replaced,
            others,
            words: list_words(name).collect(),
            set_words: BTreeSet::new(),
            strings: &strings,
            declared_names: &declared_names,
        }
    }));
    for (index, (name, text)) in constants.iter().enumerate() {
        if text.contains(['{', '@']) && !contexts[index].replaced.has_only_strings() {
            let others = contexts.iter_mut().filter(|it| it.name != name);
            others.for_each(|it| it.set_words.extend(list_words(name)));
        }
    }
    let entries = constants
        .iter()
        .zip(contexts)
        .map(|((name, text), context)| {
            let value = context.rewrite_value(&tokens[name]).map_err(|reason| {
                Diagnostic::invalid(
                    None,
                    format!("the value of {name}={text} is ambiguous: {reason}"),
                )
            })?;
            Ok((name.clone(), value))
        });
    entries.collect()
}

/// Returns the value of `name` without the option, and those of all other entries of `config`.
fn find_configured_values(
    name: &str,
    config: &Config,
    modules: &[&ParsedModule],
) -> (Scalars, Scalars) {
    let (mut replaced, mut others) = (Scalars::default(), Scalars::default());
    let mut definition_name = name.rsplit('!').next();
    for entry in &config.overrides {
        match (&entry.replacement, entry.name.text == name) {
            (Replacement::Value(value), true) => {
                replaced.add_value(value);
                definition_name = None;
            }
            (Replacement::Definition(target), true) => definition_name = Some(&target.text),
            (Replacement::Value(value) | Replacement::Item(_, value), false) => {
                others.add_value(value)
            }
            _ => {}
        }
    }
    let literal = modules.iter().find_map(|module| {
        let mut definitions = module.list_definitions();
        let definition = definitions.find(|it| Some(&*it.name.text) == definition_name)?;
        Some(Scalars::read_literal(
            module.get_tokens(definition.body.span),
            &others.model_values,
        ))
    });
    (literal.flatten().unwrap_or(replaced), others)
}

impl Context<'_> {
    fn rewrite_value(&self, tokens: &[Token]) -> std::result::Result<String, String> {
        let text = self.text;
        // Such a string may have any characters, as in `read-committed`.
        if self.replaced.has_only_strings()
            && !self.replaced.is_set
            && !text.starts_with(['"', '{', '@'])
        {
            return self.rewrite_word(text);
        }
        let (mut result, mut offset) = (String::new(), 0);
        for (index, token) in tokens.iter().enumerate() {
            let range = token.span.start as usize..token.span.end as usize;
            let is_marked = index > 0 && tokens[index - 1].kind == TokenKind::Symbol("@");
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

    fn is_model_value(&self, word: &str) -> bool {
        self.others.model_values.contains(word)
            || self.replaced.model_values.contains(word)
            || self.set_words.contains(word) && !is_boolean(word)
    }

    /// Refuses a string in the position of the model value with its text.
    fn check_string(&self, text: &str) -> std::result::Result<(), String> {
        match self.others.model_values.contains(text)
            && !self.is_string(text)
            && !self.replaced.model_values.is_empty()
        {
            true => Err(format!(
                "the specification has the model value {text}, but no string \"{text}\"; omit the quotation marks"
            )),
            false => Ok(()),
        }
    }

    fn rewrite_word(&self, word: &str) -> std::result::Result<String, String> {
        let quoted = format!("\"{}\"", word.replace('\\', r"\\").replace('"', "\\\""));
        let refuse = |reason: String| {
            Err(format!(
                "{reason}; write {quoted} for a string, with quotation marks that reach fleetcheck, or @{word} for a model value"
            ))
        };
        let (replaced, is_string) = (&self.replaced, self.is_string(word));
        let is_number = word.parse::<i64>().is_ok();
        let expects_string = replaced.has_only_strings();
        if self.is_model_value(word) || word == self.name && !(expects_string && is_string) {
            return match is_string && replaced.model_values.is_empty() && word != self.name {
                true => refuse(format!("{word} is both a string and a model value")),
                false => Ok(word.to_owned()),
            };
        }
        if is_number || is_boolean(word) {
            let is_alike = |it: &String| is_boolean(it) || is_number && it.parse::<i64>().is_ok();
            if !expects_string || !is_string && !replaced.strings.iter().any(is_alike) {
                let is_whole_value = word == self.text && word.parse::<bool>().is_ok();
                // The parser accepts `true` and `false`, but not within a set.
                return Ok(match is_whole_value {
                    true => word.to_owned(),
                    false => word.to_ascii_uppercase(),
                });
            }
        }
        if is_string && (expects_string || replaced.strings.contains(word)) {
            return Ok(quoted);
        }
        // A set of model values may grow by a name that occurs elsewhere, such as a PlusCal label.
        let is_sibling = replaced.is_set
            && (replaced.model_values.iter()).any(|it| self.words.contains(it.as_str()));
        if let Some(reason) = self.find_other_meaning(word, is_sibling) {
            return refuse(reason);
        }
        let is_shared = |name: &String| self.others.model_values.contains(name);
        match replaced {
            _ if expects_string => Ok(quoted),
            _ if is_sibling => Ok(word.to_owned()),
            Scalars {
                has_numbers_or_booleans: true,
                ..
            } if replaced.model_values.is_empty() => refuse(format!(
                "{word} is no number, no Boolean and no model value of the configuration"
            )),
            Scalars { is_set: false, .. } if replaced.model_values.iter().any(is_shared) => {
                refuse(format!("{word} is no model value of the configuration"))
            }
            _ => Ok(word.to_owned()),
        }
    }

    /// Describes what else the user may have meant by `word`, which is no known model value.
    fn find_other_meaning(&self, word: &str, is_sibling: bool) -> Option<String> {
        let has_similar_sibling = (self
            .replaced
            .model_values
            .iter()
            .chain(&self.replaced.strings))
        .any(|it| {
            self.replaced.is_set && self.words.contains(it.as_str()) && is_similar_name(word, it)
        });
        let is_near = |name: &&str| {
            !self.words.contains(name)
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
        if is_sibling {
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
            (self.strings.iter().copied()).chain(self.replaced.strings.iter().map(String::as_str));
        let may_be_string =
            self.replaced.model_values.is_empty() || !self.replaced.strings.is_empty();
        (strings.find(|it| may_be_string && is_near(it)))
            .map(|text| format!("{word} resembles the string \"{text}\""))
    }
}
