# stays-possible-confirmed-by-sample

- **Found by:** A model-run comparison of the documents.
- **Symptom:** Beyond 10,000 states, the interpreter confirmed a "stays possible" violation only on a sample of them.
- **Cause:** It stored whole states, and so had a bound on their number.
- **Fix:** It enumerates packed states without a bound. In turns it runs an abstraction refinement, which keeps only the fields that
  exclude the goal and evaluates the others as unknown. Either one confirms the violation.
- **Failed attempts:** Enumeration alone cannot finish after a search on sets. An abstraction that enumerated the values of the other
  fields never finished one state of `models/outbox.m`, whose rules copy whole records.
- **Test:** `confirmation::the_interpreter_confirms_*`, and `reachability::abstraction::tests` in `crates/murphi`.
- **Cost:** It runs on one thread and does not spill. For `models/outbox.m` with `SCAN_OUTBOX=false`, it took 2.7 s with 2 updates, 41 s with 3
  and over 150 s with 4, in a test build on a loaded machine.
  If the goal depends on most fields of very many states, or a function has a side effect, the run can end as incomplete, with
  `has_unconfirmed_violation`.
