# Canonical forms, orbit digests and repeated successors

## The problem

Under a `SYMMETRY`, about half of a run went into what surrounds the evaluation. Counters in the tables gave these lookups for each state of Neon `t3_l3`:

| Lookups | For | Why so many |
|--:|---|---|
| 31 | Rules | |
| 115 | Invariants | 9 successors of a state leave the constraint, and each is tested in 13 groups |
| 20 | Stages of the canonical form | 5.4 successors, of which 1 is new |
| 58 | Chunks of the permutation | 11 hashed tables, each with a row of 32 bytes in megabytes of images |
| 12 | Terms of the digest | Each with its own tables, escapes and 14 multiplications: 1 µs in all |

Times are processor seconds on one thread of a loaded machine, with link-time optimization. Equal runs differed by up to 1.4 times, so
a gain is given as the samples of the changed functions. Without hardware counters, the instruction count of a loop predicted its time well: about 0.3 ns each.

## Permuting a row

| Option | Notebook, 144 permutations, in s |
|---|---|
| A table from a permutation and a run of slots to their image | About 2.5 of 15, and memory for each permutation |
| For each row, a list of runs of bits, whose sources the permutation selects | 3.3. The guess was 2 cycles a run; bounds checks and three dependent loads made it 16 instructions. |
| **Conditional swaps on the columns of 32 rows** | 1.2, after the filter below. It is mostly the images of codes. |

A chain of stabilizers writes every permutation as a product of few fixed *factors*: 3 for three processes, and 12 for a group of 864.
Slots that move by the same distance share one masked rotation, so a factor is a handful of vector instructions for 32 rows. Nothing is learned, so nothing misses.
More than 128 flags are mostly 0, and move one by one. Values that hold permuted elements still need a table of their codes, which also stores the inverse.
The store caches the images of parts, so a new set of known messages costs a lookup for each.

**Soundness.** The canonical form is still the least image by the same order. Only the way to apply the chosen permutation has changed.

## The digest

Its value must stay that of the release: the sum over up to 64 markings of a power of the generator. The exponents of all markings are now one vector,
cached for each part of a value, and a row's vector is that of the previous row with the differing slots replaced. A power takes four table entries and three
multiplications instead of eight and seven, and its last product is not reduced. Neon `t3_l2` went from about 2 s to 0.95, and the tables of each marking are gone.

Multiplying vectors of terms would avoid the powers. By counted instructions it wins only below seven changed slots, so it was not built.

**Soundness.** The exponent is the same sum of the same hashes, in another grouping.

## Repeated successors

Neighbors in a level share most successors. The engine's filter could not drop them, because equal successors differ in their origins.
The expander now gets the numbers of its states, sorts its rows by origin, and drops a row that has the key of an earlier one, *before* the canonical form and the
encoding. Each successor keeps its index among all successors of its state. The engine's share of Neon `t3_l2` fell from 2.5 s to 1.15, and of Notebook from 4.4 to 1.9.

**Soundness.** A level keeps the least origin of a key. A dropped successor has the key of one in the same batch with a lesser origin, so it could never have been kept,
and both are sent or lost together. Indexes and counts are functions of the state, as a replay needs. A batch with a failure is expanded again without the filter.

Successors outside the constraint go through a direct-mapped set of rows whose invariants are known to hold, which took the lookups of Neon `t3_l2` from 1.05 s to 0.65.
It is emptied when a test fails. Both filters pause while fewer than an eighth of their rows repeat.

## Long searches

After 37 million rows of Neon `t4_l4`, 13% of the time went into decision trees. An inner table that had thrashed early stayed off until the rows had grown fourfold.
It now gets another trial when its lookups have grown by half, and the limits on entries grow with the lookups, up to eight times. After 26 million rows no inner lookup
bypassed a table, and trees and evaluator together took under 4%. A key of 65 to 128 bits is folded into two words, by vector instructions.

**Soundness.** These rules only choose when a table is used or emptied. A folded key still has every bit of its mask.

Two prefetches gave nothing, although most samples of both loops were on one load: 64 lookups in inner tables ahead (3.0% of Neon's time before, 3.9% after),
and the images of codes without a branch (10% of the commit protocol's before, 12% after). Neither was kept.

## Sparse flags

A bag of 2,000 flags has a hundred stages, and a row has set flags in about five. A stage was skipped only if no row of the batch had a flag in it, and its key was gathered from up to
18 words: on etcd a canonical form took 430 ns. A row now lists its set flags, and looks up only their stages, in one table whose key is the indexes of up to four flags. A batch whose first row
has more set flags than there are stages goes stage by stage. Permutations use the same scan of set flags, and skip rows with the identity.

Both changes together, against the build before them, in simultaneous runs under load: the commit protocol 6.4 s to 5.6 and 5.8, etcd 13.8 to 12.9 and 14.1, BookKeeper 6.6 to 6.3, Notebook 13.6 to 12.9 and 13.4.
Neon and Kafka, which do not reach this code, differed by 3% and 8% in those runs, so only the first gain exceeds the noise.

**Soundness.** Every permutation keeps a stage whose flags are all 0, and so every coset. A key lists all set flags of its stage, so it determines the stage's bits; one that would be too long is never stored.
Random specifications with sparse sets compare each key with those of its renamed images, and look up over 10,000 flags and 100 long keys. Two planted faults are caught: a key with only its last flag, and a stored long key.

## The rows of a digest

The digest decoded each state a second time: its dictionary ids, its escapes and its row. It now follows the expansion of each batch, and under a symmetry reuses the canonical rows
from before the inverse permutation. By their samples, those steps had taken about 3.5% of Neon `t3_l3`; the whole run was too noisy to show that.

**Soundness.** The rows are reused only if their keys equal the requested ones word for word, and are dropped when rows widen. The random specifications compare each such checksum with that of a new
expander; 19 of 90 reach the reuse. Two planted faults are caught: a missing row, and hidden slots that stay in the rows.

## Processors without AVX-512

Those ran the loops with SSE2, and on one of them `permute_rows` and `find_cosets` took 22% of the commit protocol. A third copy for AVX2 took that protocol from 5.4 s to 4.2,
and Neon from 13.7 to 12.3, in single runs under load. AVX-512 took 5.2 and 11.6.

The digest measured all caches before each batch, which took 1% to 2.3% of Neon. It now does so only if the values have grown.

## Result, and what remains

Neon `t3_l3` on one thread takes 64 s against the release's 110, in simultaneous runs, with a peak of 706 MiB against 804. That includes the engine's new store.
No function has more than 9% of it. Each thread still learns its own tables and values: 154 MiB after 24 million states of `t4_l4`.

On `t4_l4`, the rate fell from about 190,000 states a second to 75,000 to 130,000 after the first split of shards. The probable cause is that a batch then has fewer siblings,
whose common successors the filters drop.

None of this helps CCF, which has no symmetry: 94% of its inner lookups bypass their tables, and a tenth of its time is the cache miss of one edge per lookup.
With 7 entries of history, its violation is named after 8 s of a run of 16, because the level still has to finish for a deterministic schedule.

## Tests

Random specifications with 12 kinds of variables and 4 kinds of groups compare every successor with the interpreter, every key with those of renamed images, and the digest with
the sum over all images without a symmetry. The general random specifications compare the least origin of every key under random numbers; 90 of them drop over 3,000 successors.
Five planted faults are caught: an extension or a flag that stays, an ignored local code in the digest, ignored numbers, and a violating row that stays in the set.
