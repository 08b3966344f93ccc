//! Checked access to values of one kind.

use std::fmt::{self, Display, Write};
use std::sync::Arc;

use crate::{Builtin, Diagnostic, Result, TREE_SIZE_LIMIT, Value};

/// Characters of a value that an error message shows.
const VALUE_CHARACTERS: usize = 120;

/// Fails, and so ends the formatting, at the first character beyond its capacity.
struct BoundedWriter {
    text: String,
    free_count: usize,
}

impl Write for BoundedWriter {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for character in text.chars() {
            self.free_count = self.free_count.checked_sub(1).ok_or(fmt::Error)?;
            self.text.push(character);
        }
        Ok(())
    }
}

/// Formats the first `max_length` characters of `item`, whose whole text may be huge.
pub fn abbreviate_text(item: impl Display, max_length: usize) -> String {
    format_bounded(item, max_length).unwrap_or_else(|prefix| prefix + "...")
}

/// Fails with the first `max_length` characters if `item` has more.
fn format_bounded(item: impl Display, max_length: usize) -> std::result::Result<String, String> {
    let mut writer = BoundedWriter {
        text: String::new(),
        free_count: max_length,
    };
    match write!(writer, "{item}") {
        Ok(()) => Ok(writer.text),
        Err(_) => Err(writer.text),
    }
}

impl Value {
    /// The value as text for an error message.
    pub fn abbreviate(&self) -> String {
        abbreviate_text(self, VALUE_CHARACTERS)
    }

    #[cold]
    pub fn report_expected(&self, expected: &str) -> Box<Diagnostic> {
        let message = format!("expected {expected}, found {}", self.abbreviate());
        Diagnostic::invalid(None, message)
    }

    pub fn expect_bool(&self) -> Result<bool> {
        match self {
            Self::Bool(value) => Ok(*value),
            _ => Err(self.report_expected("TRUE or FALSE")),
        }
    }

    pub fn expect_int(&self) -> Result<i32> {
        match self {
            Self::Int(value) => Ok(*value),
            _ => Err(self.report_expected("an integer")),
        }
    }

    pub fn expect_set(&self) -> Result<&Arc<[Value]>> {
        match self {
            Self::Set(elements) => Ok(elements),
            _ => Err(self.report_expected("a set")),
        }
    }

    pub fn expect_sequence(&self) -> Result<&Arc<[Value]>> {
        match self {
            Self::Tuple(elements) => Ok(elements),
            _ => Err(self.report_expected("a sequence")),
        }
    }

    pub fn expect_domain(&self) -> Result<Arc<[Value]>> {
        self.get_domain()
            .ok_or_else(|| self.report_expected("a function"))
    }
}

/// Returns the text of `value`, the result of `builtin`, which is `a..b` where TLC has an interval.
pub fn format_value(builtin: Option<Builtin>, value: &Value) -> Result<String> {
    if let Value::Set(elements) = value
        && let (Some(Value::Int(low)), Some(Value::Int(high))) = (elements.first(), elements.last())
        && (builtin == Some(Builtin::Range)
            || builtin == Some(Builtin::Domain) && (*low, *high as usize) == (1, elements.len()))
    {
        return Ok(format!("{low}..{high}"));
    }
    format_bounded(value, TREE_SIZE_LIMIT).map_err(|_| {
        let feature = format!("ToString of more than {TREE_SIZE_LIMIT} characters");
        Diagnostic::unsupported(None, feature)
    })
}
