---- MODULE Bags ----
LOCAL INSTANCE Naturals
LOCAL SumOver(S, Term(_)) == _FoldLeft(LAMBDA sum, e : sum + Term(e), 0, _SetToSeq(S))
LOCAL GetCount(e, B) == IF B[e] > 0 THEN B[e] ELSE _Assert(FALSE, "the counts of a bag must be positive")
IsABag(B) == \A e \in DOMAIN B : B[e] \in Nat \ {0}
BagToSet(B) == DOMAIN B
SetToBag(S) == [e \in S |-> 1]
BagIn(e, B) == e \in DOMAIN B
EmptyBag == <<>>
CopiesIn(e, B) == IF e \in DOMAIN B THEN B[e] ELSE 0
A (+) B == [e \in DOMAIN A \cup DOMAIN B |->
  (IF e \in DOMAIN A THEN GetCount(e, A) ELSE 0) + (IF e \in DOMAIN B THEN GetCount(e, B) ELSE 0)]
\* TLC evaluates every operand of a native operator. `_Assert(TRUE, e)` reports an error in `e`.
A (-) B ==
  CASE _Assert(TRUE, DOMAIN B) -> [e \in {d \in DOMAIN A : A[d] > CopiesIn(d, B)} |-> A[e] - CopiesIn(e, B)]
BagUnion(S) == _FoldLeft((+), <<>>, _SetToSeq(S))
A \sqsubseteq B == _Assert(TRUE, DOMAIN B) /\ \A e \in DOMAIN A : A[e] <= CopiesIn(e, B)
SubBag(B) ==
  _FoldLeft(LAMBDA bags, e : bags \cup {bag (+) _SingletonFunction(e, n) : bag \in bags, n \in 1..B[e]},
            {<<>>}, _SetToSeq(DOMAIN B))
BagOfAll(F(_), B) ==
  [e \in {F(d) : d \in DOMAIN B} |-> SumOver(DOMAIN B, LAMBDA d : IF F(d) = e THEN B[d] ELSE 0)]
BagCardinality(B) == SumOver(DOMAIN B, LAMBDA e : GetCount(e, B))
====
