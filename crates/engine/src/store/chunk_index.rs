//! The list of a history's chunks. A deep search has a chunk for each level, so the descriptors of
//! evicted chunks move to disk too, in pages.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::directory::Importance;
use super::record_file::RecordFile;
use crate::CountChecksum;

const PAGE_LENGTH: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkHeader {
    pub level: u32,
    pub entry_count: u32,
    /// In the last chunk of a level, the states of the shard through that level.
    pub total: Option<CountChecksum>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Chunk {
    pub header: ChunkHeader,
    /// `None` once evicted.
    #[serde(skip)]
    pub packed: Option<Arc<[u64]>>,
    /// The offset of its record in the segment, once saved.
    pub offset: u64,
    /// The entries of the history through this chunk.
    pub cumulative_entry_count: u64,
}

struct SpilledPage {
    last_level: u32,
    offset: u64,
}

/// Every page but the last has `PAGE_LENGTH` chunks. The last page is resident and not empty.
pub struct ChunkIndex {
    spilled_pages: Vec<SpilledPage>,
    /// The pages after `spilled_pages`.
    resident_pages: VecDeque<Vec<Chunk>>,
    /// The spilled page that was read last, with its index.
    cached_page: RefCell<Option<(usize, Vec<Chunk>)>>,
    file: Option<RecordFile>,
}

impl ChunkIndex {
    pub fn new(file: Option<RecordFile>) -> Self {
        Self {
            spilled_pages: Vec::new(),
            resident_pages: VecDeque::new(),
            cached_page: RefCell::default(),
            file,
        }
    }

    pub fn get_chunk_count(&self) -> usize {
        let page_count = self.spilled_pages.len() + self.resident_pages.len();
        (self.resident_pages.back()).map_or(0, |last| (page_count - 1) * PAGE_LENGTH + last.len())
    }

    pub fn get_byte_count(&self) -> usize {
        let resident_count = self.get_chunk_count() - self.spilled_pages.len() * PAGE_LENGTH;
        resident_count * size_of::<Chunk>() + size_of_val(&self.spilled_pages[..])
    }

    pub fn get_last_chunk(&self) -> Option<&Chunk> {
        self.resident_pages.back()?.last()
    }

    /// Returns `None` if the chunk at `index` is spilled or does not exist.
    pub fn get_resident_chunk(&self, index: usize) -> Option<&Chunk> {
        let page_index = (index / PAGE_LENGTH).checked_sub(self.spilled_pages.len())?;
        (self.resident_pages.get(page_index)?).get(index % PAGE_LENGTH)
    }

    /// The chunk at `index` must not be spilled.
    pub fn get_resident_chunk_mut(&mut self, index: usize) -> &mut Chunk {
        let page_index = index / PAGE_LENGTH - self.spilled_pages.len();
        &mut self.resident_pages[page_index][index % PAGE_LENGTH]
    }

    fn visit_page<R>(&self, index: usize, visit: impl FnOnce(&[Chunk]) -> R) -> io::Result<R> {
        let (Some(page), Some(file)) = (self.spilled_pages.get(index), &self.file) else {
            return Ok(visit(
                &self.resident_pages[index - self.spilled_pages.len()],
            ));
        };
        match &mut *self.cached_page.borrow_mut() {
            Some((cached_index, chunks)) if *cached_index == index => Ok(visit(chunks)),
            cached_page => {
                let record = file.read_record(&mut { page.offset })?;
                let chunks = postcard::from_bytes(&record).map_err(io::Error::other)?;
                Ok(visit(&cached_page.insert((index, chunks)).1))
            }
        }
    }

    pub fn read_chunk(&self, index: usize) -> io::Result<Chunk> {
        self.visit_page(index / PAGE_LENGTH, |page| {
            page[index % PAGE_LENGTH].clone()
        })
    }

    /// Returns the number of chunks of the levels below `level`.
    pub fn count_chunks_below(&self, level: u32) -> io::Result<usize> {
        let is_below = |chunk: &Chunk| chunk.header.level < level;
        if self.get_last_chunk().is_none_or(is_below) {
            return Ok(self.get_chunk_count());
        }
        let page_index = (self.spilled_pages).partition_point(|page| page.last_level < level)
            + (self.resident_pages).partition_point(|page| page.last().is_some_and(is_below));
        let count = self.visit_page(page_index, |page| page.partition_point(is_below))?;
        Ok(page_index * PAGE_LENGTH + count)
    }

    pub fn push_chunk(&mut self, chunk: Chunk) {
        match self.resident_pages.back_mut() {
            Some(page) if page.len() < PAGE_LENGTH => page.push(chunk),
            _ => self.resident_pages.push_back(vec![chunk]),
        }
    }

    /// Removes the chunks from `chunk_count` on. An error leaves the index unchanged.
    pub fn truncate_chunks(&mut self, chunk_count: usize) -> io::Result<()> {
        let Some(last_index) = chunk_count.checked_sub(1) else {
            self.clear();
            return Ok(());
        };
        let page_index = last_index / PAGE_LENGTH;
        let last_page = self.visit_page(page_index, |page| {
            page[..=last_index % PAGE_LENGTH].to_vec()
        })?;
        self.spilled_pages.truncate(page_index);
        (self.resident_pages).truncate(page_index - self.spilled_pages.len());
        self.resident_pages.push_back(last_page);
        self.cached_page.take();
        Ok(())
    }

    /// Moves the pages that hold only the first `evicted_count` chunks to disk.
    pub fn spill_pages(&mut self, evicted_count: usize) -> io::Result<()> {
        while self.spilled_pages.len() < evicted_count / PAGE_LENGTH
            && self.resident_pages.len() > 1
            && let Some(file) = &mut self.file
        {
            let page = &self.resident_pages[0];
            let record = postcard::to_stdvec(page).expect("a page is serializable");
            self.spilled_pages.push(SpilledPage {
                last_level: page[PAGE_LENGTH - 1].header.level,
                offset: file.append_record(&record, Importance::Required)?,
            });
            self.resident_pages.pop_front();
        }
        Ok(())
    }

    /// Whether the file of the spilled pages is missing or truncated.
    pub fn has_lost_file(&self) -> bool {
        !self.file.iter().all(RecordFile::is_present)
    }

    pub fn clear(&mut self) {
        self.file.iter_mut().for_each(RecordFile::remove);
        *self = Self::new(self.file.take());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::directory::RunDirectory;

    #[test]
    fn a_spilled_index_equals_a_vector() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = Arc::new(RunDirectory::open(temporary_directory.path().into(), None));
        let mut index = ChunkIndex::new(Some(RecordFile::create_temporary(&directory, "index")));
        let (mut random, mut expected) = (fastrand::Rng::with_seed(1), Vec::<ChunkHeader>::new());
        for _ in 0..200 {
            for _ in 0..random.usize(1..3 * PAGE_LENGTH) {
                let header = ChunkHeader {
                    level: expected.last().map_or(0, |last| last.level) + random.u32(..3),
                    entry_count: random.u32(..),
                    total: None,
                };
                expected.push(header);
                index.push_chunk(Chunk {
                    header,
                    packed: None,
                    offset: 0,
                    cumulative_entry_count: 0,
                });
            }
            index.spill_pages(random.usize(..=expected.len())).unwrap();
            for (position, header) in expected.iter().enumerate() {
                assert_eq!(index.read_chunk(position).unwrap().header, *header);
                assert_eq!(
                    index.count_chunks_below(header.level + 1).unwrap(),
                    expected.partition_point(|other| other.level <= header.level)
                );
            }
            if random.u8(..4) == 0 {
                expected.truncate(random.usize(..=expected.len()) / 32 * 32);
                index.truncate_chunks(expected.len()).unwrap();
            }
            assert_eq!(index.get_chunk_count(), expected.len());
        }
        index.spill_pages(expected.len()).unwrap();
        assert!(index.get_byte_count() < 2 * PAGE_LENGTH * size_of::<Chunk>());
    }
}
