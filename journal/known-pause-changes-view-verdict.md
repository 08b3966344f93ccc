# known-pause-changes-view-verdict

- **Found by:** The project's own journal and notes.
- **Symptom:** Under a `VIEW` or `SYMMETRY` that hides a violation, a pause of 3 s or the memory limit decided between
  "verified" and a violation.
- **Cause:** Walks ignore the declaration, and how many ran depended on wall time and memory.
- **Fix:** Under such a declaration the walks are one fixed sequence. The states found so far bound its prefix, and
  "verified" waits for the prefix of the final count. So every walk that ever runs belongs to the verdict of every run.
- **Not chosen:** No walks under such a declaration: a search that cannot finish would announce nothing. A constant number:
  it would double the time of small checks. A number in proportion to the states: one thread of walks would delay a search on
  many.
- **Test:** `view_walks`.
- **Cost:** Such a check of over 65,536 states compiles a second model, and takes fewer walks than before; a smaller one takes none.
  A symmetric specification of 2.7 million states took 4.2 to 5.1 s instead of 4.7 to 5.1 s, in three runs each on a loaded machine.
