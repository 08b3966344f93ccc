# The representative of a class, and the digest of TLA+ states

## The problem

Under a `VIEW`, or a `SYMMETRY` that the specification breaks, the states of one class have different successors. Which one is
expanded decides counts and verdicts. The first design kept TLC's choice by storing each state's path of successor indexes in
172 bits, and only if random walks had met a `CHOOSE` among permuted values. Both shortcuts gave "verified" for specifications that
TLC refutes: one with 200 binary choices before the deciding step, one whose `CHOOSE` the walks missed, and one with a permuted
constant, where the search expanded a canonical image that is not reachable.

## Options

Only the last one was built, so the others have no measurements.

| Option | Outcome |
|---|---|
| Let the path grow, with a restart | One bit per level at least. A model with 100,000 levels would have states of 12 KB. |
| Replace the common prefixes of a level by their rank | It needs no sort, but gains nothing when many paths part early, so growth remains as a fallback. The tables would live in the ledger. |
| Rank every level with a bitmap | Nearly free on one machine. On a cluster it costs two more all-to-all rounds per level, and one state with 100,000 successors makes the bitmap huge. |
| Skip all this where the symmetry is provably sound | The order of evaluation errors in quantifiers is not symmetric, and a view needs it anyway. |
| **Mixed radix, and ranks when that passes 48 bits** | Chosen. A level of 2^20 states with 32 successors each is ranked every sixth level. |

The origin belongs to the engine's entry and not to the model's state. So counterexamples and the comparison with the interpreter
never see it. It has two columns, which packing narrows separately: one word would always be 64 bits wide.

Histories keep origins and not ranks. A rank is a function of the whole level, so a recovery repeats the three rounds and
stores nothing. Sender logs stay valid for the same reason.

## The digest

It used to hash dictionary codes, so `x` in 0..3 and in 100..103 had one digest, and `--skip-liveness` changed it. The search on
sets needs a digest that factors over fields. So the exponent of a value is a sum over its leaves, each hashed with its path, and every
layout is only another grouping of that sum. Summing the terms of all images under the symmetry would be exact, but costs the order of the
group per state. As for Murphi, exchanged values hash alike instead, and a term is multiplied by the size of its orbit.
