---- MODULE BagsExt ----
LOCAL INSTANCE Bags
LOCAL INSTANCE Integers
LOCAL INSTANCE Folds
\* The definitions in ../community/BagsExt.tla replace these.
FoldBag(op(_, _), base, B) == _Unsupported("FoldBag")

BagAdd(B, x) == [e \in DOMAIN B \cup {x} |-> IF e = x THEN CopiesIn(x, B) + 1 ELSE B[e]]
BagRemoveAll(B, x) == [e \in DOMAIN B \ {x} |-> B[e]]
BagRemove(B, x) == IF x \notin DOMAIN B THEN B ELSE IF B[x] = 1 THEN BagRemoveAll(B, x) ELSE [B EXCEPT ![x] = @ - 1]
\* As the published operator does, it ignores `choose`, and folds the copies of each element from `base` first.
MapThenFoldBag(op(_, _), base, f(_), choose(_), B) ==
  LET FoldCopies(e) == FoldBag(LAMBDA result, copy : op(result, f(copy)), base, [copy \in {e} |-> B[e]])
  IN MapThenFoldSet(op, base, FoldCopies, LAMBDA S : CHOOSE e \in S : TRUE, DOMAIN B)
SumBag(B) == FoldBag(+, 0, B)
ProductBag(B) == FoldBag(LAMBDA a, b : a * b, 1, B)
====
