# commands-trace-exceeds-memory-limit

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** A trace with 1.2 million changes took 718 MB under `--memory-limit 128MiB`. The live page derived it for a headline.
- **Cause:** The creation of a trace did not test the stop flag, which the memory monitor sets.
- **Fix:** It tests the flag after each state. The live page takes the headline of a saved violation from its result.
- **Not fixed:** A trace must still fit in memory, and `replay` and `report` derive it without a limit.
- **Test:** `a_stop_ends_the_creation_of_a_trace` in `crates/murphi/tests/replay.rs`. The headline has no test of its memory.
- **Cost:** None.
