# Replay gone after reordering

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `replay` said "gone" after two instances of one action, or one rule under two aliases, were swapped.
- **Cause:** Their checksums were equal, so the position selected one, and a matching checksum counted as certain.
- **Fix:** The checksum also covers the enclosing aliases, or the module and the substitutions. A checksum of the text alone
  still finds its rule, but is undecided if a copy in another context could be meant.
- **Test:** `edited_models::equal_rules_*`, `instances_of_one_action_*` and `schedule_without_contexts_*`.
- **Cost:** Such rules have new checksums in schedules. A Murphi model is parsed twice more.
