# Baseline

Commit `faab534` is the first on which the main job runs from start to finish: `check --local-cluster`
compiles the outbox model on worker processes, explores it and saves the verdict in the replicated log.
Speed work is measured against it. It has no single-machine `check` yet; that came with `586fffb`, which
has the same engine.

It already has the split into core and leaf, so it is not a naive checker. What it lacks is a planner that
estimates leaf sizes, specialized inner loops, prefetching of cores, and huge pages. On `large` it chooses
a leaf that overflows the dictionary, and restarts with a narrower one.

`docs/performance.md` has the comparisons.
