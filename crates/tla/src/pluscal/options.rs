//! The options of a translation.

use itertools::Itertools;

use super::algorithm::Fairness;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FairnessOption {
    /// `wf` or `sf`: that of each process which is not declared `fair`.
    Processes(Fairness),
    /// `wfNext`.
    Next,
    /// `nof`.
    None,
}

#[derive(Default)]
pub struct Options {
    pub fairness: Option<FairnessOption>,
    pub adds_labels: bool,
    pub label_prefix: Option<String>,
    /// `noDoneDisjunct`: termination is a deadlock.
    pub omits_final_stuttering: bool,
}

impl Options {
    /// Of several options for fairness, the first applies.
    pub fn parse_words<'a>(words: impl IntoIterator<Item = &'a str>) -> Result<Self, String> {
        let (mut options, mut words, mut checks_termination) =
            (Self::default(), words.into_iter(), false);
        while let Some(word) = words.next() {
            let mut read_value = || {
                words
                    .next()
                    .ok_or(format!("the PlusCal option `{word}` needs a value"))
            };
            let mut set_fairness = |fairness| _ = options.fairness.get_or_insert(fairness);
            match word.trim_start_matches('-') {
                "wf" => set_fairness(FairnessOption::Processes(Fairness::Weak)),
                "sf" => set_fairness(FairnessOption::Processes(Fairness::Strong)),
                "wfNext" => set_fairness(FairnessOption::Next),
                "nof" => set_fairness(FairnessOption::None),
                "termination" => checks_termination = true,
                "label" | "reportLabels" => options.adds_labels = true,
                "labelRoot" => options.label_prefix = Some(read_value()?.to_owned()),
                "noDoneDisjunct" => options.omits_final_stuttering = true,
                "lineWidth" | "version" => _ = read_value()?,
                "nocfg" | "unixEOL" => {}
                _ => return Err(format!("`{word}` is no PlusCal option")),
            }
        }
        let default = checks_termination.then_some(FairnessOption::Processes(Fairness::Weak));
        options.fairness = options.fairness.or(default);
        Ok(options)
    }
}

/// Whether `file_text` has the option `termination`.
pub fn has_termination_option(file_text: &str) -> bool {
    find_option_words(file_text).is_some_and(|(_, mut words)| words.any(|it| it == "termination"))
}

/// Returns the offset of the list in parentheses after the first occurrence of the words `PlusCal options`,
/// and its words.
pub fn find_option_words(file_text: &str) -> Option<(usize, impl Iterator<Item = &str>)> {
    let words = file_text.split(|it: char| !it.is_alphanumeric() && it != '_');
    let mut pairs = words.filter(|it| !it.is_empty()).tuple_windows();
    let (_, word) = pairs.find(|&it| it == ("PlusCal", "options"))?;
    let end = word.as_ptr().addr() - file_text.as_ptr().addr() + word.len();
    let list = file_text[end..]
        .trim_start()
        .strip_prefix('(')?
        .split(')')
        .next()?;
    let words = list.split(|it: char| !it.is_alphanumeric() && !matches!(it, '_' | '.'));
    Some((end, words.filter(|it| !it.is_empty())))
}
