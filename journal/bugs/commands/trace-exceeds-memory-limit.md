# Trace exceeds memory limit

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** A trace with 1.2 million changes took 718 MB under `--memory-limit 128MiB`. The live page derived it for a headline.
- **Cause:** The creation of a trace did not test the stop flag, which the memory monitor sets.
- **Fix:** It tests the flag after each state. The live page takes the headline of a saved violation from its result.
- **Second fix:** `replay` holds a memory lease from loading to its report, and is undecided at the limit. Every reader of a log derives a
  trace under a lease too, within half of its free memory, and otherwise shows the result without it. JSON is written as a stream.
  At 128 MiB, `replay` of that trace peaked at 128 MiB with the executable's pages, instead of 792 MiB.
- **Limit:** A trace must fit in memory to be shown.
- **Test:** `resource_limits::a_derived_trace_stays_within_the_memory_limit`, and `a_stop_ends_the_creation_of_a_trace` in
  `crates/murphi/tests/replay.rs`.
- **Cost:** A node whose memory is nearly full serves the report of a long violation without its trace.
