# Transition tables for TLA+

## The problem

Real specifications have a few thousand distinct rule evaluations, yet Neon took 14 µs per state. The time went into
following decision trees again (1,200 nodes per state), into the full invariants on the 9 of 16 successors that a constraint
excludes, and into trying every permutation of a symmetry.

Times below are processor seconds of single runs on one thread. The machine was shared by eight builds, so equal runs differed by up
to 1.5 times, and a load that missed the 1 MiB L2 cache took 180 ns. They show large effects only.

## What was tried

| Change, each on top of the one before | Neon reconfig | Kafka | Notebook, medium |
|---|---|---|---|
| Trees alone (164760f) | 20.9 | 16.2 | 12.1 |
| Tables, one state at a time, with canonical forms by cosets | 9.3 | 17.7 | 21.6 |
| One table at a time over a batch; equal effects and item lists shared | 8.7 | 11.6 | 14.3 to 20.3 |
| Assumed comparability | | | 9.9 |
| Escapes and permutations by batch, folded keys, and a faster open level in the engine | 5.6 to 6.1 | 7.9 | |

**Rows.** A prototype gave every slot a wide id. A row instead keeps the words of the state and adds an extension per slot that has
escaped, so the evaluator and the trees did not change, and a state without escapes needs no conversion. When a local code does not fit,
the tables are dropped and the batch is repeated. They refill from the trees.

**The wrong guess was that a lookup costs 5 ns.** Each batch of the engine evicts the tables from the L2 cache, so a lookup costs what its
cache miss costs, and one state at a time they came one after the other. The first version also skipped the conjuncts whose mask a step had
not touched. That was removed: such a lookup hits the bucket of the source state, which is cached anyway. Now every stage first reads
the first bucket of all rows without a branch. Folding a key of three or four words into one made buckets 16 bytes instead of 40, and took
Neon's static model with two entries from 24.5 to 19.9 s. On Kafka, whose tables are tiny, it changed nothing.

**Message sets.** With the set in its key, a handler has one entry per set. So a fork over a large set ends an entry: one table lists the
elements, and each element has its own. That was not enough. Every `msgs \cup {m}` tests whether `m` is comparable with the elements, which
put the set back into the key of each sending rule: 50,000 entries instead of 300. The tables now keep the union of all elements of a
dictionary, and skip the read while those are pairwise comparable. `[][A]_vars` did the same through its test of `vars`, and Notebook's
refinement took 23.7 s against 9.9 without it. With a narrow `A` tested first, it costs about a quarter more.

**Symmetry.** Storing each patch under every permutation still costs the order of the group per successor. The permutations that
give the least image of some orbits of slots are a coset, and few cosets occur. So tables from coset to coset replace the search, and
their result also gives the orbit size for the digest. Notebook with 144 permutations took 26 s; the trees alone had found 1.1 of its 2.7
million states after 83 s.

**Summaries.** CCF's `CommitSeqNum` scans the whole history, so trees branched on all of it. A definition that scans one slot is
now one query. `NotLinearizable` then found 825,000 states in 33 s instead of 176,000.

Side by side at the end, three runs each:

| | Neon reconfig | Kafka | Notebook, medium | Notebook, refinement |
|---|---|---|---|---|
| 164760f | 17.3 to 21.6 | 11.6 to 14.6 | 8.7 to 11.7 | 19.5 to 24.3 |
| Tables | 5.9 to 8.3 | 5.3 to 10.3 | 7.8 to 9.1 | 8.6 to 12.0 |

**Warm-up.** A short search does not repay its tables, so each thread follows the trees for its first 16,384 rows. In a trial with 20,000
rows (best of three), Zen with two nodes went from 0.39 to 0.19 s and LeastCircularSubstring from 0.16 to 0.10 s; 164760f took 0.27 and 0.10 s.

**Probe.** A pilot costs more than a small search. So a breadth-first search of at most 16,384 states ran first, on the open layout
of the first sample. If it ended, that layout was used. [Two layouts](two-layouts.md) replaced it. Single runs, in seconds:

| | 164760f | Pilot | Probe |
|---|---|---|---|
| KIP-853, non-disruption | 0.13 | 0.60 | 0.17 |
| Elasticsearch replication | 0.06 | 0.23 | 0.06 |
| Zab | 0.16 | 0.36 | 0.24 |
| BlockingQueueSplit | 0.10 | 0.20 | 0.31 |

The cause of the last row is not known; that build had other changes too.

**Checksums.** They took 3 to 10% of the profiles, so the exponent of an escaped value is cached by its code. The gain was not measured by itself.

## What failed

Batches of up to 16 times the length gave no clear gain in single runs: Neon reconfig went from 5.3 to 4.7 s and Notebook from 8.7 to 7.2,
but Kafka from 5.2 to 6.8.

CCF's benchmark is up to a fifth slower: 30 to 33 s against 25 to 31. Its ledger has over 280,000 values, so a table on it is used a few times per entry.
Letting the tables of elements try as long as those of rules made it 37 s. Returning to the trees sooner took 36 s, and trees alone 34 s, beside 26 s with the tables. A slot per position of a sequence
[made it worse](flat-tla-speed.md).

Neon's static model with three entries has 46 MB of tables per thread, and was only 1.5 times as fast in its first 15 s. It still takes
about 60 bytes per state. Describing the real slots to the engine's compression, instead of whole words, took the model with two entries from
262 to 208 MB.
