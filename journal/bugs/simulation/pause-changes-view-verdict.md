# Pause changes view verdict

- **Found by:** The project's own journal and notes.
- **Symptom:** Under a `VIEW` or `SYMMETRY` that hides a violation, a pause of 3 s or the memory limit decided between
  "verified" and a violation.
- **Cause:** Walks ignore the declaration, and how many ran depended on wall time and memory.
- **Fix:** A violation of walks binds the verdict only if it implies one of the finished search: without a `VIEW`, and with a
  `SYMMETRY` only if the form of the specification proves it. Any other is [provisional](cluster-violation-has-no-states.md).
- **Failed attempt:** A fixed sequence of walks, for which "verified" waited. A hidden history made them arbitrarily slow and large,
  a hidden counter overflowed in them, and they were too few for a search that cannot finish. A bound on the growth of a
  state removed only some of that.
- **Test:** `view_walks`.
- **Cost:** A finished check is "verified" if an unsound declaration hides its violation, as in TLC. Under a `VIEW` or an unproved
  `SYMMETRY`, nothing is announced during the search.
- **Later:** [A fixed sequence of bounded walks](hidden-violation-ends-verified.md) replaced this fix.
