//! Holds the output of finished runs outside the memory that later runs need.

use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;

use anyhow::{Context, Result};
use tempfile::SpooledTempFile;

const MAX_MEMORY_BYTES: usize = 4 << 20;

/// One text per case of a suite.
pub struct TextSpool {
    file: SpooledTempFile,
    byte_ranges: Vec<Range<u64>>,
}

impl TextSpool {
    pub fn new(case_count: usize) -> Self {
        Self {
            file: SpooledTempFile::new(MAX_MEMORY_BYTES),
            byte_ranges: vec![Range::default(); case_count],
        }
    }

    pub fn write_text(&mut self, case_index: usize, text: &str) -> Result<()> {
        let start = self.file.seek(SeekFrom::End(0))?;
        (self.file.write_all(text.as_bytes())).context("cannot write a temporary file")?;
        self.byte_ranges[case_index] = start..start + text.len() as u64;
        Ok(())
    }

    /// Returns the text of each case, which is empty if none was written.
    pub fn read_texts(mut self) -> Result<Vec<String>> {
        let read_text = |range: Range<u64>| {
            self.file.seek(SeekFrom::Start(range.start))?;
            std::io::read_to_string((&mut self.file).take(range.end - range.start))
        };
        let texts: std::io::Result<_> = self.byte_ranges.into_iter().map(read_text).collect();
        texts.context("cannot read a temporary file")
    }
}
