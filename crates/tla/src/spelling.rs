//! Recognizes a misspelled name.

/// The edit distance takes quadratic time, so longer names are compared only for their case.
const MAX_COMPARED_LENGTH: usize = 100;

/// Whether the names are equal apart from case and underscores, or differ by one edit in three characters
/// or more, or by two in eight or more.
pub(crate) fn is_similar_name(first: &str, second: &str) -> bool {
    let [first, second] = [first, second].map(|name| name.to_lowercase().replace(['_', '-'], ""));
    match first.len().max(second.len()) {
        3..8 => strsim::osa_distance(&first, &second) <= 1,
        8..=MAX_COMPARED_LENGTH => strsim::osa_distance(&first, &second) <= 2,
        _ => first == second,
    }
}

/// Whether `word` may be a misspelling of `name`, and is neither just numbered differently nor its opposite.
pub(crate) fn is_misspelling(word: &str, name: &str) -> bool {
    let is_opposite = is_negation(word, name) || is_negation(name, word);
    !has_same_stem(word, name) && !is_opposite && is_similar_name(word, name)
}

/// Whether `word` is `name` apart from case, or a misspelling of it.
pub(crate) fn is_near_miss(word: &str, name: &str) -> bool {
    word.eq_ignore_ascii_case(name) || is_misspelling(word, name)
}

/// Whether the names are equal apart from their digits.
pub(crate) fn has_same_stem(first: &str, second: &str) -> bool {
    let remove_digits = |name: &str| name.replace(|it: char| it.is_ascii_digit(), "");
    remove_digits(first) == remove_digits(second)
}

/// As `unordered` is of `ordered`, and `async` of `sync`.
fn is_negation(word: &str, positive: &str) -> bool {
    let positive = positive.to_lowercase();
    match word.to_lowercase().strip_suffix(&positive) {
        Some("a") => positive.starts_with("sy"),
        prefix => matches!(prefix, Some("un" | "in" | "no")),
    }
}
