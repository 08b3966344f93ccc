# Baseline

Commit `faab534` is the first on which the main job runs from start to finish: `check --local-cluster`
compiles the outbox model on worker processes, explores it and saves the verdict in the replicated log.
Speed work is measured against it. It has no single-machine `check` yet; that came with `586fffb`, which
has the same engine.

It already has the split into core and leaf, so it is not a naive checker. What it lacks is a planner that
estimates leaf sizes, specialized inner loops, prefetching of cores, and huge pages. On `large` it chooses
a leaf that overflows the dictionary, and restarts with a narrower one.

Seconds for safety, old and new alternately, three runs each:

| Run | Baseline | `52e3480` |
|---|---|---|
| `small`, 1 thread | 0.63, 0.68, 0.94 | 0.62, 0.65, 0.72 |
| `medium`, 1 thread | 2.58, 3.01, 3.30 | 2.30, 2.35, 2.88 |
| `medium`, 32 threads | 0.70, 0.75, 1.21 | 0.39, 0.42, 0.46 |
| `large`, 32 threads | Stopped after 25, each time | 2.26, 2.45, 2.53 |
| `large`, 32 one-core machines | 9.7, 9.8, 11.6 | 4.7, 5.1, 5.4 |

On one thread the ranges overlap, so the tuning of the inner loops has no clear gain on the outbox model.
