//! A translation that is inserted into the text of a file.

use std::ops::Range;

use crate::Span;

#[derive(Clone, Debug)]
pub struct Insertion {
    pub file: u32,
    /// In the new text.
    pub range: Range<usize>,
    /// Ranges of the new text in ascending order, each with the part of the algorithm that it translates.
    pub(super) origins: Vec<(Range<usize>, Span)>,
}

impl Insertion {
    /// If `span` starts in the translation, returns the part of the algorithm that it translates.
    pub fn find_origin(&self, span: Span) -> Option<Span> {
        let (start, end) = (span.start as usize, span.end as usize);
        if span.file != self.file || !self.range.contains(&start) {
            return None;
        }
        let index = self.origins.partition_point(|it| it.0.end <= start);
        let (_, first) = *self.origins.get(index).or(self.origins.last())?;
        let covered = self.origins[index..]
            .iter()
            .take_while(|it| it.0.start < end);
        let end = covered.map(|it| it.1.end).fold(first.end, u32::max);
        Some(Span { end, ..first })
    }
}

/// Returns the 1-based line of `span` in the file as it is stored, whose `text` may have one of `insertions`.
pub fn find_line_number(text: &str, insertions: &[Insertion], span: Span) -> u32 {
    let count_line_feeds =
        |range: Range<usize>| text[range].bytes().filter(|&it| it == b'\n').count() as u32;
    let insertion = insertions.iter().find(|it| it.file == span.file);
    let start = insertion
        .and_then(|it| it.find_origin(span))
        .unwrap_or(span)
        .start as usize;
    let preceding = insertion
        .map(|it| it.range.clone())
        .filter(|it| it.end <= start);
    count_line_feeds(0..start) - preceding.map_or(0, count_line_feeds) + 1
}
