---- MODULE Combinatorics ----
EXTENDS Integers
\* `a * b \div d` where that is exact, without an overflow of the product.
LOCAL Scale(a, b, d) == (a \div d) * b + ((a % d) * b) \div d
choose(n, k) ==
  CASE ~_Assert(n >= 0 /\ k >= 0, "the arguments of choose must be natural numbers") -> 0
    [] k > n -> 0
    [] OTHER -> LET count == IF k < n - k THEN k ELSE n - k
                IN _FoldLeft(LAMBDA result, i : Scale(result, n - count + i, i), 1, _SetToSeq(1..count))
factorial[n \in Nat] == _FoldLeft(LAMBDA result, i : result * i, 1, _SetToSeq(1..n))
====
