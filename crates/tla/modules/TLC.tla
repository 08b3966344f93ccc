---- MODULE TLC ----
LOCAL INSTANCE Naturals
LOCAL INSTANCE Sequences
LOCAL INSTANCE FiniteSets
Print(out, val) == _Print(out, val)
PrintT(out) == _Print(out, TRUE)
Assert(val, out) == _Assert(val, out)
JavaTime == _Unsupported("JavaTime")
\* Action composition is always available.
TLCGet(i) ==
  IF _ToString(i) = _ToString("-Dtlc2.tool.impl.Tool.cdot") THEN "true"
  ELSE _Unsupported("TLCGet")
TLCSet(i, v) == _Unsupported("TLCSet")
d :> e == _SingletonFunction(d, e)
f @@ g == _MergeFunctions(f, g)
Permutations(S) == _Permutations(S)
SortSeq(s, Op(_, _)) == _SortSeq(s, Op)
RandomElement(S) == _Unsupported("RandomElement outside a sequential search")
Any == _AnySet
ToString(v) == _ToString(v)
\* The tuple keeps a disjunction in v from being split into actions. Unlike [1], _Head evaluates all of v.
TLCEval(v) == _Head(<<v>>)
====
