# Input exceeds memory limit

- **Found by:** A limit noted in [an earlier fix](../commands/trace-exceeds-memory-limit.md), and a search for the same mistake.
- **Symptom:** Under `--memory-limit 128MiB`, a schedule of 42 MB took 1,099 MiB. A suite of 16 MB took 1.2 GB, and had not ended after 10 minutes.
- **Cause:** Both files were parsed before any memory limit applied.
- **Fix:** `replay` is undecided at once if the three copies that decoding makes do not fit, and parses under a lease. That schedule now ends after 0.4 s
  at 144 MiB, with the executable's pages. A reader of a log stops parsing a saved schedule at its limit too. A suite is refused if lower bounds of its memory exceed the limit.
- **Measured:** Loading a suite took 55 bytes per byte of tables, and 1.35 KiB per combination of a sweep.
- **Not changed:** `validate` has no memory limit, and reads lines of under 16 MiB. The limit of `report` covers only the trace of a run in a log.
- **Test:** In `resource_limits`: `a_schedule_is_read_within_the_memory_limit` and `a_suite_beyond_the_memory_limit_is_refused`.
- **Cost:** A suite file of over a fiftieth of the memory limit is refused even if it consists of comments, or `--filter` selects few runs.
  That refuses 14,000 runs at 64 MiB, which version 0.2.0 loaded.
