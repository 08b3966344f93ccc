# Flat liveness of wide states ran out of memory

- **Found by:** An independent, model-run test of recovery.
- **Symptom:** 20,011 states of 20 KB ended as out of memory at 384 MiB, after the exploration.
- **Cause:** A chunk of the history, a task that loads the graph and a block of the graph were all sized by entries. Compressed entries are
  small, but each of these is unpacked as a whole.
- **Fix:** All three are also bounded by the words of their unpacked states, and so are the batches between members. The tables of
  the digest took 32 KiB per word, which ended the same model at 192 MiB even without liveness. They now cover 128 words, with the same digests.
- **Test:** `resource_limits::the_liveness_graph_of_wide_states_spills` and `the_digest_of_wide_states_*`.
- **Cost:** States of more than 16 words can have more chunks, and those of more than 64 words have more blocks.
