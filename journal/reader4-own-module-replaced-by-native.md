# reader4-own-module-replaced-by-native

- **Found by:** An independent, model-run review of the TLA+ front end.
- **Symptom:** "Verified" for a violated invariant that used an operator of the project's own `GraphSearch.tla` or `Graphs.tla`.
- **Cause:** A built-in module replaced every definition with a name and arity in its scope. That included the internal helper `GraphSearch`, and the
  standard operators that an override only imports, such as `Len` in `SequencesExt`. TLC replaces neither.
- **Fix:** The override of a community module replaces only what it defines and exports itself, and the helper replaces nothing.
- **Open:** `AreConnectedIn` in an own `Graphs.tla` is still replaced. TLC does that if the community modules are on its class path, and otherwise evaluates the
  text. The file does not say which is meant.
- **Not attempted:** Replacing only the texts of known releases. Any other release would then run its placeholder bodies and its definitions over
  infinite sets, or fold in another order than TLC.
- **Test:** `native_operators::a_file_keeps_the_definitions_that_are_not_native_in_its_community_module`, and
  `known_issue_a_module_named_like_a_community_module_keeps_its_definitions`.
- **Cost:** None.
