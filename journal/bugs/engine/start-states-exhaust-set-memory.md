# Many start states exhausted the memory of sets

- **Found by:** An independent, model-run test of the core.
- **Symptom:** 46,656 initial states ended as out of memory at 512 MiB with `--space sets`.
- **Cause:** They were united one at a time, each union copied one wide node, and no garbage was collected within the task.
- **Fix:** A task unites 512 start states among themselves and sends the result. Garbage can be collected between tasks.
- **Test:** `resource_limits::many_start_states_of_one_layer_fit_on_sets`.
- **Cost:** None.
