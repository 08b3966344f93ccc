# Doubts

## The problem

Version 0.3.0 said "verified" and exited with 0 while it printed that the PlusCal translation was stale, that a named line might break the
`SYMMETRY`, or that liveness ignored the behaviours outside a constraint. `suite`, the release gate, did not even print those lines. Four small
specifications with real violations showed it: a withdrawal that was never translated, an election by `CHOOSE`, a history that a `VIEW` hid,
and a retry counter under a `CONSTRAINT`. Each note had been added as the remedy for one bug, in three places: `warnings`, `bounds.assumptions`
and `properties_not_checked`.

## The mechanism

A `Doubt` has a name, a file and a line. There are three sources, and one decision, `RunResult::apply_doubts`:

| Source | Known | Without `--allow` |
|---|---|---|
| `Outline::doubts` | When the sources are loaded | Exit code 2 |
| `Encoding::list_doubts` | When the model is lowered, but a search may settle it | Printed at once; incomplete unless settled |
| A remark of an expander | During the search | The same |

Remarks already travelled in the ledger's statistics to every member, so a cluster needed nothing new. A result in doubt has the verdict
`incomplete` and `is_in_doubt`. A fifth verdict would have been clearer, but scripts switch on the four that exist.

The second row could exit with 2 if the settling search ran first. Then every member would run it, every violation would wait for it, and a
large model with a doubt could never report its violation. So it runs last.

Not doubts: `--max-depth`, `--skip-liveness` and `CHECK_DEADLOCK FALSE` are requests, which the headline or `suite` states. A Murphi `assume` is
part of the model, and fairness is defined with it. The other notes beside exit code 0 were read: an omitted schedule belongs to a violation; a
field that no record has becomes `missing-key` if the `EXCEPT` is reached; the rest concern files and speed.

## Why no doubt means no hidden violation

**Symmetry.** If the steps, constraints and properties use no constant that a permutation moves, the only operators that can tell permuted values
apart are `CHOOSE`, `SetToSeq` (and every fold, which is defined by it) and `ToString`. The evaluator watches each use. If in a representative no
`CHOOSE` has a second candidate, and no ordered set or formatted value is moved, the same holds in every image, where evaluation gives the image of the result.
`Init` may be asymmetric: each orbit's representative is a reached state, and its successors stand for those of all its images.

The old remark had three gaps besides `SetToSeq` and `ToString`. It ignored a `CHOOSE` whose result was fixed although a moved candidate could
precede it in another image (`{None, a}` against `{None, z}`), a `CHOOSE` over a large `SUBSET`, and a later candidate whose test fails.

**Short circuits.** `\E p \in P : 1 \div x[p] = 1` is true in one state of an orbit and an evaluation error in another. So a quantifier
over permuted values that has a partial operator evaluates every element; see [hidden errors](hidden-errors.md).

**Views.** If only the one assignment of a hidden variable, or `UNCHANGED`, mentions hidden variables, states with equal views are bisimilar. A second
assignment, `v' \in S`, an argument and a subscript all count as reads. What remains is an [evaluation error in that assignment](hidden-errors.md).

An invariant that reads a hidden variable is appended to the view, as `Attempt(Inv)`. While it holds, that part of the key is constant and the count is TLC's. A
violating successor gets a new key, and is then an ordinary state with an ordinary schedule. The first plan was to test dropped successors like those
that a constraint excludes. That needs a step failure which the interpreter does not have, in the comparison and in replay. The price of the key is another digest.
Action properties were already tested on every generated step. Neither settles the doubt, since a violation can lie two dropped steps away.

**Constraints.** A violating behaviour that the search lacks must take an excluded step. For a query that requires a condition from the start, as that of
`<>P` does, the step must leave a state that satisfies it. Sets report no excluded steps, so this is decided by the bounded search, not by a remark.

## The bounded search

| Option | Why not |
|---|---|
| Restart the run without the reduction, as for liveness | No bound: an unbounded history never ends, and a large model takes the order of its group times as long |
| The engine with a state limit, as `replay` has | A second compilation, and no bound on the work of one hidden state |
| A search that races the main one | Its memory adds to that of the walks. Beginning it merely before the walks had ended exceeded 64 MiB in a test, and changed a schedule |
| **One thread after the search, on the same compiled model** | Chosen. Each state holds its whole representative, so ignoring the key removes both reductions |

Its bounds are counts of states, words and evaluated nodes. There are two sets, because the stakes differ. One thread, development build, one run each:

| Specification | States; without reductions | Whole run | Bounded search |
|---|--:|--:|--:|
| Paxos `MCVoting` | 77; 599 | 0.14 s | 10 ms |
| `MCGermanData` | 852; 3,390 | 0.51 s | 13 ms |
| Kafka KIP-966, no shutdown | 1,163; 5,531 | 0.80 s | 27 ms |
| `MCFlashWithMutex` | 2,024; 8,096 | 0.40 s | 28 ms |
| `BufferedRandomAccessFile`, undecided | 3,316 | 5.2 s | 143 ms |
| Neon reconfiguration, a doubt that is settled | 47,212; 184,368 | 3.0 s | 1.7 s |
| `SimplifiedFastPaxos/Paxos`, the same | 1,207; 48,514 | 4.5 s | 3.8 s |
| Neon static, a doubt that stays | 61,403 | 2.9 s | 1.8 s |
| Nine rows with liveness and a constraint | | 0.2 to 6 s | Under 30 ms |

With `--allow`, the last three searches take 0, 99 and 0 ms. The small bound was first 16,384 states, and applied to every run: Zen, with 11,197 orbits,
then took 0.67 of its 1.55 s there, for no answer. A search that cannot end is now skipped unless a doubt depends on it. A bound of 8 MiB for both sets lost Neon's reconfiguration.

Watching `ToString` made a test with 150,000 nested keys hang: `permute_value` permuted each key twice, which is exponential in the depth.

The required walks still run beside the search. As a phase after it they would be simpler, but a search under a `VIEW` that never ends would lose its
early violation, and their outcome does not depend on the race. The prefix search keeps its own visited set, which holds hashes so that states of any size fit.
Shortcuts, regions and the bounded search share `SearchTree`.

## The public corpus

Of 307 rows, with 12 s each:

| Doubt | Rows that need `--allow` | Why it is real |
|---|--:|---|
| `stale-translation` | 1 | In `exactly_once_none_atomic`, the translator's output has other variables than the committed translation |
| `symmetry` | 1 | Neon's `MaxVoteAcc` chooses among acceptors with equal votes. That is probably harmless, but only an argument about the protocol shows it |
| `view` | 1 | Nano's view hides `hashFunction`, which a guard reads |
| `constrained-liveness` | 9 | In each, the search meets an excluded step or initial state, after which the property is not checked: Disruptor twice, CRDT, ReplicatedLog, InnerSequential, AlternatingBit, EWD687a, AsyncTerminationDetection, TCP |
| `missing-key` | 1 | `ExceptOutsideDomain` tests that very case |

Two rows with a `CHOOSE` among permuted values and the small Nano are settled. Eight others with a `SYMMETRY` or `VIEW` are confirmed without them. No row has a hidden violation.
Three rules keep spurious doubts away, each with a test: `Init`, messages, and folds by a commutative operator. The usual recursive sum by `CHOOSE` is recognized by its form: if the term does not mention the remaining set, and the other arguments stay, the result is the sum of the terms in any order. So is a fold whose step returns one of the two integers that it compares, the accumulator and a term without it: that is a maximum or a minimum. `MapThenSumSet`, whose choice is an operator argument, is still a doubt.

The random test has 150 specifications with both reductions. Each has the verdict of its unreduced search, and each hidden violation has a doubt. Twelve hide one, and the test fails if the analysis of views ignores the guards.

Four large public specifications end in doubt. One doubt was spurious:

| Specification | Line | Finding |
|---|---|---|
| etcd | `FoldBag` that adds the messages of one sender to a bag | Spurious. A fold is now accepted if each item applies one commutative step or none, by a condition that ignores the accumulator. Adding to a bag is such a step: it fails on a count in every order or in none, and strict mode watches its keys. |
| Neon | `CHOOSE` of an acceptor with the greatest vote | Real. The step then reads the term of that acceptor, and TLC misses [103 orbits](tla-lowering.md). |
| BookKeeper | `CHOOSE` of an ensemble | Real. Bookies that qualify alike may differ in their entries, and the choice becomes part of the state. |
| Kafka | The view hides `aux_ctrs` | Real. Guards compare those counters with their limits, so the first state of a view may have used up a fault that a dropped one still has. |

## What an independent test found

A remark had been advice, so nothing had tested that none is lost. Once it decides a verdict, each gap is a false "verified":

- Remarks were collected only from expanded states, so the invariants in the level at `--max-depth` gave none.
- A constant that cannot be evaluated, such as `[holder : {Leader}, term : Nat]`, counted as fixed. The search for moved constants also cached "none" for
  a definition whose recursion it had cut. It is now a worklist that enters every constant without a value.
- An `Assert` within the assignment of a hidden variable was no read. It is a property that the user wrote, so it now counts, as do a `CASE` without `OTHER` and the partial operators other than application.
- Spurious: `\A n \in Nodes : [](I(n))` is expanded into constants that a permutation moves. Its form is now examined before the expansion. That does not
  suffice if it has a `CHOOSE`, which the expansion may evaluate unwatched. `BagUnion`, `SubBag` and `SetToSeqs` order a set without effect.

A wrong guess: an expander reports each remark once, so a round that is lost with a worker seemed to lose it, and a commit added a set of remarks to each thread.
Its test passed without it, because `Findings::drain_from` already leaves the remarks with the thread. The set is gone, and the test stays.
