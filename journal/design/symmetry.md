# Symmetry: soundness and canonical forms

All figures come from a 32-core AMD EPYC machine with a load average of 50 to 150, in release builds.
Times per state are from `cargo run --release -p fleetcheck-reduction --example time_canonicalizers`,
which takes the best of five runs per batch of random-walk states. They moved by up to 45% between
runs with the load, so only ratios within a row are reliable.

## Soundness

Scalarset types exclude arithmetic and ordering. What is left is iteration order, `clear`, start
states and properties of one value. Each scalarset is judged separately, so one bad loop does not
cost the other scalarsets their reduction.

**Loops.** Refusing every loop with a shared write would have refused the outbox model
(`total := total + 1`). The analysis inlines calls, records abstract accesses, and tests pairs of them
for commutation. Summaries per function were the alternative; they need an alias analysis for `var`
parameters, which inlining gets for nothing. Still refused although sound: a temporary declared
outside the loop, a running maximum, and `if p != self then a[p] := a[self]`.

**Short circuits** were the hard case. `exists p do x[p] = 1 end` may read an undefined element in one
state of an orbit and not in the representative, which would give a wrong "verified". The options:

| Option | Result |
|---|---|
| Ignore it | Unsound |
| Prove statically that no body fails | Refuses German: `Cache[i].State != I -> Cache[i].Data = AuxData` is safe only by an invariant of the protocol |
| Try all orders at run time when a body fails | Exact, but factorial, and needs a second compiled model in every evaluation path. Not built |
| Evaluate every iteration, and fail if any fails | Chosen. A rewrite of the syntax tree; the compiler folds it away where nothing can fail |

With the last option a reported failure may need another order to be real, so the schedule is permuted
until the interpreter reproduces it. Nested quantifiers can hide a failure in every order; `check` then
repeats the run without symmetry. No corpus model needs that.

**Start states** are run, and their set is tested for closure. That is exact and needs no analysis. An
asymmetric set would keep the verdict but break the concrete count, so the scalarset is left
unpermuted. That costs four corpus models their reduction (`ruMI.m`, `ruMI_werror.m`, `n_peterson.bug.m`
and `scalarset-put.m`); none has a published orbit count.

## Canonical forms

| Model | General search | Native row sort | Enumeration and row sort |
|---|---|---|---|
| Outbox, 3 processes | 193 ns | 15 ns | |
| Outbox, 8 processes | 973 ns | 67 ns | |
| Peterson, 7 processes | 469 ns | 54 ns | |
| Worker pool, 6 workers | 327 ns | 19 ns | |
| German, 5 nodes, 2 data values | 1,252 ns | | 106 ns |
| German, 5 nodes, 3 data values | 1,408 ns | | 254 ns |
| German, 8 nodes, 2 data values | 2,383 ns | | 202 ns |
| MCS lock, 3 processes | 380 ns | | 113 ns |
| MCS lock, 4 processes | 514 ns | | |
| MCS lock, 8 processes | 1,174 ns | | |

The first version (`ba73aa0`) had only the first two columns, on the guess that the general search
would take about 150 ns. At over a microsecond it costs about four times what the engine spends on a
whole state, which a group of order 4 or 12 barely repays. Permutations of two or three values are
linear over GF(2) on the encoding, so enumerating them needs no generated code. The general search
remains interpreted; it is what models with process-to-process pointers and four or more processes get.

The search prunes a child whose first terminal has the same image as its first sibling's. Without
that, a one-to-one assignment of 20 values to 20 processes has 20! terminals. One factorial case is
left: a core with many automorphisms that are not transpositions, all of which the leaf breaks.

The comparison with brute force found one bug. The diagonal of `a[p][q]` is an orbit of its own, so the
engine could have put it in the leaf and the rest in the core, while the canonicalizer treats the
array as one family. Field orbits are now whole families.

## Time to verdict

One thread, three runs each, CPU seconds, outbox with liveness.

| Model | Off | On | States |
|---|---|---|---|
| Outbox, `CRASH_LIMIT=0` | 28.3, 29.1, 32.0 | 3.3, 3.9, 4.0 | 205,877,040 to 34,639,924 |
| German, 5 nodes | 6.4, 7.3, 8.2 | 0.14, 0.15, 0.17 | 22,031,028 to 131,112 |

The orbit counts equal the published ones: 95,468 and 801,635 for the outbox model, 23,636 for the MCS
lock, 163,298 for Peterson and 852 for German. The four other corpus models with such a count use
union or multiset types, which the language does not support.

## Large scalarsets

Above 16 values the sorting network did not apply, and the general search spent half of its time testing groups of equal
rows for automorphisms. Without a relation equal rows are always interchangeable, so an insertion sort suffices. With 24
counters of six values, 237,510 orbits, one thread took 1.9 s, against 7.9 s before and 8.7 to 10.0 s in b8ecdee, on a busy machine.
A larger sorting network was not tried: it grows faster than linearly, and a successor is nearly sorted already.
