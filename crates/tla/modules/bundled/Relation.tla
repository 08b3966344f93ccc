---- MODULE Relation ----
EXTENDS Naturals, FiniteSets
\* A relation `R` is a function from pairs to Booleans.
IsReflexive(R, S) == \A a \in S : R[a, a]
IsReflexiveUnder(op(_, _), S) == IsReflexive([a, b \in S |-> op(a, b)], S)
IsIrreflexive(R, S) == \A a \in S : ~R[a, a]
IsIrreflexiveUnder(op(_, _), S) == IsIrreflexive([a, b \in S |-> op(a, b)], S)
IsSymmetric(R, S) == \A a, b \in S : R[a, b] <=> R[b, a]
IsSymmetricUnder(op(_, _), S) == IsSymmetric([a, b \in S |-> op(a, b)], S)
IsAntiSymmetric(R, S) == \A a, b \in S : R[a, b] /\ R[b, a] => a = b
IsAntiSymmetricUnder(op(_, _), S) == IsAntiSymmetric([a, b \in S |-> op(a, b)], S)
IsAsymmetric(R, S) == \A a, b \in S : ~(R[a, b] /\ R[b, a])
IsAsymmetricUnder(op(_, _), S) == IsAsymmetric([a, b \in S |-> op(a, b)], S)
IsTransitive(R, S) == \A a, b, c \in S : R[a, b] /\ R[b, c] => R[a, c]
IsTransitiveUnder(op(_, _), S) == IsTransitive([a, b \in S |-> op(a, b)], S)
IsStrictlyPartiallyOrdered(R, S) == IsIrreflexive(R, S) /\ IsTransitive(R, S)
IsStrictlyPartiallyOrderedUnder(op(_, _), S) == IsStrictlyPartiallyOrdered([a, b \in S |-> op(a, b)], S)
IsPartiallyOrdered(R, S) == IsReflexive(R, S) /\ IsAntiSymmetric(R, S) /\ IsTransitive(R, S)
IsPartiallyOrderedUnder(op(_, _), S) == IsPartiallyOrdered([a, b \in S |-> op(a, b)], S)
IsStrictlyTotallyOrdered(R, S) == IsStrictlyPartiallyOrdered(R, S) /\ \A a, b \in S : a = b \/ R[a, b] \/ R[b, a]
IsStrictlyTotallyOrderedUnder(op(_, _), S) == IsStrictlyTotallyOrdered([a, b \in S |-> op(a, b)], S)
IsTotallyOrdered(R, S) == IsPartiallyOrdered(R, S) /\ \A a, b \in S : R[a, b] \/ R[b, a]
IsTotallyOrderedUnder(op(_, _), S) == IsTotallyOrdered([a, b \in S |-> op(a, b)], S)
TransitiveClosure(R, S) ==
  LET AddPaths(pairs, via) == pairs \cup {<<a, b>> \in S \X S : <<a, via>> \in pairs /\ <<via, b>> \in pairs}
      closure == _FoldLeft(AddPaths, {<<a, b>> \in S \X S : R[a, b]}, _SetToSeq(S))
  IN [a, b \in S |-> <<a, b>> \in closure]
ReflexiveTransitiveClosure(R, S) == LET closure == TransitiveClosure(R, S) IN [a, b \in S |-> a = b \/ closure[a, b]]
IsConnected(R, S) == LET closure == ReflexiveTransitiveClosure(R, S) IN \A a, b \in S : closure[a, b]
====
