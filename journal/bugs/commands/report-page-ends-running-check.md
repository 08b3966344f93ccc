# Report page ends running check

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** One request for `/runs/RUN` ended the running check of a 256 MiB worker as out of memory. `report --report` exceeded its limit too.
- **Cause:** Only the trace had a limit. The HTML was then built as nested strings, and the search had grown meanwhile.
- **Fix:** The steps of a report are written one by one, with the same bytes as before. A trace takes at most half of the free memory.
  A node gives a report at most half of its free memory, and a quarter of its limit.
- **Test:** `resource_limits::an_html_report_needs_little_more_memory_than_its_trace` and
  `dashboard::a_report_leaves_most_of_the_memory_of_its_node_to_the_runs`.
- **Cost:** A small or busy node serves more reports without their trace. `report --cluster` derives it on the client.
