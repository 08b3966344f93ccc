# Set argument exhausts memory

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** A violation among 4 states ended as out of memory, with `Next == Join(SUBSET Node)`.
- **Cause:** A step's label held the value of each argument.
- **Fix:** The size of a symbolic set is estimated first. Above 100,000 elements, the label has the source text.
- **Test:** `tla_results::a_label_names_a_large_set_without_enumerating_it`.
- **Cost:** A schedule of an earlier version with such an argument no longer matches the label.
