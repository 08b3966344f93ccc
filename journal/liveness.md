# Liveness without stored edges

## Problem

Every state must be able to reach a goal. Safety costs about 60 ns a state, and liveness may add only 1.5 times
that, and one byte. Asking the owner of each successor costs two messages per edge, and edge-lean does not help.

## Options

- **Witness walks**, as in PReach, follow one helpful rule at a time. The user must name the unhelpful rules, and a
  failed walk proves nothing. They were rejected for that reason and not built, so there are no figures.
- **Reverse sweeps over single states**, trying local successors first. Exact, but a state whose local successors are
  all in earlier levels must query other shards. This is the *exact* sweep.
- **Sweeps over sinks.** Local rules lead from every state of a group into a terminal strongly connected component,
  and these components depend only on the leaf. If one state of each can reach a goal, the whole group can. Only
  those states query other shards, and a resolved group needs one byte in all. This is the *coarse* sweep.

Coarse sweeps alone would be incomplete: a sink may reach a goal only through a state that leaves its group before
reaching a sink. So exact sweeps follow when coarse ones stall, and only they can report a violation.

## Figures

`medium` on 8 threads of a loaded machine, one run each:

| Run | Sweeps | Search time |
|---|---|---|
| Safety | | 0.54 s |
| With liveness | 3 coarse, which left 65,376, 474 and 0 states | 0.65 s |
| `SCAN_OUTBOX=false`, 7.4 million states | 3 coarse and 5 exact, of 0.04 s and 0.2 s each | 1.7 s |

A coarse sweep takes a round per level even when a handful of groups is left, which is 2 s on 600 machines. Such
sweeps now visit all levels in one round.

## Limits

Exact sweeps keep marks in a hash table, so a violation, or a model without local rules, can take more than one
byte a state. A path to the goal that often changes between deeper and shallower levels needs a sweep per change.

A violation is much slower to establish than a proof. `large` with `SCAN_OUTBOX=false` has 127,824,480 states, and took
235 processor seconds (dev profile, loaded machine, one run), nearly all in exact sweeps: each one revisits every
stranded state. Lookups in the table of marks took 28%, presumably for cache misses. A table per group took 204 s, which one run on
that machine cannot tell from noise, and was not kept. Visiting whole groups instead of levels was rejected on paper: a
descending sweep now carries a mark along a path of any length, and would then need a sweep for each change of group.
