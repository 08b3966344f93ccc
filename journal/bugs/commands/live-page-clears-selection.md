# Live page clears selection

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** An update of the live page cleared a selection in a run's figures.
- **Cause:** Setting the text of a node collapses the ranges within it.
- **Fix:** The ends of the selection are restored.
- **Test:** `browser::live_page::selected_figure_stays_selected_when_it_changes`.
- **Cost:** None.
