# The canonical form of one state took factorial time, and ignored stops

- **Found by:** An independent, model-run test of the engine.
- **Symptom:** A model of 74 states with 24 rings never ended. A deadline, SIGTERM and `cancel` had no effect.
- **Cause:** The search broke each tie in every way, pruned only children that equal the first, and read no stop flag.
  The final scan of a visited set read none within a shard either.
- **Fix:** A node keeps only the children with the least invariant, and one of each orbit under the automorphisms found so far. The search
  and the scan poll the stop flag. A round that a stop may have cut short is discarded. Some states still take exponential time.
- **Test:** `canonical_forms::canonicalizes_many_rings_*`, `stop_tests`, and `storage::a_scan_ends_*`.
- **Cost:** A probe refines every child of a node. Among equally short schedules, a model with such ties may get another one.
