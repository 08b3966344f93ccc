---- MODULE FiniteSetsExt ----
FoldSet(op(_, _), base, set) == _FoldLeft(LAMBDA result, e : op(e, result), base, _SetToSeq(set))
kSubset(k, S) ==
  IF _Less(k, 0) THEN {}
  ELSE _FoldLeft(LAMBDA sets, i : UNION {{set \cup {e} : e \in S \ set} : set \in sets},
                 {{}}, _SetToSeq(_Range(1, k)))
====
