# View walks exhaust search memory

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Walks under a `VIEW` ended a search that fits 512 MiB as out of memory.
- **Cause:** One evaluation on a hidden variable grew without a bound, and the pool could only stop the whole run.
- **Fix:** Near a limit, the pool stops those walks first if over a quarter of the memory is uncharged.
- **Test:** `view_walks::walks_that_exhaust_the_memory_do_not_end_the_search`.
- **Cost:** The rest of that search has no walks.
- **Later:** [A fixed sequence of bounded walks](hidden-violation-ends-verified.md) replaced this fix.
