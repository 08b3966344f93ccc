//! Holds the output of finished runs outside the memory that later runs need.

use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;

use anyhow::{Context, Result};
use tempfile::SpooledTempFile;

const MAX_MEMORY_BYTES: usize = 4 << 20;

/// One text per case of a suite.
pub struct TextSpool {
    file: SpooledTempFile,
    /// The range of each text in `file`, or the text itself if `file` cannot hold it.
    entries: Vec<Result<Range<u64>, String>>,
}

impl TextSpool {
    pub fn new(case_count: usize) -> Self {
        Self {
            file: SpooledTempFile::new(MAX_MEMORY_BYTES),
            entries: vec![Err(String::new()); case_count],
        }
    }

    pub fn write_text(&mut self, case_index: usize, text: String) {
        let range = self.file.seek(SeekFrom::End(0)).and_then(|start| {
            self.file.write_all(text.as_bytes())?;
            Ok(start..start + text.len() as u64)
        });
        self.entries[case_index] = range.or(Err(text));
    }

    /// Returns the text of each case, which is empty if none was written.
    pub fn read_texts(mut self) -> Result<Vec<String>> {
        let mut read_text = |range: Range<u64>| {
            self.file.seek(SeekFrom::Start(range.start))?;
            std::io::read_to_string((&mut self.file).take(range.end - range.start))
        };
        let texts: std::io::Result<_> = self
            .entries
            .into_iter()
            .map(|entry| entry.map_or_else(Ok, &mut read_text))
            .collect();
        texts.context("cannot read a temporary file")
    }
}
