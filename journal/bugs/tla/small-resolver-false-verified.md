# Small resolver false verified

- **Found by:** An independent, model-run review of the TLA+ front end.
- **Symptom:** "Verified" despite `ASSUME Op(0)!1` after `ASSUME Op(1)!1` in an extended module. In a submodule, a name of the outer module
  took precedence over that of an extended one, so `INSTANCE ... WITH` also missed a constant that both extend.
- **Cause:** Repeated assumptions were recognized by their span, which for a subexpression is that of its definition. A submodule's scope starts with
  the outer names, and the first import of a name stayed.
- **Fix:** Assumptions are compared as expressions. As in TLC, an extended module hides the names around a submodule.
- **Test:** `tla_conformance`, with the recorded answers in `modules.txt`.
- **Cost:** None.
