# Flat liveness of wide states ran out of memory

- **Found by:** An independent, model-run test of recovery.
- **Symptom:** 20,011 states of 20 KB ended as out of memory at 384 MiB, after the exploration.
- **Cause:** A chunk of the history, a task that loads the graph and a block of the graph were all sized by entries. Compressed entries are
  small, but each of these is unpacked as a whole.
- **Fix:** All three are also bounded by the words of their unpacked states.
- **Test:** `resource_limits::the_liveness_graph_of_wide_states_spills`.
- **Cost:** States of more than 16 words can have more chunks, and those of more than 64 words have more blocks.
