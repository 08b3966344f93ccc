//! The entries of a shard by level, in memory or in the shard's segment file.
//!
//! A level is cut into *chunks*. A segment holds one record per chunk: its header, and its encoded
//! entries.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::directory::Importance;
use super::record_file::RecordFile;
use crate::Tally;
use crate::error::RoundResult;
use crate::space::StateSpace;

const MAX_CHUNK_WORDS: usize = 1 << 13;
/// Chunks are written together until they have this size.
const WRITE_BYTES: usize = 1 << 18;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkHeader {
    pub level: u32,
    pub entry_count: u32,
    /// In the last chunk of a level, the states of the shard through that level.
    pub total: Option<Tally>,
}

/// Lets any thread read a chunk without the shard's lock.
#[derive(Clone)]
pub enum ChunkSource {
    Packed(Arc<[u64]>),
    Saved(Arc<RecordFile>, u64),
}

/// Some entries of a chunk.
#[derive(Clone)]
pub struct ChunkSlice {
    pub source: ChunkSource,
    pub range: Range<usize>,
}

impl ChunkSlice {
    /// Overwrites `entries`.
    pub fn read_entries<S: StateSpace>(
        &self,
        space: &S,
        context: &mut S::Context,
        entries: &mut Vec<u64>,
    ) -> RoundResult {
        entries.clear();
        match &self.source {
            ChunkSource::Packed(packed) => {
                space.unpack_entries(context, packed, self.range.clone(), entries);
            }
            ChunkSource::Saved(segment, offset) => {
                read_chunk(space, context, segment, &mut offset.clone(), entries)?;
            }
        }
        Ok(())
    }
}

fn read_chunk<S: StateSpace>(
    space: &S,
    context: &mut S::Context,
    segment: &RecordFile,
    offset: &mut u64,
    entries: &mut Vec<u64>,
) -> RoundResult<ChunkHeader> {
    let record = segment.read_record(offset)?;
    let (header, bytes) = postcard::take_from_bytes(&record).map_err(io::Error::other)?;
    space.decode_entries(context, bytes, entries)?;
    Ok(header)
}

struct Chunk {
    header: ChunkHeader,
    /// `None` once evicted.
    packed: Option<Arc<[u64]>>,
    /// The offset of its record, once saved.
    offset: u64,
}

pub struct History {
    chunks: Vec<Chunk>,
    saved_count: usize,
    evicted_count: usize,
    packed_bytes: usize,
    entry_count: u64,
    pub segment: Option<RecordFile>,
}

impl History {
    pub fn new(segment: Option<RecordFile>) -> Self {
        Self {
            chunks: Vec::new(),
            saved_count: 0,
            evicted_count: 0,
            packed_bytes: 0,
            entry_count: 0,
            segment,
        }
    }

    pub fn get_entry_count(&self) -> u64 {
        self.entry_count
    }

    pub fn count_entries(&self, chunks: Range<usize>) -> u64 {
        let counts = self.chunks[chunks].iter().map(|it| it.header.entry_count);
        counts.map(u64::from).sum()
    }

    pub fn get_packed_bytes(&self) -> usize {
        self.packed_bytes
    }

    pub fn get_byte_count(&self) -> usize {
        self.packed_bytes + self.chunks.capacity() * size_of::<Chunk>()
    }

    /// Returns the number of chunks of the levels below `level`.
    pub fn count_chunks_below(&self, level: u32) -> usize {
        match self.chunks.last() {
            Some(last) if last.header.level < level => self.chunks.len(),
            _ => (self.chunks).partition_point(|chunk| chunk.header.level < level),
        }
    }

    pub fn get_chunk_level(&self, index: usize) -> u32 {
        self.chunks[index].header.level
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunks.len()
    }

    pub fn get_header(&self, index: usize) -> ChunkHeader {
        self.chunks[index].header
    }

    /// Returns the states of the levels below `level`.
    pub fn get_total_below(&self, level: u32) -> Tally {
        let last = self.chunks[..self.count_chunks_below(level)].last();
        last.and_then(|chunk| chunk.header.total)
            .unwrap_or_default()
    }

    /// Returns the first level that is not entirely saved.
    pub fn get_unsaved_level(&self) -> Option<u32> {
        Some(self.chunks.get(self.saved_count)?.header.level)
    }

    pub fn get_chunk(&self, index: usize) -> ChunkSlice {
        let chunk = &self.chunks[index];
        let source = match (&chunk.packed, &self.segment) {
            (Some(packed), _) => ChunkSource::Packed(Arc::clone(packed)),
            (None, Some(segment)) => ChunkSource::Saved(Arc::new(segment.clone()), chunk.offset),
            (None, None) => unreachable!("an evicted chunk has a segment"),
        };
        let range = 0..chunk.header.entry_count as usize;
        ChunkSlice { source, range }
    }

    pub fn list_chunks(&self, level: u32) -> Vec<ChunkSlice> {
        let indexes = self.count_chunks_below(level)..self.count_chunks_below(level + 1);
        indexes.map(|index| self.get_chunk(index)).collect()
    }

    /// Appends `entries`, whose states are `tally`, as a new level.
    pub fn push_level<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        level: u32,
        entries: &[u64],
        mut tally: Tally,
    ) {
        tally += self.get_total_below(level);
        let entry_length = space.get_entry_length();
        let mut chunks = entries.chunks(MAX_CHUNK_WORDS.next_multiple_of(entry_length));
        while let Some(entries) = chunks.next() {
            let header = ChunkHeader {
                level,
                entry_count: (entries.len() / entry_length) as u32,
                total: (chunks.len() == 0).then_some(tally),
            };
            self.push_chunk(header, space.pack_entries(context, entries), 0);
        }
    }

    fn push_chunk(&mut self, header: ChunkHeader, packed: Box<[u64]>, offset: u64) {
        self.packed_bytes += 8 * packed.len();
        self.entry_count += u64::from(header.entry_count);
        self.chunks.push(Chunk {
            header,
            packed: Some(packed.into()),
            offset,
        });
    }

    /// Removes the chunks from `chunk_count` on.
    pub fn truncate_chunks(&mut self, chunk_count: usize) {
        if let Some(segment) = self
            .segment
            .as_mut()
            .filter(|_| chunk_count < self.saved_count)
        {
            segment.length = self.chunks[chunk_count].offset;
        }
        for chunk in self.chunks.drain(chunk_count..) {
            self.packed_bytes -= chunk.packed.map_or(0, |packed| 8 * packed.len());
            self.entry_count -= u64::from(chunk.header.entry_count);
        }
        self.saved_count = self.saved_count.min(chunk_count);
        self.evicted_count = self.evicted_count.min(chunk_count);
    }

    /// Appends some of the unsaved chunks to the segment. After an error they stay unsaved.
    pub fn save_next_chunks<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        importance: Importance,
    ) -> RoundResult<io::Result<()>> {
        let (mut records, mut entries, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for index in self.saved_count..self.chunks.len() {
            let mut record =
                postcard::to_stdvec(&self.get_header(index)).expect("a header is serializable");
            self.get_chunk(index)
                .read_entries(space, context, &mut entries)?;
            space.encode_entries(context, &entries, &mut record)?;
            byte_count += record.len();
            records.push(record);
            if byte_count >= WRITE_BYTES {
                break;
            }
        }
        let Some(segment) = &mut self.segment else {
            return Ok(Err(io::ErrorKind::NotFound.into()));
        };
        Ok(segment.append_records(&records, importance).map(|offsets| {
            for offset in offsets {
                self.chunks[self.saved_count].offset = offset;
                self.saved_count += 1;
            }
        }))
    }

    pub fn has_evicted_chunks(&self) -> bool {
        self.evicted_count > 0
    }

    /// Frees the memory of the saved chunks.
    pub fn evict_chunks(&mut self) {
        for chunk in &mut self.chunks[self.evicted_count..self.saved_count] {
            self.packed_bytes -= chunk.packed.take().map_or(0, |packed| 8 * packed.len());
        }
        self.evicted_count = self.saved_count;
    }

    /// Adopts the next chunk of the segment, and overwrites `entries` with its entries.
    pub fn load_chunk<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        entries: &mut Vec<u64>,
    ) -> RoundResult<ChunkHeader> {
        let segment = (self.segment.as_mut()).ok_or(io::Error::from(io::ErrorKind::NotFound))?;
        let mut end = segment.length;
        entries.clear();
        let header = read_chunk(space, context, segment, &mut end, entries)?;
        let offset = std::mem::replace(&mut segment.length, end);
        self.push_chunk(header, space.pack_entries(context, entries), offset);
        self.saved_count += 1;
        Ok(header)
    }
}
