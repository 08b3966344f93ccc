---- MODULE RealTime ----
EXTENDS Reals
VARIABLE now
RTBound(A, v, D, E) == _Unsupported("RTBound")
RTnow(v) == _Unsupported("RTnow")
====
