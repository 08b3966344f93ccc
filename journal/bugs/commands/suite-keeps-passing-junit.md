# Suite keeps passing junit

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** A suite that failed early left the previous, passing JUnit file and artifacts.
- **Cause:** The JUnit file was never removed, the artifacts only after the models had loaded, and a failed print ended the
  suite.
- **Fix:** An earlier JUnit file is removed first, and the artifacts as soon as the names of the runs are known. A failed
  output is reported after the others are written.
- **Test:** `suite_failures::invalid_suite_leaves_no_output_of_an_earlier_one` and `full_stdout_does_not_suppress_the_files`.
- **Cost:** None.
