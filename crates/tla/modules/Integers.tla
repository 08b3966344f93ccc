---- MODULE Integers ----
EXTENDS Naturals
Int == _Int
-. a == _Negate(a)
====
