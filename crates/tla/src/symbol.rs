//! Strings and model value names, in TLC's order.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct SymbolData {
    rank: u32,
    text: Box<str>,
}

/// The rank of text that is computed at run time and occurs in no source file.
const COMPUTED_RANK: u32 = u32::MAX;

/// Text with its rank of first appearance, which determines the result of `CHOOSE`.
#[derive(Clone, PartialEq, Eq)]
pub struct Symbol(Arc<SymbolData>);

impl Ord for Symbol {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match Arc::ptr_eq(&self.0, &other.0) {
            true => Ordering::Equal,
            false => self.0.cmp(&other.0),
        }
    }
}

impl PartialOrd for Symbol {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Symbol {
    fn new(rank: u32, text: &str) -> Self {
        let text = text.into();
        Self(Arc::new(SymbolData { rank, text }))
    }

    pub fn as_str(&self) -> &str {
        &self.0.text
    }

    /// Returns the type of a model value with this name: `A` for `A_1`.
    pub fn get_model_type(&self) -> Option<u8> {
        match self.as_str().as_bytes() {
            [model_type, b'_', _, ..] => Some(*model_type),
            _ => None,
        }
    }
}

impl Hash for Symbol {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        match self.0.rank {
            COMPUTED_RANK => self.0.text.hash(hasher),
            rank => rank.hash(hasher),
        }
    }
}

impl std::fmt::Debug for Symbol {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.text.fmt(formatter)
    }
}

/// The symbols of one specification.
#[derive(Clone, Debug, Default)]
pub struct SymbolTable {
    symbols: HashMap<Box<str>, Symbol>,
}

impl SymbolTable {
    /// Gives `text` the next rank unless it has one.
    pub fn declare_symbol(&mut self, text: &str) -> Symbol {
        if let Some(symbol) = self.symbols.get(text) {
            return symbol.clone();
        }
        let symbol = Symbol::new(self.symbols.len() as u32, text);
        self.symbols.insert(text.into(), symbol.clone());
        symbol
    }

    /// Text that was not declared sorts alphabetically after all declared text.
    pub fn get_symbol(&self, text: &str) -> Symbol {
        let declared = self.symbols.get(text).cloned();
        declared.unwrap_or_else(|| Symbol::new(COMPUTED_RANK, text))
    }
}
