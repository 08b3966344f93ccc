//! Compares a value with its text from another version of the model.

use crate::{Notation, Value};

impl Value {
    /// Whether `text` is [`Self::format_text`], except for the order within sets, records and functions.
    /// In TLA+, that order depends on where each string first occurs in the source.
    pub(crate) fn has_text(&self, text: &str, notation: Notation) -> bool {
        let own_text = self.format_text(notation);
        own_text == text
            || own_text.len() == text.len()
                && sort_collections(text).is_some_and(|it| Some(it) == sort_collections(&own_text))
    }
}

/// Sorts the items within each `{}`, `[]` and `()` of `text`. Returns `None` if it is not balanced.
fn sort_collections(text: &str) -> Option<String> {
    // The items of each open collection, outermost first.
    let mut collections = vec![vec![String::new()]];
    let mut rest = text;
    while let Some(token) = find_token(rest) {
        rest = &rest[token.len()..];
        let items = collections.last_mut()?;
        match token {
            ", " | " @@ " => items.push(String::new()),
            "{" | "[" | "(" | "<<" => {
                items.last_mut()?.push_str(token);
                collections.push(vec![String::new()]);
            }
            "}" | "]" | ")" | ">>" => {
                let mut items = collections.pop()?;
                if token != ">>" {
                    items.sort_unstable();
                }
                *collections.last_mut()?.last_mut()? += &(items.join(", ") + token);
            }
            _ => items.last_mut()?.push_str(token),
        }
    }
    (rest.is_empty() && collections.len() == 1).then(|| collections[0].join(", "))
}

/// Returns the string literal, the delimiter or the character at the start of `text`.
fn find_token(text: &str) -> Option<&str> {
    if let Some(content) = text.strip_prefix('"') {
        let mut is_escaped = false;
        let length = content.bytes().position(|byte| {
            let is_end = byte == b'"' && !is_escaped;
            is_escaped = byte == b'\\' && !is_escaped;
            is_end
        })?;
        return Some(&text[..length + 2]);
    }
    let delimiter = [", ", " @@ ", "<<", ">>"]
        .into_iter()
        .find(|it| text.starts_with(it));
    delimiter.or_else(|| Some(&text[..text.chars().next()?.len_utf8()]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unordered_collections_are_sorted() {
        for (left, right, expected) in [
            (
                "{[a |-> 1, b |-> {2, 3}], 4}",
                "{4, [b |-> {3, 2}, a |-> 1]}",
                true,
            ),
            (
                "<<(a :> <<1>> @@ b :> 2)>>",
                "<<(b :> 2 @@ a :> <<1>>)>>",
                true,
            ),
            ("[a |-> 1, b |-> 2]", "[a |-> 2, b |-> 1]", false),
            ("{<<1, 2>>}", "{<<2, 1>>}", false),
            (r#"{"\", a, b, \""}"#, r#"{"\", b, a, \""}"#, false),
        ] {
            let [left, right] = [left, right].map(|text| sort_collections(text).unwrap());
            assert_eq!(left == right, expected, "{left} {right}");
        }
    }
}
