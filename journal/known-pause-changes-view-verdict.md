# known-pause-changes-view-verdict

- **Found by:** The project's own journal and notes.
- **Symptom:** Under a `VIEW` or `SYMMETRY` that hides a violation, a pause of 3 s or the memory limit decided between
  "verified" and a violation.
- **Cause:** Walks ignore the declaration, and how many ran depended on wall time and memory.
- **Fix:** Walks run beside a search only if their violation implies one of the finished search: without a `VIEW`, and with a
  `SYMMETRY` only if the form of the specification proves it. The other walks follow once the search has ended unfinished.
- **Failed attempt:** A fixed sequence of walks, for which "verified" waited. A hidden history made them arbitrarily slow and large,
  a hidden counter overflowed in them, and they were too few for a search that cannot finish. A bound on the growth of a
  state removed only some of that.
- **Not chosen:** Discarding the violation of a walk when the search finishes: "verified" would contradict a known counterexample.
- **Test:** `view_walks`.
- **Cost:** A finished check never reports a violation that an unsound declaration hides; nor does TLC. Under a `VIEW` or an unproved
  `SYMMETRY`, nothing is announced during the search, and a run of `submit` has no walks. Under either declaration the search
  gets 95% of a deadline, and a command ends up to 1 s after its deadline or 2 s after a signal.
