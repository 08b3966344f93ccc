# Resumed cluster test reads nodes early

- **Found by:** One run of the tests on a loaded machine. Six repetitions passed.
- **Symptom:** `saved_runs::interrupted_local_cluster_resumes_on_the_same_nodes` failed where it unwraps and parses `nodes.json`.
- **Cause:** By reading, the test's own race. The launcher removes the file, and writes it once all nodes are ready. A resumed run
  needs no submission, so its workers can reach the breakpoint earlier.
- **Fix:** The test waits for the file. Its assertions are unchanged.
