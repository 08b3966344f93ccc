---- MODULE FiniteSetsExt ----
EXTENDS Integers, FiniteSets, Folds, Functions
\* The definitions in ../community/FiniteSetsExt.tla replace these.
FoldSet(op(_, _), base, set) == _Unsupported("FoldSet")
kSubset(k, S) == _Unsupported("kSubset")
Quantify(S, P(_)) == _Unsupported("Quantify")

SumSet(set) == FoldSet(+, 0, set)
ProductSet(set) == FoldSet(LAMBDA element, product : element * product, 1, set)
ReduceSet(op(_, _), set, base) == FoldSet(op, base, set)
MapThenSumSet(op(_), set) == FoldSet(LAMBDA element, sum : op(element) + sum, 0, set)
FlattenSet(S) == UNION S
SymDiff(A, B) == (A \ B) \cup (B \ A)
Max(S) == CHOOSE greatest \in S : \A element \in S : greatest >= element
Min(S) == CHOOSE least \in S : \A element \in S : least <= element
Choices(Sets) == {Range(f) : f \in {choice \in [Sets -> UNION Sets] : \A set \in Sets : choice[set] \in set}}
ChooseUnique(S, P(_)) == CHOOSE only \in S : P(only) /\ \A other \in S : P(other) => other = only
====
