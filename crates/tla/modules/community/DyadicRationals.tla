---- MODULE DyadicRationals ----
EXTENDS Integers
LOCAL Abs(n) == IF n < 0 THEN -n ELSE n
RECURSIVE FindDivisor(_, _)
LOCAL FindDivisor(a, b) == IF b = 0 THEN a ELSE FindDivisor(b, a % b)
Reduce(p) == LET d == FindDivisor(Abs(p.num), Abs(p.den)) IN [num |-> p.num \div d, den |-> p.den \div d]
====
