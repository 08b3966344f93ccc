# `test`, `mutate` and `validate` passed faulty inputs

An independent test of the three commands found eleven gaps, with two causes.

**Text stood in for meaning.**
- `test` took the `>` of `Fence => token[w] = epoch` for a comparison with a constant, called the guard a bound of the model, and passed a service without its fence. The rule listed what a bound must not contain. It now lists what a bound may contain, so an unforeseen guard is tried, which can only cause a false alarm.
- `--split-by` compared raw JSON, so two serializers made two behaviours, and a double commit passed. Keys are normalized.
- Times were `f64`, whose step is 256 at the nanoseconds since 1970. They are integers now. The files of one clock are ordered by time, not by the command line.
- `--bind` renamed `u2` to `u1` and left a logged `u1` alone, which merged two rows.
- Any formula that began with `pc` or `stack` counted as generated by the PlusCal translator.

**The mutator saw only the leaves of `Next`.** It skipped the sets and arguments on the way there, the conditions of `CASE`, and the difference of a variable. The mutant of `Set(k, 1)` named a parameter, so it was invalid and dropped. With a mutant of the filter, `test` still skipped the refused step, because the model has no firing with those arguments; they now come from the mutant.

**Left open:** `\E u \in ready` has no mutant, since the text does not say which larger set `u` ranges over. The type invariant often does, but for messages that set is too large to enumerate. The values that the set has in other reachable states would be the right choice, and need an edit that is not textual.
