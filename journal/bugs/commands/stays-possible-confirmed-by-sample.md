# Stays possible confirmed by sample

- **Found by:** A model-run comparison of the documents.
- **Symptom:** Beyond 10,000 states, the interpreter confirmed a "stays possible" violation only on a sample of them.
- **Cause:** It explored from the last state of the schedule, which can lead to billions of states.
- **Fix:** Partial. The property is violated if any reachable state cannot reach the goal. So the interpreter takes a random walk, and explores
  from its end, where few states remain if the model makes progress. For `models/outbox.m` with `SCAN_OUTBOX=false` and 2 or 3 updates,
  that is one state. This exploration may store about 60,000 states. If it contains the last state, it is the complete one.
- **Open:** If the walk ends among more states that lead to each other, the confirmation is still a sample, and the result says so. An
  interpreter is slower than the search by orders of magnitude, so a complete confirmation must either delay the violation without a bound or lose it.
- **Failed attempts:** An abstraction that enumerated the values of the other fields never finished one state of `models/outbox.m`, whose
  rules copy whole records. 51fbc67 alternated an unbounded enumeration with an abstraction refinement. On the model above it took 2.7 s
  with 2 updates, 41 s with 3 and over 150 s with 4, in a test build on a loaded machine. An independent, model-run test
  (`reengine-confirmation-loses-violation`) then had an 8-line model end as out of memory without its violation, so it was reverted.
- **Test:** `confirmation::the_interpreter_*`, and its `known_issue_*` test for the open part.
- **Cost:** At most 2.25 million more rule evaluations, after the memory of the sample is freed.
