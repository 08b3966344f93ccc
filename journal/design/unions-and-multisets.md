# Unions and multisets

## Problem

Many public Murphi models are written for CMurphi and use its `union` and `multiset` types, which Rumur
lacks. A multiset has no order, and a permutation of a scalarset changes the order of its elements, so
counts under symmetry are exact only if both are handled together.

## What CMurphi does

Its manual leaves much open, so about 60 probe models were run through CMurphi 5.4.9.

- An assignment copies an undefined scalar. For scalarsets and unions, undefined is an ordinary value in `=`,
  `switch`, `ismember`, `?:` and `return`. An undefined enum or integer fails there.
- Whether an undefined union equals an undefined scalarset depends on the compiler's `-b` option. Without it they are
  equal, which is the meaning here.
- A union value of the wrong member is assigned without an error. Here it is a violation.
- `MultisetRemovePred` removes as it goes, and `MultisetAdd` fills the first free entry.
- `choose` has one instance per occupied entry, also for equal elements.
- A rule's number is a real priority: only the enabled rules with the lowest number fire. The default is 0.

Rumur's tests require the strict treatment of undefined values, and the public models require the lenient one. An
option would have to be repeated in every command and schedule. So a union or multiset type selects the lenient
one, which no model that was valid before can have. `UNDEFINED` and the other small constructs do not select it, so that
a slip in a Rumur model removes no check.

## Representation

| Type | Option | Result |
|---|---|---|
| Union | A record with one field per member | Needs no change to the canonicalizer, but makes a scalar an aggregate in every index, loop and parameter |
| | One scalar that numbers the members' values consecutively | Chosen. An array or ruleset over it needs nothing new; a field that holds it needs a table from codes to permuted values |
| Multiset | A counter per possible element | No order, but exponential in the fields of a message |
| | Entries that stay sorted at every operation | Moves the element that a `choose` index or an alias denotes |
| | Entries with a flag, sorted once at the end of a step | Chosen |

The sort is an IR function, called for each multiset in the write footprint of a rule. So native code, sets,
both partial-order reductions and liveness see an ordinary program, though sets refuse the loop of a large one. The other options were rejected on
paper, and not built.

At first all multisets of a type shared one sort function, which reached them through a reference. Its helper calls took a third of the time.
One function per multiset runs the same IR on fixed fields. On a public MOESI model with 2,547,730 states, it took 10.4, 6.0 and 7.2 s of CPU time
instead of 16.9, 16.2 and 15.7 s (alternating, development profile, loaded machine), with the same digest.

An index variable is no value. It selects an element of the multiset over which it ranges, which is checked by address at run time,
so aliases of the multiset work and `m2[i]` cannot reveal a position.

## Symmetry

The image of a state under a permutation renames the values in each entry, moves the multiset with the arrays around it, and sorts it
again. That is a group action on normalized states, so the general canonicalizer applies unchanged. It only needs signatures that no permutation
changes: each entry is hashed as a whole, and the hashes are added. The digest gives all entries of a multiset the same keys.
The sorting and linear canonicalizers are not used with unions or such multisets. Burnside's lemma in the space of sets would need
the equality of two multisets as a term, so sets refuse a multiset whose elements hold permuted values.

**Soundness.** The result of a step must not depend on the order of the entries, nor on the order of a loop over a scalarset.

1. `MultisetCount` evaluates every element, so its value and whether it fails depend on no order, unless the predicate has a side effect.
2. `MultisetRemovePred` is a loop whose iterations must commute, by the test for loops over scalarsets.
3. Between iterations of any loop, a multiset is a map from values to counts, plus a size. Additions increase both, so they commute,
   and an overflow occurs in every order or in none. A count or removal whose predicate is `m[i] = p`, for the loop variable `p`,
   touches only the count of `p`. A removal decreases the size, and therefore conflicts with an addition.
4. `assert MultisetCount(i: m, true) < capacity` before an addition to `m` reads the size, but fails only if the addition would. It is ignored if only
   call-free assignments to other locals lie between them.
5. After a removal and an addition, or an assignment of the whole multiset, the entry of a `choose` holds an element that
   depends on the order. A small data-flow analysis follows that through branches and loops, and any later use turns symmetry off.

If 1, 2 or 5 fails, even a search without symmetry covers only one order, so that is the doubt `multiset-order`. The first version only
turned symmetry off, and said nothing about a model without scalarsets. Without 3 and 4, every loop that sends invalidations would turn symmetry off.

## Evidence

The corpus and nine public repositories gave 31 distinct models with these types. All of them load.

| Models | Result |
|---|---|
| 24 | Verified, with the number of concrete states that CMurphi gives with `-nosym`; two need deadlock detection off in both |
| 6 of those | Also the orbits and transitions of CMurphi's exhaustive `-sym1` |
| 5 of those | Also the orbit count in their own comments |
| 6 | A violation. CMurphi reports the same one in five, and its C++ output for the sixth does not compile. |
| 1 | Neither checker finished in the time given, 70 s and 100 s on one core. |

Two of the DASH models have fewer orbits than their comments state, 254,743 against 254,987 and 133,426 against 133,484. Those figures vary with
CMurphi's options, as its default reduction is a heuristic. Several course models keep one scalarset unpermuted, because their start state picks the last data value.
Three HeteroGen models get no symmetry, because the analysis cannot show that a loop over the caches sends to distinct ordered queues.

Random models are compared with the interpreter in sampled states, and with a brute-force count of orbits, which also checks that each level is
closed under the permuted scalarsets. Of 1,500 seeds, 147 were too large, 668 were verified with a permuted multiset and 356 with a scalarset that the
analysis rejects. None differed. For a model without the doubt, reversing the entries must not change the effects of any rule. Two planted faults, in conditions 4 and 5,
are first caught by seeds 524 and 2,170, so a default run of 60 seeds would miss them; hand-written cases cover each condition.
