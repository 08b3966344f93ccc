# stays-possible-confirmed-by-sample

- **Found by:** A model-run comparison of the documents.
- **Symptom:** Beyond 10,000 states, the interpreter confirms a "stays possible" violation only on a sample of them. This is open.
- **Cause:** It stores whole states, and so has a bound on their number.
- **Failed attempts:** Enumeration alone cannot finish after a search on sets. An abstraction that enumerated the values of the other
  fields never finished one state of `models/outbox.m`, whose rules copy whole records.
  51fbc67 alternated an unbounded enumeration with an abstraction refinement. For `models/outbox.m` with `SCAN_OUTBOX=false` it took 2.7 s
  with 2 updates, 41 s with 3 and over 150 s with 4, in a test build on a loaded machine. An independent, model-run test
  (`reengine-confirmation-loses-violation`) then had an 8-line model end as out of memory without its violation, so it was reverted.
- **Test:** The `known_issue_*` test of `confirmation`.
