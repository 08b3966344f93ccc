//! TLC's configuration file.

use std::collections::BTreeMap;

use crate::syntax::Cursor;
use crate::syntax::ast::{Name, Syntax};
use crate::syntax::lexer::{TokenKind, tokenize_text};
use crate::{Diagnostic, Result, SymbolTable, Value};

const KEYWORDS: &str = "SPECIFICATION INIT NEXT INVARIANT INVARIANTS PROPERTY PROPERTIES \
    CONSTRAINT CONSTRAINTS ACTION_CONSTRAINT ACTION_CONSTRAINTS SYMMETRY VIEW ALIAS \
    CHECK_DEADLOCK POSTCONDITION POSTCONDITIONS _PERIODIC _RL_REWARD _POSSIBLE";

#[derive(Debug, Default)]
pub(crate) struct Config {
    pub overrides: Vec<Override>,
    pub specification: Option<Name>,
    pub init: Option<Name>,
    pub next: Option<Name>,
    pub invariants: Vec<Name>,
    pub properties: Vec<Name>,
    pub constraints: Vec<Name>,
    pub action_constraints: Vec<Name>,
    pub symmetry: Option<Name>,
    pub view: Option<Name>,
    pub alias: Option<Name>,
    pub postconditions: Vec<Name>,
    pub possibilities: Vec<Name>,
    /// From `--witness`.
    pub witness: Option<Name>,
    /// By its text, each formula of an option that is no name.
    pub expressions: BTreeMap<String, Syntax>,
    pub check_deadlock: Option<bool>,
    /// The modules are only checked, and nothing is evaluated.
    pub allows_unassigned_constants: bool,
}

impl Config {
    pub fn list_formula_names(&self) -> impl Iterator<Item = &Name> {
        let single = [
            &self.specification,
            &self.init,
            &self.next,
            &self.symmetry,
            &self.view,
            &self.alias,
            &self.witness,
        ];
        let lists = [
            &self.invariants,
            &self.properties,
            &self.constraints,
            &self.action_constraints,
            &self.postconditions,
            &self.possibilities,
        ];
        single
            .into_iter()
            .flatten()
            .chain(lists.into_iter().flatten())
    }
}

/// `name = value` or `name <- definition`, each with an optional `[module]`.
#[derive(Debug)]
pub(crate) struct Override {
    pub name: Name,
    pub module: Option<Name>,
    pub replacement: Replacement,
    /// From `--const`.
    pub is_option: bool,
    /// The value in the configuration that this option replaces.
    pub replaced_value: Option<Value>,
}

#[derive(Debug)]
pub(crate) enum Replacement {
    Value(Value),
    /// `name(arguments) = value`.
    Item(Vec<Value>, Value),
    Definition(Name),
}

/// Declares the model values and strings of the file in `symbols`.
pub(crate) fn parse_config(text: &str, file: u32, symbols: &mut SymbolTable) -> Result<Config> {
    let tokens = tokenize_text(text, file)?;
    let cursor = &mut Cursor::new(&tokens);
    let mut config = Config::default();
    loop {
        let keyword = match cursor.peek_kind(0) {
            TokenKind::End => return Ok(config),
            TokenKind::Symbol("CONSTANT" | "CONSTANTS") => {
                cursor.advance();
                while is_operand(cursor) || matches!(cursor.peek_symbol(1), "<-") {
                    config.overrides.push(parse_override(cursor, symbols)?);
                }
                continue;
            }
            TokenKind::Identifier(word) if !is_operand(cursor) => cursor.take_name(word),
            _ => return Err(cursor.report_unexpected("a keyword such as `INVARIANT`")),
        };
        let mut names = Vec::new();
        while is_operand(cursor) {
            names.push(parse_name(cursor)?);
            cursor.accept_symbol(",");
        }
        let report_misuse = |expected: &str| {
            let message = format!("`{}` takes {expected}", keyword.text);
            Err(Diagnostic::invalid(keyword.span, message))
        };
        let mut set_once = |entry: &mut Option<Name>| match (&entry, names.len()) {
            (None, 1) => {
                *entry = names.pop();
                Ok(())
            }
            _ => report_misuse("one name, and may occur once"),
        };
        match keyword.text.as_str() {
            "SPECIFICATION" => set_once(&mut config.specification)?,
            "INIT" => set_once(&mut config.init)?,
            "NEXT" => set_once(&mut config.next)?,
            "SYMMETRY" => set_once(&mut config.symmetry)?,
            "VIEW" => set_once(&mut config.view)?,
            "ALIAS" => set_once(&mut config.alias)?,
            "INVARIANT" | "INVARIANTS" => config.invariants.extend(names),
            "PROPERTY" | "PROPERTIES" => config.properties.extend(names),
            "CONSTRAINT" | "CONSTRAINTS" => config.constraints.extend(names),
            "ACTION_CONSTRAINT" | "ACTION_CONSTRAINTS" => config.action_constraints.extend(names),
            "POSTCONDITION" | "POSTCONDITIONS" => config.postconditions.extend(names),
            "_POSSIBLE" => config.possibilities.extend(names),
            "CHECK_DEADLOCK" => match names.as_slice() {
                [value] if matches!(value.text.as_str(), "TRUE" | "FALSE") => {
                    let is_checked = value.text == "TRUE";
                    if config.check_deadlock.replace(is_checked) == Some(!is_checked) {
                        report_misuse("one value, but the configuration gives it both")?;
                    }
                }
                _ => report_misuse("`TRUE` or `FALSE`")?,
            },
            other => return Err(Diagnostic::unsupported(keyword.span, format!("`{other}`"))),
        }
    }
}

/// Returns the configuration `text` without the invariants and properties that have `name`, unless it has none.
pub fn remove_property(text: &str, name: &str) -> Option<String> {
    let config = parse_config(text, 1, &mut SymbolTable::default()).ok()?;
    let mut new_text = text.to_owned();
    for entry in (config.invariants.iter().chain(&config.properties)).filter(|it| it.text == name) {
        let (start, end) = (entry.span.start as usize, entry.span.end as usize);
        let comma = text[end..].trim_start_matches(' ').strip_prefix(',');
        let end = comma.map_or(end, |rest| text.len() - rest.len());
        new_text.replace_range(start..end, &" ".repeat(end - start));
    }
    (new_text != text).then_some(new_text)
}

/// Returns the configuration `text` without its `ALIAS`.
pub fn remove_alias(text: &str) -> String {
    let config = parse_config(text, 1, &mut SymbolTable::default()).unwrap_or_default();
    let tokens = tokenize_text(text, 1).unwrap_or_default();
    let pair = tokens.windows(2).find(|it| {
        config
            .alias
            .as_ref()
            .is_some_and(|name| name.span.start == it[1].span.start)
    });
    match pair.zip(config.alias) {
        Some((pair, name)) => [
            &text[..pair[0].span.start as usize],
            &text[name.span.end as usize..],
        ]
        .concat(),
        None => text.to_owned(),
    }
}

/// Parses all of `text` as the right side of `name = value`. `@` may precede a model value.
pub(crate) fn parse_constant(text: &str, file: u32, symbols: &mut SymbolTable) -> Result<Value> {
    let mut tokens = tokenize_text(text, file)?;
    tokens.retain(|token| token.kind != TokenKind::Symbol("@"));
    let cursor = &mut Cursor::new(&tokens);
    // A suite file spells its Booleans in lower case.
    if let Ok(value) = text.parse() {
        return Ok(Value::Bool(value));
    }
    let value = parse_value(cursor, symbols)?;
    match cursor.peek_kind(0) {
        TokenKind::End => Ok(value),
        _ => Err(cursor.report_unexpected("the end of the value")),
    }
}

/// Returns `constants` with a value such as `True`, as a script prints it, in lower case. It stays a
/// model value if `config` or a set in `constants` has that name.
pub(crate) fn normalize_booleans(
    constants: &BTreeMap<String, String>,
    config: &str,
) -> BTreeMap<String, String> {
    let is_boolean = |text: &str| text.to_ascii_lowercase().parse::<bool>().is_ok();
    let other_values = constants
        .values()
        .map(String::as_str)
        .filter(|it| !is_boolean(it));
    let is_model_value = |name: &str| {
        (other_values.clone().chain([config]))
            .flat_map(|text| tokenize_text(text, 0).unwrap_or_default())
            .any(|token| matches!(token.kind, TokenKind::Identifier(word) if word == name))
    };
    let mut normalized = constants.clone();
    (normalized.values_mut())
        .filter(|text| is_boolean(text) && !is_model_value(text))
        .for_each(|text| text.make_ascii_lowercase());
    normalized
}

fn is_operand(cursor: &Cursor) -> bool {
    matches!(cursor.peek_kind(0), TokenKind::Identifier(word)
        if !KEYWORDS.split(' ').any(|keyword| keyword == word))
}

/// Parses a name such as `Op` or `Instance!Op`.
fn parse_name(cursor: &mut Cursor) -> Result<Name> {
    let mut name = cursor.expect_identifier()?;
    while cursor.accept_symbol("!") {
        name.text = format!("{}!{}", name.text, cursor.expect_identifier()?.text);
    }
    name.span = cursor.extend_span(name.span);
    Ok(name)
}

/// Parses a name, or the symbol of an operator.
fn parse_operator_name(cursor: &mut Cursor) -> Result<Name> {
    match cursor.peek_symbol(0) {
        "" => parse_name(cursor),
        operator => Ok(cursor.take_name(operator)),
    }
}

fn parse_override(cursor: &mut Cursor, symbols: &mut SymbolTable) -> Result<Override> {
    let name = parse_operator_name(cursor)?;
    if cursor.accept_symbol("(") {
        let arguments = parse_values(cursor, symbols, ")")?;
        cursor.advance();
        cursor.expect_symbol("=")?;
        let replacement = Replacement::Item(arguments, parse_value(cursor, symbols)?);
        cursor.accept_symbol(",");
        return Ok(Override {
            name,
            module: None,
            is_option: false,
            replaced_value: None,
            replacement,
        });
    }
    let is_value = cursor.accept_symbol("=");
    if !is_value && !cursor.accept_symbol("<-") {
        return Err(cursor.report_unexpected("`=` or `<-`"));
    }
    let mut module = None;
    if cursor.accept_symbol("[") {
        module = Some(cursor.expect_identifier()?);
        cursor.expect_symbol("]")?;
    }
    let replacement = match is_value {
        true => Replacement::Value(parse_value(cursor, symbols)?),
        false => Replacement::Definition(parse_operator_name(cursor)?),
    };
    cursor.accept_symbol(",");
    Ok(Override {
        name,
        module,
        is_option: false,
        replaced_value: None,
        replacement,
    })
}

/// Parses a list with commas, and leaves the cursor at `terminator`.
fn parse_values(
    cursor: &mut Cursor,
    symbols: &mut SymbolTable,
    terminator: &str,
) -> Result<Vec<Value>> {
    let mut values = Vec::new();
    while cursor.peek_symbol(0) != terminator {
        if !values.is_empty() {
            cursor.expect_symbol(",")?;
        }
        values.push(cursor.parse_nested(|cursor| parse_value(cursor, symbols))?);
    }
    Ok(values)
}

fn parse_value(cursor: &mut Cursor, symbols: &mut SymbolTable) -> Result<Value> {
    let sign = if cursor.accept_symbol("-") { -1 } else { 1 };
    let value = match cursor.peek_kind(0) {
        TokenKind::Number(Some(number)) => Value::Int(sign * number),
        _ if sign < 0 => return Err(cursor.report_unexpected("a 32-bit integer")),
        TokenKind::String(text) => Value::String(symbols.declare_symbol(text)),
        TokenKind::Identifier(word) if is_operand(cursor) => match word.as_str() {
            "TRUE" => Value::Bool(true),
            "FALSE" => Value::Bool(false),
            name => Value::Model(symbols.declare_symbol(name)),
        },
        TokenKind::Symbol(keyword)
            if keyword.starts_with(char::is_alphabetic) && !keyword.starts_with("CONSTANT") =>
        {
            Value::Model(symbols.declare_symbol(keyword))
        }
        TokenKind::Symbol("{") => {
            cursor.advance();
            Value::create_set(parse_values(cursor, symbols, "}")?)
        }
        _ => {
            let expected = "a 32-bit integer, a string, a model value or a set";
            return Err(cursor.report_unexpected(expected));
        }
    };
    cursor.advance();
    Ok(value)
}
