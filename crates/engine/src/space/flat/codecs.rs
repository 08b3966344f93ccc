//! The codecs of a member. It starts without compression, and chooses again as the search grows.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};

use fleetcheck_flat::{Codec, CodecSummary, Rows, StateSample, TermTables, propose_codec};
use fleetcheck_model::{Field, memory_shares};
use parking_lot::Mutex;

const MAX_VERSION_COUNT: usize = 24;
/// The first choice is made when the expanded states have this many words.
const FIRST_CHOICE_WORDS: f64 = (1 << 19) as f64;
/// The next is made when they have grown by this factor.
const CHOICE_GROWTH_FACTOR: f64 = 4.0;
/// A member that has expanded fewer states encodes them again only to have the codec of the others.
const MAX_ALIGNED_STATE_COUNT: f64 = 2e6;

/// Every version stays, because resident levels and inboxes refer to it by its index.
pub struct Codecs {
    versions: [OnceLock<Version>; MAX_VERSION_COUNT],
    current_index: AtomicUsize,
    clearing_count: AtomicUsize,
    /// `None` if no other codec will be chosen.
    chooser: Mutex<Option<Chooser>>,
}

struct Version {
    codec: Codec,
    term_tables: OnceLock<Option<TermTables>>,
}

struct Chooser {
    sample: StateSample,
    next_state_count: f64,
    /// The sizes of the dictionaries at the last choice.
    entry_counts: Vec<(Range<usize>, usize)>,
    used_bytes: u64,
    /// The states on which the last adopted codec rests.
    adopted_state_count: u64,
    /// Whether the size of its dictionaries has ever forced a choice.
    has_lacked_memory: bool,
}

impl Codecs {
    pub fn new(fields: &[Field], word_count: usize) -> Self {
        let chooser = Chooser {
            sample: StateSample::new(word_count),
            entry_counts: Vec::new(),
            used_bytes: 0,
            adopted_state_count: 0,
            has_lacked_memory: false,
            next_state_count: FIRST_CHOICE_WORDS / word_count as f64,
        };
        let codecs = Self {
            versions: Default::default(),
            current_index: AtomicUsize::new(0),
            clearing_count: AtomicUsize::new(0),
            chooser: Mutex::new((word_count > 1).then_some(chooser)),
        };
        codecs.set_version(0, Codec::new(fields, word_count));
        codecs
    }

    fn set_version(&self, index: usize, codec: Codec) {
        let term_tables = OnceLock::new();
        self.versions[index].get_or_init(|| Version { codec, term_tables });
        self.current_index.store(index, Release);
    }

    #[inline]
    fn get_version(&self, index: usize) -> &Version {
        self.versions[index]
            .get()
            .expect("a version exists before its index")
    }

    #[inline]
    pub fn get_current_index(&self) -> usize {
        self.current_index.load(Acquire)
    }

    #[inline]
    pub fn get_codec(&self, index: usize) -> &Codec {
        &self.get_version(index).codec
    }

    #[inline]
    pub fn get_current(&self) -> &Codec {
        self.get_codec(self.get_current_index())
    }

    /// Returns those of the current codec.
    pub fn get_term_tables(&self, compute_term: impl FnMut(&[u64]) -> u128) -> Option<&TermTables> {
        let Version { codec, term_tables } = self.get_version(self.get_current_index());
        (term_tables.get_or_init(|| TermTables::new(codec, compute_term))).as_ref()
    }

    /// Returns a value that changes whenever the meaning of a key does.
    pub fn get_generation(&self) -> (usize, usize) {
        (self.get_current_index(), self.clearing_count.load(Acquire))
    }

    /// No key of any version may exist.
    pub fn clear_dictionaries(&self) {
        let versions = self.versions.iter().map_while(OnceLock::get);
        versions.for_each(|version| version.codec.clear_dictionaries());
        self.clearing_count.fetch_add(1, Release);
    }

    pub fn get_used_bytes(&self) -> usize {
        let versions = self.versions.iter().map_while(OnceLock::get);
        Codec::sum_used_bytes(versions.map(|version| &version.codec))
    }

    /// Samples `states`. `skip_count` is the calling thread's distance to its next sample.
    #[inline]
    pub fn sample_states(&self, states: Rows<&[u64]>, skip_count: &mut u64) {
        let state_count = states.get_row_count() as u64;
        while *skip_count < state_count {
            let state = &states.words[*skip_count as usize * states.stride..];
            *skip_count = match &mut *self.chooser.lock() {
                Some(Chooser { sample, .. }) => {
                    *skip_count + sample.add_state(&state[..self.get_codec(0).get_word_count()])
                }
                None => u64::MAX,
            };
        }
        *skip_count -= state_count;
    }

    /// Changes the current codec if a choice is due and finds a better one, and stops compressing if
    /// the dictionaries are too large.
    pub fn update_codec(&self, available_bytes: u64, is_due: bool) {
        let mut chooser = self.chooser.lock();
        let Some(Chooser {
            sample,
            next_state_count,
            entry_counts,
            used_bytes,
            has_lacked_memory,
            ..
        }) = &mut *chooser
        else {
            return;
        };
        let (current, next_index) = (self.get_current(), self.get_current_index() + 1);
        let Some(free_bytes) = memory_shares::DICTIONARIES
            .compute_bytes(available_bytes)
            .checked_sub(self.get_used_bytes() as u64)
        else {
            drop(chooser);
            return self.stop_compressing();
        };
        let state_count = sample.estimate_state_count();
        // A dictionary that outgrows its estimate is replaced while there is room for another.
        let has_grown = self.get_used_bytes() as u64 > *used_bytes + free_bytes / 3;
        *has_lacked_memory |= has_grown;
        let is_due = (is_due || next_index == 1) && state_count >= *next_state_count;
        if (has_grown || is_due) && next_index + 1 < MAX_VERSION_COUNT {
            *used_bytes = self.get_used_bytes() as u64;
            *next_state_count = CHOICE_GROWTH_FACTOR * state_count;
            let previous_counts =
                std::mem::replace(entry_counts, current.list_dictionaries().collect());
            if let Some(codec) = propose_codec(current, &previous_counts, sample, free_bytes / 2) {
                tracing::debug!(state_count, free_bytes, previous = ?entry_counts, dictionaries = ?Vec::from_iter(codec.list_dictionaries()), "chose a codec");
                self.set_version(next_index, codec);
            }
        }
    }

    /// Changes to a codec without dictionaries, and chooses no other. The last version is reserved for that.
    pub fn stop_compressing(&self) {
        let (mut chooser, current) = (self.chooser.lock(), self.get_current());
        *chooser = None;
        if !current.is_identity() {
            self.set_version(self.get_current_index() + 1, current.derive_codec(&[]));
        }
    }

    /// Returns `None` if no codec is chosen, or none has been yet.
    pub fn summarize_codec(&self) -> Option<CodecSummary> {
        let chooser = self.chooser.lock();
        let chooser = chooser.as_ref().filter(|_| self.get_current_index() > 0)?;
        let dictionaries = self.get_current().list_dictionaries();
        Some(CodecSummary {
            state_count: (chooser.sample.estimate_state_count() as u64)
                .max(chooser.adopted_state_count),
            dictionary_bounds: dictionaries
                .map(|(bits, _)| (bits.start, bits.end))
                .collect(),
            used_bytes: Codec::sum_used_bytes([self.get_current()].into_iter()) as u64,
        })
    }

    /// Changes to the codec of `summary` if that rests on far more states than this member has seen. A
    /// small sample would overrate the cost of dictionaries, so the next choice waits for as many.
    /// It also changes while that costs little, since a member loads blocks with the columns of its own codec faster.
    pub fn adopt_codec(&self, summary: &CodecSummary) {
        let (state_count, next_index) = (summary.state_count as f64, self.get_current_index() + 1);
        let Some(chooser) = &mut *self.chooser.lock() else {
            return;
        };
        let own_count = chooser.sample.estimate_state_count();
        let is_cheap = own_count < MAX_ALIGNED_STATE_COUNT && !chooser.has_lacked_memory;
        if state_count <= CHOICE_GROWTH_FACTOR * own_count && !is_cheap
            || next_index + 1 >= MAX_VERSION_COUNT
        {
            return;
        }
        chooser.adopted_state_count = summary.state_count;
        chooser.next_state_count = chooser.next_state_count.max(state_count);
        chooser.used_bytes = chooser.used_bytes.max(summary.used_bytes);
        let ranges = Vec::from_iter(
            summary
                .dictionary_bounds
                .iter()
                .map(|&(start, end)| start..end),
        );
        let current = self.get_current();
        if !(current.list_dictionaries().map(|(bits, _)| bits)).eq(ranges.iter().cloned()) {
            tracing::debug!(?summary, "adopted a codec");
            self.set_version(next_index, current.derive_codec(&ranges));
        }
    }

    /// Changes to a codec with random dictionaries, for tests.
    pub fn randomize_codec(&self, random: &mut fastrand::Rng) {
        let (current, next_index) = (self.get_current(), self.get_current_index() + 1);
        let bit_count = 64 * current.get_word_count();
        let mut boundaries = Vec::from_iter(
            (0..random.usize(..6)).map(|_| random.usize(..=bit_count) >> random.u8(..3)),
        );
        boundaries.sort_unstable();
        boundaries.dedup();
        let ranges = boundaries.windows(2).map(|pair| pair[0]..pair[1]);
        if next_index + 1 < MAX_VERSION_COUNT {
            self.set_version(
                next_index,
                current.derive_codec(&Vec::from_iter(ranges.filter(|_| random.u8(..4) != 0))),
            );
        }
    }
}
