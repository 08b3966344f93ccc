//! The lines of a batch, which other threads parse ahead of the one that applies them.

use std::ops::Range;
use std::sync::OnceLock;

use rayon::prelude::*;

use super::CHUNK_LINES;
use super::event::{Event, Names};
use super::lines::{ParsedLine, parse_line};

/// `None` for a line that says nothing about the model.
type Resolved<'a> = Result<Option<Event<'a>>, String>;

/// One list per chunk of lines. The first thread that needs a list computes it.
pub(super) type Chunks<T> = Vec<OnceLock<Vec<T>>>;

pub(super) fn create_chunks<T>(line_count: usize) -> Chunks<T> {
    (0..line_count.div_ceil(CHUNK_LINES))
        .map(|_| OnceLock::new())
        .collect()
}

pub(super) struct EventBatch<'a, 'text> {
    pub names: &'a Names<'a>,
    pub texts: &'a [&'text [u8]],
    pub lines: &'a Chunks<ParsedLine<'text>>,
    pub events: Chunks<Resolved<'a>>,
}

impl<'a, 'text> EventBatch<'a, 'text> {
    fn resolve_chunk(&self, index: usize) -> (&'a [ParsedLine<'text>], &[Resolved<'a>]) {
        let texts = self
            .texts
            .iter()
            .skip(index * CHUNK_LINES)
            .take(CHUNK_LINES);
        let lines = self.lines[index].get_or_init(|| texts.map(|text| parse_line(text)).collect());
        let resolve_line = |line| self.names.resolve_parsed_line(line);
        (
            lines,
            self.events[index].get_or_init(|| lines.iter().map(resolve_line).collect()),
        )
    }

    /// Resolves all chunks on the threads of the pool, roughly in order.
    pub fn resolve_chunks(&self) {
        (0..self.lines.len())
            .par_bridge()
            .for_each(|index| _ = self.resolve_chunk(index));
    }

    pub fn list_lines(
        &self,
        chunks: Range<usize>,
    ) -> impl Iterator<Item = (&'a ParsedLine<'text>, &Resolved<'a>)> + Clone {
        chunks.flat_map(|index| {
            let (lines, events) = self.resolve_chunk(index);
            lines.iter().zip(events)
        })
    }

    /// Lists the events before the first invalid line of `chunks`, each with the index of its line.
    pub fn list_events(
        &self,
        chunks: Range<usize>,
    ) -> impl Iterator<Item = (usize, &Event<'a>)> + Clone {
        let indexes = chunks.start * CHUNK_LINES..;
        let events = self
            .list_lines(chunks)
            .map_while(|(_, event)| event.as_ref().ok());
        (indexes.zip(events)).filter_map(|(index, event)| Some((index, event.as_ref()?)))
    }

    pub fn has_invalid_line(&self, chunk: usize) -> bool {
        self.resolve_chunk(chunk).1.iter().any(Result::is_err)
    }
}
