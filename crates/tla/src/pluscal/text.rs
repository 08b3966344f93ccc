//! Generated text that keeps its alignment when it is concatenated, and knows its origin in the algorithm.

use std::ops::{Add, Range};

use crate::Span;

/// The column after which a list continues on the next line.
const LIST_WIDTH: usize = 60;

#[derive(Clone, Default)]
pub struct Text {
    lines: Vec<Line>,
}

#[derive(Clone, Default)]
struct Line {
    indentation: usize,
    segments: Vec<(String, Option<Span>)>,
    /// Of the segments, in the columns of the lexer.
    width: usize,
}

impl From<&str> for Text {
    fn from(text: &str) -> Self {
        let line = Line {
            indentation: 0,
            segments: vec![(text.to_owned(), None)],
            width: text.encode_utf16().count(),
        };
        Self { lines: vec![line] }
    }
}

impl From<String> for Text {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

/// Continues the last line with the right operand, all of whose lines move by the same distance.
impl<T: Into<Text>> Add<T> for Text {
    type Output = Self;

    fn add(mut self, other: T) -> Self {
        let (column, mut lines) = (self.get_end_column(), other.into().lines.into_iter());
        if let Some(last) = self.lines.last_mut()
            && let Some(first) = lines.next()
        {
            (last.segments)
                .extend((first.indentation > 0).then(|| (" ".repeat(first.indentation), None)));
            last.segments.extend(first.segments);
            last.width += first.indentation + first.width;
        }
        self.lines.extend(lines.map(|line| Line {
            indentation: line.indentation + column,
            ..line
        }));
        self
    }
}

impl Text {
    /// Puts each of `items` below the previous one.
    pub fn stack_items(items: impl IntoIterator<Item = Self>) -> Self {
        let lines = items.into_iter().flat_map(|it| it.lines).collect();
        Self { lines }
    }

    pub fn create_bulleted_list(bullet: &str, items: impl IntoIterator<Item = Self>) -> Self {
        Self::stack_items(items.into_iter().map(|it| Self::from(bullet) + " " + it))
    }

    /// Puts `separator` and a space or a line break between `items`.
    pub fn join_items(items: impl IntoIterator<Item = impl Into<Self>>, separator: &str) -> Self {
        let joined = items.into_iter().map(Into::into).reduce(|text, item| {
            match text.get_end_column() > LIST_WIDTH {
                true => (text + separator).start_line(0) + item,
                false => text + separator + " " + item,
            }
        });
        joined.unwrap_or_default()
    }

    pub fn start_line(mut self, indentation: usize) -> Self {
        self.lines.push(Line {
            indentation,
            ..Line::default()
        });
        self
    }

    pub fn get_end_column(&self) -> usize {
        self.lines.last().map_or(0, |it| it.indentation + it.width)
    }

    pub fn parenthesize(self) -> Self {
        Self::from("(") + self + ")"
    }

    /// Gives `origin` to the segments that have none.
    pub fn set_origin(mut self, origin: Span) -> Self {
        for (_, segment_origin) in self.lines.iter_mut().flat_map(|it| &mut it.segments) {
            segment_origin.get_or_insert(origin);
        }
        self
    }

    /// Appends the lines to `output`. Returns the range in `output` of each segment that has an origin.
    pub fn write_lines(&self, output: &mut String, line_ending: &str) -> Vec<(Range<usize>, Span)> {
        let mut origins = Vec::new();
        for line in &self.lines {
            if line.width > 0 {
                output.extend(std::iter::repeat_n(' ', line.indentation));
            }
            for (text, origin) in &line.segments {
                origins.extend(origin.map(|it| (output.len()..output.len() + text.len(), it)));
                output.push_str(text);
            }
            output.push_str(line_ending);
        }
        origins
    }
}
