---- MODULE Functions ----
\* TLC evaluates every operand of a native operator. `_Assert(TRUE, e)` reports an error in `e`.
FoldFunctionOnSet(op(_, _), base, fun, indices) ==
  CASE _Assert(TRUE, fun) -> _FoldLeft(LAMBDA result, i : op(fun[i], result), base, _SetToSeq(indices))
IsInjective(f) == _Cardinality({f[x] : x \in DOMAIN f}) = _Cardinality(DOMAIN f)
FoldFunction(op(_, _), base, fun) == FoldFunctionOnSet(op, base, fun, DOMAIN fun)
AntiFunction(f) == [y \in {f[x] : x \in DOMAIN f} |-> CHOOSE x \in DOMAIN f : f[x] = y]
====
