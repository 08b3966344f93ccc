//! Splits a log into lines, and parses them.

use std::io::{self, BufRead, BufReader, Read};

use memchr::memchr;

use super::keys::Line;

const MAX_LINE_BYTES: usize = 16 << 20;
const BUFFER_BYTES: usize = 4 << 20;
const MAX_BATCH_LINES: usize = 4_096;

pub(super) struct LineReader<R> {
    reader: BufReader<R>,
    bytes: Vec<u8>,
    line_count: u64,
}

/// The number of a line, and that line and the following ones with their line ends.
type EventBatch<'a> = (u64, Vec<&'a [u8]>);

pub(super) enum ParsedLine<'a> {
    Object(Line<'a>),
    Blank,
    /// The log ends within the object.
    Truncated,
    Malformed(String),
}

impl<R: Read> LineReader<R> {
    pub fn new(log: R) -> Self {
        Self {
            reader: BufReader::with_capacity(BUFFER_BYTES, log),
            bytes: Vec::new(),
            line_count: 0,
        }
    }

    /// Waits for one line, and adds those that have already arrived. Returns `None` at the end.
    pub fn read_batch(&mut self) -> io::Result<Option<EventBatch<'_>>> {
        self.bytes.clear();
        let mut ranges = Vec::new();
        while ranges.is_empty()
            || (ranges.len() < MAX_BATCH_LINES && memchr(b'\n', self.reader.buffer()).is_some())
        {
            let start = self.bytes.len();
            if (self.reader.by_ref().take(MAX_LINE_BYTES as u64))
                .read_until(b'\n', &mut self.bytes)?
                == 0
            {
                return Ok(None);
            }
            ranges.push(start..self.bytes.len());
        }
        let first_number = self.line_count + 1;
        self.line_count += ranges.len() as u64;
        Ok(Some((
            first_number,
            ranges.into_iter().map(|range| &self.bytes[range]).collect(),
        )))
    }
}

pub(super) fn parse_line(bytes: &[u8]) -> ParsedLine<'_> {
    // A log that ends within a UTF-16 code unit is decoded to this suffix.
    let complete_bytes = bytes.strip_suffix("\u{fffd}".as_bytes());
    let content = complete_bytes.unwrap_or(bytes).trim_ascii_end();
    match content.trim_ascii_start().first() {
        _ if bytes.len() >= MAX_LINE_BYTES => {
            ParsedLine::Malformed(format!("it has {} MiB or more", MAX_LINE_BYTES >> 20))
        }
        None if complete_bytes.is_some() => ParsedLine::Truncated,
        None => ParsedLine::Blank,
        Some(b'{') => match parse_object(content) {
            Ok(line) => ParsedLine::Object(line),
            Err(error)
                if !bytes.ends_with(b"\n") && (error.is_eof() || ends_within_number(content)) =>
            {
                ParsedLine::Truncated
            }
            Err(error) => {
                let message = error.to_string();
                let cause = message.split(" at line ").next().unwrap_or_default();
                ParsedLine::Malformed(format!(
                    "invalid JSON at column {}: {cause}",
                    error.column()
                ))
            }
        },
        Some(_) => ParsedLine::Malformed("expected a JSON object".to_owned()),
    }
}

/// The parser reports a syntax error, not the end of the input, if it skips a number such as `1.`.
fn ends_within_number(bytes: &[u8]) -> bool {
    parse_object(&[bytes, b"0"].concat()).is_err_and(|error| error.is_eof())
}

/// One test for UTF-8 is faster than one per string. An ignored key may hold any bytes.
fn parse_object(bytes: &[u8]) -> serde_json::Result<Line<'_>> {
    str::from_utf8(bytes).map_or_else(|_| serde_json::from_slice(bytes), serde_json::from_str)
}
