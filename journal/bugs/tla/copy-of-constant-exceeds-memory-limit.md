# Copy of constant exceeds memory limit

- **Found by:** An independent, model-run test of clients' histories.
- **Symptom:** A specification with a large constant took a worker to 127 MiB under a limit of 70 MiB.
- **Cause:** The sampler copied the constants to a new store, without testing the stop flag or the memory.
- **Fix:** The copy announces its growth, and is abandoned at a stop.
- **Test:** `workers::the_copy_of_a_constant_cannot_take_a_worker_past_its_memory_limit`.
- **Cost:** None.
