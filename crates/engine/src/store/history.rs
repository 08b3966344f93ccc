//! The entries of a shard by level, in memory or in the shard's segment file.
//!
//! A level is cut into *chunks*. A segment holds one record per chunk: its header, and its encoded
//! entries.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::chunk_index::{Chunk, ChunkHeader, ChunkIndex};
use super::directory::Importance;
use super::record_file::RecordFile;
use crate::CountChecksum;
use crate::error::RoundResult;
use crate::space::StateSpace;

const MAX_CHUNK_WORDS: usize = 1 << 13;
/// Bounds the words of a chunk's states, which can be far more than those of its entries.
const MAX_UNPACKED_WORDS: usize = 1 << 17;
/// The reference counts of a packed chunk.
const ALLOCATION_BYTES: usize = 16;
/// Chunks are written together until they have this size.
const WRITE_BYTES: usize = 1 << 18;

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

fn count_packed_bytes(packed: &[u64]) -> usize {
    ALLOCATION_BYTES + size_of_val(packed)
}

pub struct History {
    chunks: ChunkIndex,
    saved_count: usize,
    evicted_count: usize,
    packed_bytes: usize,
    pub segment: Option<RecordFile>,
}

impl History {
    pub fn new(segment: Option<RecordFile>, index_file: Option<RecordFile>) -> Self {
        Self {
            chunks: ChunkIndex::new(index_file),
            saved_count: 0,
            evicted_count: 0,
            packed_bytes: 0,
            segment,
        }
    }

    pub fn get_entry_count(&self) -> u64 {
        (self.chunks.get_last_chunk()).map_or(0, |chunk| chunk.cumulative_entry_count)
    }

    pub fn get_packed_bytes(&self) -> usize {
        self.packed_bytes
    }

    pub fn get_byte_count(&self) -> usize {
        self.packed_bytes + self.chunks.get_byte_count()
    }

    /// Returns the number of chunks of the levels below `level`.
    pub fn count_chunks_below(&self, level: u32) -> io::Result<usize> {
        self.chunks.count_chunks_below(level)
    }

    pub fn get_chunk_level(&self, index: usize) -> io::Result<u32> {
        Ok(self.chunks.read_chunk(index)?.header.level)
    }

    pub fn get_last_level(&self) -> Option<u32> {
        Some(self.chunks.get_last_chunk()?.header.level)
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunks.get_chunk_count()
    }

    /// Returns the last chunk of the levels below `level`.
    fn find_chunk_below(&self, level: u32) -> io::Result<Option<Chunk>> {
        let index = self.count_chunks_below(level)?.checked_sub(1);
        index.map(|index| self.chunks.read_chunk(index)).transpose()
    }

    pub fn count_entries_below(&self, level: u32) -> io::Result<u64> {
        Ok((self.find_chunk_below(level)?).map_or(0, |chunk| chunk.cumulative_entry_count))
    }

    /// Returns the states of the levels below `level`.
    pub fn get_total_below(&self, level: u32) -> io::Result<CountChecksum> {
        let total = (self.find_chunk_below(level)?).and_then(|chunk| chunk.header.total);
        Ok(total.unwrap_or_default())
    }

    /// Returns the states of all levels.
    pub fn get_total(&self) -> CountChecksum {
        let total = (self.chunks.get_last_chunk()).and_then(|chunk| chunk.header.total);
        total.unwrap_or_default()
    }

    /// Returns the first level that is not entirely saved.
    pub fn get_unsaved_level(&self) -> Option<u32> {
        let chunk = self.chunks.get_resident_chunk(self.saved_count)?;
        Some(chunk.header.level)
    }

    pub fn get_chunk(&self, index: usize) -> io::Result<ChunkSlice> {
        let chunk = self.chunks.read_chunk(index)?;
        let source = match (chunk.packed, &self.segment) {
            (Some(packed), _) => ChunkSource::Packed(packed),
            (None, Some(segment)) => ChunkSource::Saved(Arc::new(segment.clone()), chunk.offset),
            (None, None) => unreachable!("an evicted chunk has a segment"),
        };
        let range = 0..chunk.header.entry_count as usize;
        Ok(ChunkSlice { source, range })
    }

    pub fn list_chunks(&self, level: u32) -> io::Result<Vec<ChunkSlice>> {
        let indexes = self.count_chunks_below(level)?..self.count_chunks_below(level + 1)?;
        indexes.map(|index| self.get_chunk(index)).collect()
    }

    /// Iterates over the chunks in memory from `first_index` on, each with its entry count.
    pub fn iterate_packed_chunks(
        &self,
        first_index: usize,
    ) -> impl Iterator<Item = (&[u64], usize)> {
        (first_index.max(self.evicted_count)..).map_while(|index| {
            let chunk = self.chunks.get_resident_chunk(index)?;
            Some((chunk.packed.as_deref()?, chunk.header.entry_count as usize))
        })
    }

    /// Appends `entries` to `level`, which is the last level or a new one. `total` is given with the last
    /// entries of a level, and has the states of the history through that level.
    pub fn push_entries<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        level: u32,
        entries: &[u64],
        total: Option<CountChecksum>,
    ) {
        let entry_length = space.get_entry_length();
        let word_count = space.get_compiled().get_description().word_count;
        let chunk_length =
            (MAX_CHUNK_WORDS.div_ceil(entry_length)).min(MAX_UNPACKED_WORDS.div_ceil(word_count));
        let mut chunks = entries.chunks(chunk_length * entry_length);
        while let Some(entries) = chunks.next() {
            let header = ChunkHeader {
                level,
                entry_count: (entries.len() / entry_length) as u32,
                total: total.filter(|_| chunks.len() == 0),
            };
            self.push_chunk(header, space.pack_entries(context, entries), 0);
        }
    }

    fn push_chunk(&mut self, header: ChunkHeader, packed: Box<[u64]>, offset: u64) {
        self.packed_bytes += count_packed_bytes(&packed);
        self.chunks.push_chunk(Chunk {
            header,
            packed: Some(packed.into()),
            offset,
            cumulative_entry_count: self.get_entry_count() + u64::from(header.entry_count),
        });
    }

    /// Removes the chunks from `chunk_count` on.
    pub fn truncate_chunks(&mut self, chunk_count: usize) -> io::Result<()> {
        let first_removed =
            (chunk_count < self.saved_count).then(|| self.chunks.read_chunk(chunk_count));
        let first_removed = first_removed.transpose()?;
        let removed = self.iterate_packed_chunks(chunk_count);
        let removed_bytes: usize = removed.map(|(packed, _)| count_packed_bytes(packed)).sum();
        self.chunks.truncate_chunks(chunk_count)?;
        if let (Some(segment), Some(chunk)) = (&mut self.segment, first_removed) {
            segment.length = chunk.offset;
        }
        self.packed_bytes -= removed_bytes;
        self.saved_count = self.saved_count.min(chunk_count);
        self.evicted_count = self.evicted_count.min(chunk_count);
        Ok(())
    }

    /// Removes all chunks and deletes the files.
    pub fn clear(&mut self) {
        self.chunks.clear();
        self.segment.iter_mut().for_each(RecordFile::remove);
        (self.saved_count, self.evicted_count, self.packed_bytes) = (0, 0, 0);
    }

    /// Appends some of the unsaved chunks to the segment. After an error they stay unsaved.
    pub fn save_next_chunks<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        importance: Importance,
    ) -> RoundResult<io::Result<()>> {
        let (mut records, mut entries, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for index in self.saved_count..self.get_chunk_count() {
            let header = self.chunks.read_chunk(index)?.header;
            let mut record = postcard::to_stdvec(&header).expect("a header is serializable");
            self.get_chunk(index)?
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
                self.chunks.get_resident_chunk_mut(self.saved_count).offset = offset;
                self.saved_count += 1;
            }
        }))
    }

    /// Whether a file that holds evicted chunks is missing or truncated.
    pub fn has_lost_file(&self) -> bool {
        self.evicted_count > 0 && !self.segment.iter().all(RecordFile::is_present)
            || self.chunks.has_lost_file()
    }

    /// Frees the memory of the saved chunks. An error is a failure to write.
    pub fn evict_chunks(&mut self) -> io::Result<()> {
        for index in self.evicted_count..self.saved_count {
            let packed = self.chunks.get_resident_chunk_mut(index).packed.take();
            self.packed_bytes -= packed.as_deref().map_or(0, count_packed_bytes);
        }
        self.evicted_count = self.saved_count;
        self.chunks.spill_pages(self.evicted_count)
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
