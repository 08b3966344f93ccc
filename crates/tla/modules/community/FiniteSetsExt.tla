---- MODULE FiniteSetsExt ----
EXTENDS Integers, FiniteSets
LOCAL ListSubsets(k, S) ==
  _FoldLeft(LAMBDA sets, i : UNION {{set \cup {e} : e \in S \ set} : set \in sets}, {{}}, _SetToSeq(1..k))
FoldSet(op(_, _), base, set) == _FoldLeft(LAMBDA result, e : op(e, result), base, _SetToSeq(set))
kSubset(k, S) ==
  CASE k < 0 \/ k > Cardinality(S) -> {}
    [] 2 * k > Cardinality(S) -> {S \ set : set \in ListSubsets(Cardinality(S) - k, S)}
    [] OTHER -> ListSubsets(k, S)
Quantify(S, P(_)) == Cardinality({e \in S : P(e)})
====
