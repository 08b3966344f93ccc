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
- A thread of the flat space reports its own mistakes with each batch. Sets report those of all copies of the evaluator with the statistics of each member, which has learned all paths of its own states.

## The depth bound

Sampling, learning and the planner's probes look ahead. At first all copies of an evaluator reported one shared set, so a search with `--max-depth` exited with 0 or 3 depending on its space.

| Option | Why not |
|---|---|
| No such doubt in a search that is cut off | A mistake within the bound would pass. |
| A bounded search confirms the depth | Beyond its bounds, the suspicion decides, which depends on timing. |
| The learner knows the depth of its states | It draws them from sets, also from the closures of a probe. |
| **A flat thread reports only what it has met, and sets only suspect** | Chosen. |

If sampling has met a mistake, the search starts from the evaluator as it was before, because a cached constant would hide that mistake. This also keeps the
samples under a `VIEW`, which are other representatives, out of the result. A search on sets with a depth bound that has learned a mistake that no flat level has reported, restarts
in the flat space. So does one that has learned a mistake in a constraint behind a false one, which only the learner evaluates. That costs time only for a specification with such a mistake. A violation lists no such doubt, because the threads stop at different states.

## Tests

The cost is a lookup in branches that correct specifications never take. `tla_results::only_the_mistakes_in_reachable_states_are_doubts` has two rare mistakes,
two that need an unreachable combination and one that needs an absent element, in both spaces and on a cluster.
With a planted bug that lets speculations record mistakes, the test reported all three false ones on sets.
`only_the_mistakes_within_the_depth_bound_are_doubts` covers both spaces and a `VIEW`, and the engine's `remarks` test a lost member and a restart in every round.
