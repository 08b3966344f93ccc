# Modelling mistakes

TLC warns if an `EXCEPT` has a key outside the domain, and if an `UNCHANGED` lists a variable that the action has changed. Both remove the steps that a
user meant to model, so invariants hold vacuously. fleetcheck verified such specifications in silence.

## Doubt or warning

The finished detector ran on the verified configurations of the public corpus: 197 to their end, and 14 large ones to depth 7. It reported one,
the test of the corpus for that very semantics. Correct specifications do not do this on purpose, so both are doubts: `missing-key` and `unchanged-conflict`.

## Detection

Most steps come from decision trees, and the evaluator also runs on values and states that do not occur. The answer must not depend on the space, the threads or the workers.

| Option | Why not |
|---|---|
| The interpreter repeats the first states, as for `Print` | It misses a rare step of a large model, and costs every run time. |
| A probe rule per site, as for handlers | It runs outside the transition tables, and would change the counts on sets. |
| The mistake is an overflow, and the search restarts without that site | Exact, but each site can double a long run. |
| The evaluator raises a suspicion, and a bounded search confirms it | Unreachable combinations on sets would cost seconds, and it is still incomplete. |
| **The evaluator records it, and a speculation stops at it** | Chosen. None of the others was built. |

## Why it is exact

- A mistake is recorded only outside a budget. Every such evaluation is one that the specification asks for, in a reachable state.
- Within a speculation, a new mistake ends the evaluation with `Fault::Stopped`, which no tree or cache records. A speculation on absent values disables itself for that task, as if it had
  exceeded its budget. The learner leaves that path unknown, and goes on. So each recorded path with a mistake was first evaluated on a reachable state.
- Trees stay exact, because the only new outcome is an unknown leaf. So verdicts and counts cannot change.
- The copies of an evaluator share one set. The flat space reports it with each batch, and sets with the statistics of each member, which has learned all paths of its own states.

Sampling and learning look ahead. So a violation lists no such doubt. A search that ends at `--max-depth` can list one of a deeper state, and whether it does can depend on the space.

The cost is a lookup in branches that correct specifications never take. `tla_results::only_the_mistakes_in_reachable_states_are_doubts` has two rare mistakes,
two that need an unreachable combination and one that needs an absent element, in both spaces and on a cluster.
With a planted bug that lets speculations record mistakes, the test reported all three false ones on sets.
