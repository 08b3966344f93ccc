# Sampling hangs in hidden state

- **Found by:** an independent, model-run test of the engine's fixes.
- **Symptom:** A search of 15,625 states never started, or ran out of memory, if a formula was expensive in a state that the `VIEW` hides.
- **Cause:** The walks that choose the layout ignore the view. Their budget counted evaluated nodes, but not the elements that one node enumerates.
- **Fix:** They abandon a state that enumerates more than 2^20 elements or characters, except in constants, and count the elements
  against their budget. The layout then stays open.
- **The same mistake elsewhere:** `\o` did not count the characters of strings, also in the budget of a walk (case `walk-budget-omits-strings`).
  The quantifiers of a guard never tested the budget (case `sampling-hangs-in-nested-quantifier`).
- **Test:** `tla_search::sampling_abandons_*`.
- **Cost:** A specification that enumerates that much in each state has a smaller sample, and may restart with a wider layout.
