---- MODULE Functions ----
FoldFunctionOnSet(op(_, _), base, fun, indices) ==
  _FoldLeft(LAMBDA result, i : op(fun[i], result), base, _SetToSeq(indices))
IsInjective(f) == _Cardinality({f[x] : x \in DOMAIN f}) = _Cardinality(DOMAIN f)
====
