# Many threads exhausted the memory that sufficed for few

- **Found by:** An independent, model-run test of the core.
- **Symptom:** TokenRing, with 46,656 initial states, was out of memory with 400 MiB and 32 threads, and verified with 128 MiB and 4.
- **Cause:** Each thread copies the evaluator, whose values grow with the initial states, and again for liveness. The bound on the
  threads ignored those copies.
- **Fix:** The copies of all threads may take a third of the memory limit.
- **Test:** `fairness::many_threads_fit_the_memory_that_suffices_for_few`.
- **Cost:** Such a specification uses fewer threads under a small limit.
