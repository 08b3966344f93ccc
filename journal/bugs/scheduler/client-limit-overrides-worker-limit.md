# Client limit overrides worker limit

- **Found by:** An independent, model-run test of histories of requests.
- **Symptom:** A worker with `--memory-limit 64MiB` took 137 MiB for a run that was submitted with `--memory-limit 8GiB`.
- **Cause:** The limit of a run replaced that of the worker, also if it was higher.
- **Fix:** The lower one applies.
- **Test:** `workers::the_memory_limit_of_a_run_does_not_raise_that_of_a_worker`.
- **Cost:** A run that relied on its higher limit now needs the workers' own limit raised.
