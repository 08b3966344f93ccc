---- MODULE BagsExt ----
EXTENDS Integers
LOCAL ListCopies(count) ==
  IF count > 0 THEN _SetToSeq(1..count) ELSE _Assert(FALSE, "the counts of a bag must be positive")
FoldBag(op(_, _), base, B) ==
  _FoldLeft(LAMBDA outer, e : _FoldLeft(LAMBDA inner, i : op(inner, e), outer, ListCopies(B[e])),
            base, _SetToSeq(DOMAIN B))
====
