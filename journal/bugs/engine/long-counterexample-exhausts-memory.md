# A long counterexample exhausts a small memory limit

- **Found by:** An independent, model-run test.
- **Symptom:** A counter that violates its invariant after 50,000 steps ends as out of memory at 128 MiB, on one machine and on a cluster, with "a possible counterexample was not confirmed yet".
  At 1 GiB the process peaks at 170 MB, and at 200 MB in TLA+. Version 0.2.0 has the same limit. This is open.
- **Cause:** The confirmation holds the schedule, its JSON, the interpreter's states and the trace at once, and none of them spills.
- **Fix:** None was tried. A result holds its whole schedule, so fewer copies would only move the limit.
- **Test:** `resource_limits::known_issue_a_long_counterexample_fits_little_memory`.
