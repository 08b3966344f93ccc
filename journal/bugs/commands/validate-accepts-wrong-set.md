# Validate accepts wrong set

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `validate` accepted two logged acknowledgements for a set with one.
- **Cause:** Several partial objects could match the same element.
- **Fix:** Patterns and elements need a perfect bipartite matching.
- **Test:** `validated_values::elements_of_a_set_are_matched_one_to_one`.
- **Cost:** Two allocations per compared set.
