# A nested value in a counterexample stopped every node

Case `nested-value-stops-every-node`, found by an independent, model-run test of the log.

**Symptom.** After a violation with 38 nested records was saved, every node exited at its next start with "recursion limit
exceeded".

**Cause.** Rows were written as JSON of any depth, and read with the default limit of 128 levels. A result passed that limit
alone, but not inside a log entry.

**Fix.** `decode_json` reads rows, messages and result files without that limit. A value grows the stack as it is read or written,
and counts its own depth, up to 65,536. No new row depends on that limit: a trace with a value deeper than 16 levels is not
stored, but derived from the schedule when it is read, as long traces already were. So nodes never copy a deep value on their
small stacks.

**Test.** `nested_values::a_cluster_saves_any_depth_and_restarts`.

**Cost.** Reading such a result replays its schedule.
