//! How the memory limit of a process is divided. Each section names the bytes of which its entries
//! are shares.

/// A fraction of a number of bytes.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    numerator: u64,
    denominator: u64,
}

const fn create_share(numerator: u64, denominator: u64) -> Share {
    Share {
        numerator,
        denominator,
    }
}

impl Share {
    #[inline]
    pub const fn compute_bytes(self, total_bytes: u64) -> u64 {
        total_bytes / self.denominator * self.numerator
    }
}

// Of the memory limit.

/// The margin for growth until a stop takes effect.
pub const STOP_MARGIN: Share = create_share(1, 32);
/// The margin for the pages of the executable, up to a fixed size.
pub const EXECUTABLE_MARGIN: Share = create_share(1, 16);
/// The most that is set aside for the uncharged buffers of all threads.
pub const THREAD_BUFFERS: Share = create_share(2, 3);
/// The expanders of all threads, at their start.
pub const EXPANDERS: Share = create_share(1, 3);
/// The chunks that wait for thieves.
pub const STEALING_QUEUE: Share = create_share(1, 16);
/// The random walks beside a search.
pub const BACKGROUND_WALKS: Share = create_share(1, 16);
/// The models of queued runs, which every node holds. A snapshot has about five copies of them.
pub const RUN_QUEUE: Share = create_share(1, 16);
/// A search that stores this much widens, since one shard cannot spill in parts. It narrows only
/// below half of that.
pub const WIDENING: Share = create_share(1, 3);
/// The same for a single thread. Its single shard keeps each level in breadth-first order, in which
/// neighbors use the same cache entries. The rest is room for the growth of one level.
pub const SEQUENTIAL_WIDENING: Share = create_share(1, 12);
/// While a search stores less, a member may hold more than its part of the entries.
pub const REBALANCING: Share = create_share(1, 8);
/// It also may if the search is expected to store less than this at its end.
pub const FINAL_REBALANCING: Share = create_share(1, 3);

// Of the available bytes of a run, which exclude the margins, other runs and uncharged memory.

/// The caches of all expanders.
pub const CACHES: Share = create_share(1, 4);
/// The dictionaries of the flat space. A search that cannot clear them stops compressing at this size.
pub const DICTIONARIES: Share = create_share(1, 4);
/// From this size on, all shards become cold so that the dictionaries can be cleared.
pub const CLEARED_DICTIONARIES: Share = create_share(1, 5);
/// With less free memory, a member chooses a codec without waiting for the others.
pub const MIN_FREE_WITHOUT_CODEC_CHOICE: Share = create_share(3, 4);
/// The temporary copies of all threads that work on shards.
pub const WORKSPACES: Share = create_share(1, 3);
/// Decision diagrams. The cores, their histories and the buffers have the rest.
pub const SETS: Share = create_share(3, 6);
/// The same under a plan with a key, which has few cores.
pub const SETS_WITH_KEY: Share = create_share(4, 6);
/// The least that the trials of the planner get.
pub const MIN_PLANNER_TRIALS: Share = create_share(1, 16);

// Of the spill threshold, which is the available bytes without `THREAD_BUFFERS`.

/// From this usage on, histories move to disk.
pub const HISTORY_SPILLING: Share = create_share(50, 100);
/// From this usage on, shards become cold and flush their visited sets.
pub const TABLE_SPILLING: Share = create_share(58, 100);
/// From this usage on, queued entries and batches move too.
pub const INBOX_SPILLING: Share = create_share(66, 100);
/// A block of queued entries, up to a fixed size.
pub const INBOX_BLOCK: Share = create_share(1, 4096);
/// The visited sets of all shards, which are not flushed while they are smaller.
pub const UNFLUSHED_TABLES: Share = create_share(1, 8);
/// The merges of sorted sections on all threads. The buffers of all cold shards are sorted before, which frees as much.
pub const MERGES: Share = create_share(1, 2);
/// The least that they get, of a quarter of the memory limit if that exceeds the threshold.
pub const MIN_MERGES: Share = create_share(1, 4);
/// A visited set with its new level, or a slice of the ranking of a level. Work on it takes up to three times as much.
pub const WORKING_SET: Share = create_share(1, 16);
/// The visited set of a sole shard is archived at this size, because it triples while it grows.
pub const ARCHIVED_TABLE: Share = create_share(1, 6);
/// The same for a visited set that cannot grow.
pub const ARCHIVED_FIXED_TABLE: Share = create_share(1, 2);

// Of the free bytes of a run, which are the available bytes that nothing has charged.

/// A visited set or a ranking stays whole up to this size, if that exceeds `WORKING_SET`.
pub const UNDIVIDED_WORKING_SET: Share = create_share(1, 6);
/// The trials of the planner, which are not charged.
pub const PLANNER_TRIALS: Share = create_share(1, 4);
/// The table of facts and the undecided states of the pruning of a liveness graph.
pub const PRUNING: Share = create_share(3, 4);
/// The marks, the stack and the block cache of a decomposition into components.
pub const DECOMPOSITION: Share = create_share(3, 4);
/// Its block cache alone.
pub const DECOMPOSITION_CACHE: Share = create_share(1, 4);

// Of another share.

/// Of a thread's part of `CACHES`: its buffers of messages for other members.
pub const MESSAGE_BUFFERS: Share = create_share(1, 4);
/// Of `SETS`: the memoized results of operations.
pub const SET_RESULTS: Share = create_share(1, 5);
/// Of `SETS`: those with wide keys.
pub const WIDE_SET_RESULTS: Share = create_share(1, 8);
/// Of the memory of random walks: the caches of their expanders.
pub const WALK_CACHES: Share = create_share(1, 2);
