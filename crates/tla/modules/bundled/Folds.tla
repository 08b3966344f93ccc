---- MODULE Folds ----
\* The element that `choose` selects first is the outermost operand.
MapThenFoldSet(op(_, _), base, f(_), choose(_), S) ==
  LET fold[rest \in SUBSET S] == IF rest = {} THEN base ELSE op(f(choose(rest)), fold[rest \ {choose(rest)}])
  IN fold[S]
====
