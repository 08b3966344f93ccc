---- MODULE BagsExt ----
FoldBag(op(_, _), base, B) ==
  _FoldLeft(LAMBDA outer, e : _FoldLeft(LAMBDA inner, i : op(inner, e), outer, _SetToSeq(_Range(1, B[e]))),
            base, _SetToSeq(DOMAIN B))
====
