# Sets of states

## Problem

The release paid for every state: 60 ns on the stock outbox, and 600 to 860 ns after one rule change. Two prototypes
had shown that the states are copies of a few sets. One kept explicit cores over one layer of leaf sets, and one a
single decision diagram. Neither won everywhere, and neither had threads, properties or recovery.

*Work* below is the deterministic count in `operations/scope.rs`: one per edge visited, four per memoized result or
rebuilt term. Times are from one thread of a loaded machine, and single runs, so trust the work. The orders are hand-made
ones for `typical`, from the top:

| Order | Layers |
|---|---|
| A | Counters and lease; updates; documents; one worker after another; relays and network |
| P | Relays and network; counters, lease, phases and tokens; updates; documents; one worker after another |
| F | As P, with the phases and tokens below the documents |
| E | As P, but each document together with its snapshots in all workers |
| G | As E, with relays and network at the bottom |

## How a rule acts on a set

| Option | Outcome |
|---|---|
| Fire native code on each projection of a set onto the rule's footprint | Not built. A quantifier or a sum reads every process, so its projections are the whole set. |
| Learn decision trees from traced firings | Not built. A relation that grows invalidates the memos of all threads. |
| Execute the IR symbolically, and substitute one layer after another | Chosen. |

A residual term is small exactly where a rule's footprint is narrow *in the states at hand*. That splits rules by case
and by index, and invariants by conjunct, with no pass in the compiler. Symbolic execution takes 1 to 3 ms on the family
models. It first refused a third of the generator's models, for fields of over 31 bits and for arithmetic that may overflow, and such
models then ran 8 to 55 times slower than in the release. With wide fields cut into slices and overflow as a condition, it refuses 2%.

A write to an upper layer may depend on a lower one. The alternative to asking the child for its values first was to
return a list of outcomes from the recursion. It needs one pass instead of one per value, but preimages and event sets
would have needed it too. It was not measured.

## What each choice gains by itself

| Choice | Without | With |
|---|---|---|
| Several layers against one (the prototype's leaf sets, with the best leaf) | 3.1 to 4.4 s; `stretch` 61 s | 0.7 s; `stretch` 1.4 s (P) |
| Conditional locality: a rule that only reads a layer joins the lower layers' events | A 156M, P 28M, F 182M | 44M, 11M, 150M |
| The same for steps that may keep a label, depending on lower layers | A 48M, P 12M, F 105M | 44M, 11M, 150M |
| Layers of up to 31 bits, against 16 | P 1.06 s | 0.71 s |
| Cuts between related fields, against cuts every 31 bits, on one sifted order | 17M | 7M |
| Fields that no rule writes as constants | FLASH indexes every array by such a field | Not measured alone |
| Memos that double in place, at 1.5 insertions per entry instead of 0.5 | A 444 MB, 57M | About 110 MB, 61M |

These changed nothing, or lost:

- Expanding only the difference instead of the whole closed set: 57M against 57M (A), 18M against 17M (P). The memos
  already skip what is old. The prototype had gained 1.5 to 3 times from it.
- Saturating each image before the union: 80M against 57M (A), 20M against 17M (P).
- A last-in, first-out queue of labels: 56M against 57M.
- Leaving "does not fail" out of guards saves 10%. It stays in, so that no garbage state is ever stored.
- A separate memo for saturation results: 58M against 58M (A), 148M against 135 to 155M (E on `three-updates`).
- Memos at 8 and 32 insertions per entry: E on `three-updates` takes 239M and 490M, against 155M at 2.

## Cores

On the outbox the work hardly depends on the core: with P it is 17M for one core, 18M for 121, and 19M for 49,156. FLASH is
the exception, because its cores form cycles and each is visited 20 to 30 times: 12M to 48M against about 6M. With 2,400 to 3,900 cores,
the longest visits of the rounds allow 14 to 19 times the speed on 32 threads.

Members share no memo. In a simulation of 32 members on `typical`, G repeats its work five times over, and the slowest
members add up to 5.6M, against 18M on one. E, the best order for one machine, adds up to 33M, because its core (the relays)
divides none of the costly nodes.

Real machines agree. `UPDATE_COUNT=4` took 44 s on 32 cores of one machine, 94 s on 64 one-core machines, and was at 63% after 260 s on 600. One of the two runs on 600
changed its plan three times, and lost up to 8 x 10^12 states; the best of 600 proposals passes the threshold more easily than the best of 64. The other
changed it once, and its late rounds took 10 to 20 s each. That cause was not found. A core with too few values, and sets that cross each link once per batch, are the suspects.

## Roofline

A visit of a core needs its labels, one dispatch per core layer, and one memo lookup for each of closure, union, difference,
count, checksum and checks, and for each enabled rule that changes the core. With about 10 such rules that is 30 lookups:
0.15 µs from cache, or 3 µs if all miss to memory one after another. The measured cost of an additional visit is 3 to 7 µs.

With good plans, visits are under a tenth of the time. The rest is work on nodes, at 25 to 60 ns a unit. A memoized result
is an estimated 10 units and needs three dependent random accesses (the memo, the node, the unique table), which is 300 ns at memory
latency. So the operations run at the latency bound, and only overlapping the misses, or a better plan, would help.
Checks add 30 to 55% to the work of a search, and the final statistics 20 to 30% to its time.

## Symmetry

Representatives destroy the sharing, so sets hold all states. Burnside's lemma gives the orbits from the states that one
permutation of each conjugacy class fixes. `typical` gives the release's 611,052,972 orbits.

With 14 or more values, the fixed states of a long cycle cost far more than the search, and a lock that the flat space verifies in 2 s made
no progress. Trials now include that cost for groups of over 24 permutations, so such a model stays flat. Cycles that follow the plan's
order would make it cheap; that was not built.

## Checksum

One key per bit costs a multiplication per byte in the flat space. Keys that are powers of one generator turn that into
an addition per byte and one exponentiation per state.

## Tests

`crates/sets/tests/explicit.rs` compares every operation with explicit sets under a random plan. Of 3,000 seeds, 1,808 were
compared and all agreed.
Three faults were planted by hand, and each failed that test: a label bit missing from the key of a dispatch, a bit of the
action missing from the key of an image, and a collection that frees the last word of each live node.
