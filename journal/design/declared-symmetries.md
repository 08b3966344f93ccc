# A TLA+ `SYMMETRY` on sets

## The problem

One line of a configuration kept a search flat. A batched outbox with three workers and three updates had found 12 million states after 40 s with its
`SYMMETRY`, and all 7e12 in 1.6 s without it. Sets store every state, so their verdict needs no symmetry. Only `states` does, which must be TLC's.

## Counting

Sets count orbits by Burnside's lemma, as for Murphi. That needs, for one permutation of each conjugacy class, the condition that it leaves a state unchanged.

| Option | Outcome |
|---|---|
| Close the layout under the group, and permute slots | Not built. Cells are grouped by samples, so every encoding would need a closure of its own, and the layout would differ from the one that the planner is tuned on |
| **Require the image of each part, in the layout of `--symmetry off`** | Chosen |

Each code of a slot stands for a part of a value: the whole of it, an element, or an entry of a function. It requires the codes that its image has. If the image has none, no
state with that code is unchanged. For a set, that gives only `g(S) \subseteq S`, which implies equality because `g` is a bijection.

The lemma needs a set that is closed under the group. An `Init` with `CHOOSE` breaks that, so the images of the initial states are added. They have the same orbits. A counterexample that
begins in an added state is permuted until it begins in a declared one.

## Soundness

If every formula has the same value in all states of an orbit, the reachable set is closed, and its orbits are those of the flat search. A value can differ only through a constant that a
permutation changes, or through `CHOOSE`, `SetToSeq` or `ToString`.

- **Proved.** Constants are evaluated. The [inferred types](hidden-errors.md) show that an operand has no permuted value, so its order is the same in every image. An integer extremum is unique. Then no site is left.
- **Watched.** Whether `CHOOSE m \in messages : ...` is unique is a property of the reachable states, which no form shows. The evaluator already looks for ties, so the model for sets keeps those sites. A tie is
  reported as an overflow of the layout. The hint for the next lowering names its line as the reason to stay flat. That needed no new kind of failure in the engine.
  A search on sets that ends has evaluated every state without a tie. The result keeps the assumption, so that it does not depend on the space.

Whether an evaluation *fails* can still differ, because a quantifier stops at its first witness. Sets evaluate every image. The flat search [watches the skipped elements](hidden-errors.md), and
starts again without symmetry if one fails. At first `--allow symmetry` prevented that, and a test then passed or failed by whether its search moved to sets. So both give one verdict, and the walks are not needed.

## One counterexample

Sets select the states of least rank. Under a proved symmetry the flat search does the same among all images: the least violating one, and then the least image of a predecessor that the same permutation
maps onto the path. Ranks add over the parts of a state, so each part keeps a vector with one rank per permutation. That limits the group to 16,384 permutations. Under a watched symmetry, an image is reachable
only if no tie exists, which the flat search knows only at its end. It keeps its own path there.

## Results

Seconds of processor time on one thread, development build, on a machine with a load of 70 on 32 cores. Each figure is one run.

| Workload | Orbits | Flat | On sets | `--symmetry off` |
|---|--:|--:|--:|--:|
| Batched outbox, 36 permutations | 198,239,655,567 | Unfinished | 2.7, 3.0 | 18.2 in one run |
| Wave, 144 permutations | 44,847,623 | 190, estimated | 9.5, 10.3, 11.8, 18.8 | 8.0 |
| Notebook, 144 permutations | 2,674,235 | 16.6 | 20.8, 22.0, 24.2 | 21.6 |

The audit, which counts the orbits, takes 0.3 to 2.7 s. The rest is the search of all states, so the notebook is slower on sets than flat until that search improves.
At first the planner divided the rate of its probe by the order of the group, and Wave stayed flat. Trials of a learned model count orbits too. Omitting that gave 8.9 and 22.7 s on Wave, and 19.6 and 25.1 s on the notebook, so it was not kept then.
Those runs differed by their keys. A profile later showed that each trial imported the conditions of all classes, which was a quarter of the first 7 s on Wave and of the first 10 s on the notebook, and left time for 2 challengers instead of about 30.
Trials of a learned model now count no orbits.

Of the public configurations with a `SYMMETRY` or an `ACTION_CONSTRAINT` that ran with `--space sets`, all 8 that are verified have TLC's count. Six name a `CHOOSE` with a tie.

## Tests

| Test | Reaches |
|---|---|
| `orbits::every_orbit_has_the_weight_of_the_group` compares the weights of all states with the interpreter's permutation of values | 46 of 48 random specifications. A planted omission of two elements fails it |
| `random_spaces::a_symmetry_gives_one_result_in_both_spaces` compares verdicts, counts, digests, coverage and schedules | Of 60: 14 proved, 3 watched, 23 violations, 4 skipped errors, and 13 with a named asymmetry. Counting every `CHOOSE` as proved fails it |
