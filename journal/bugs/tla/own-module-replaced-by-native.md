# Own module replaced by native

- **Found by:** An independent, model-run review of the TLA+ front end.
- **Symptom:** "Verified" for a violated invariant that used an operator of the project's own `GraphSearch.tla` or `Graphs.tla`.
- **Cause:** A built-in module replaced every definition with a name and arity in its scope. That included the internal helper `GraphSearch`, and the
  standard operators that an override only imports, such as `Len` in `SequencesExt`. TLC replaces neither.
- **Fix:** The override of a community module replaces only what it defines and exports itself, and the helper replaces nothing. It does so only if the
  checksum of the file's definition, with those that it uses in the file, is in `checksums.txt`. That list covers the modules of the public test corpus.
  That lacks `DyadicRationals`, whose `Reduce` is still replaced by name: as written, it failed on `Half(Zero)`.
  A refusal applies whatever the text. Of the other replaced definitions in the corpus, only `IOEnv`
  is a placeholder, and evaluating that is refused, since it chooses from an infinite set. The bodies of other versions were not checked.
- **Not chosen:** Trusting each file from `--library`, where a project's own modules can be too.
- **Test:** `native_operators::a_file_with_the_name_of_a_community_module_keeps_its_own_definitions`. The tests of the built-in operators now use
  the real modules instead of stand-ins.
- **Cost:** A definition that differs in another version is evaluated as written. It can then be slower, be refused, or fold a set in another order than TLC.
- **Follow-up:** An independent, model-run test of the fix (case `native-ignores-override-of-dependency`) appended a definition `odd` to `Bitwise.tla`, which the
  checksum took for the `LET` name of `shiftR`. It now follows only the definitions in scope
  (`a_later_definition_with_the_name_of_a_local_does_not_prevent_a_replacement`). That test also showed that a recognized operator ignores an
  override of a definition that it uses, and an edit of another module. TLC with the community modules does the same, so `docs/tla.md` states it.
- **Open:** That is a known issue (`known_issue_a_built_in_operator_follows_an_edit_of_a_definition_that_it_uses`). Not attempted: the replacement is decided before
  names are resolved, so an override of another definition with the same name would disable the operator too.
