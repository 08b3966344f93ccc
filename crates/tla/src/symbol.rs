//! Interned strings and model value names, in TLC's order.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::hash::{Hash, Hasher};
use std::sync::{LazyLock, Mutex};

#[derive(PartialEq, Eq, PartialOrd, Ord, Hash)]
struct SymbolData {
    rank: u32,
    text: Box<str>,
}

/// The rank of text that is computed at run time and occurs in no source file.
const COMPUTED_RANK: u32 = u32::MAX;

/// Text with its rank of first appearance, which determines the result of `CHOOSE`.
///
/// Symbols live as long as the process, so that threads copy them without reference counting.
#[derive(Clone, Copy)]
pub struct Symbol(&'static SymbolData);

impl Symbol {
    fn intern(rank: u32, text: &str) -> Self {
        static POOL: LazyLock<Mutex<HashSet<&SymbolData>>> = LazyLock::new(Mutex::default);
        let data = SymbolData {
            rank,
            text: text.into(),
        };
        let mut pool = POOL.lock().expect("interning does not panic");
        Self(pool.get(&data).copied().unwrap_or_else(|| {
            let leaked = &*Box::leak(Box::new(data));
            pool.insert(leaked);
            leaked
        }))
    }

    pub fn as_str(self) -> &'static str {
        &self.0.text
    }

    /// Returns the type of a model value with this name: `A` for `A_1`.
    pub fn get_model_type(self) -> Option<u8> {
        match self.as_str().as_bytes() {
            [model_type, b'_', _, ..] => Some(*model_type),
            _ => None,
        }
    }
}

impl PartialEq for Symbol {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Eq for Symbol {}

impl Ord for Symbol {
    fn cmp(&self, other: &Self) -> Ordering {
        if self == other {
            return Ordering::Equal;
        }
        self.0.cmp(other.0)
    }
}

impl PartialOrd for Symbol {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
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
    symbols: HashMap<&'static str, Symbol>,
}

impl SymbolTable {
    /// Gives `text` the next rank unless it has one.
    pub fn declare_symbol(&mut self, text: &str) -> Symbol {
        if let Some(symbol) = self.symbols.get(text) {
            return *symbol;
        }
        let symbol = Symbol::intern(self.symbols.len() as u32, text);
        self.symbols.insert(symbol.as_str(), symbol);
        symbol
    }

    /// Text that was not declared sorts alphabetically after all declared text.
    pub fn get_symbol(&self, text: &str) -> Symbol {
        let declared = self.symbols.get(text).copied();
        declared.unwrap_or_else(|| Symbol::intern(COMPUTED_RANK, text))
    }
}
