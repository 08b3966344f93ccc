---- MODULE TLCExt ----
LOCAL INSTANCE TLC
LOCAL INSTANCE Integers
AssertEq(a, b) == a = b
\* The functions keep a disjunction from being split into actions. Unlike tuples, they spare DOMAIN no values.
TLCNoOp(val) == [index \in {1} |-> val][1]
TLCCache(expression, closure) == [index \in {1} |-> expression][1]
AssertError(err, exp) == _Unsupported("AssertError")
TLCGetOrDefault(key, defaultVal) == _Unsupported("TLCGetOrDefault")
TLCGetAndSet(key, Op(_, _), val, defaultVal) ==
  CHOOSE old \in {TLCGetOrDefault(key, defaultVal)} : TLCSet(key, Op(old, val))
CounterExample == _Unsupported("CounterExample")
ToTrace(CE) == _Unsupported("ToTrace")
TLCModelValue(str) == _Unsupported("TLCModelValue of a computed string")
TLCDefer(expression) == _Unsupported("TLCDefer")
PickSuccessor(exp) == _Unsupported("PickSuccessor")
\* `_Head` keeps `_ToString` from showing a set as an interval.
TLCFP(val) == _HashText(_ToString(_Head(<<val>>)))
TLCEvalDefinition(definitionName) == _Unsupported("TLCEvalDefinition")
====
