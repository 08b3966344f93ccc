---- MODULE FiniteSets ----
LOCAL INSTANCE Naturals
LOCAL INSTANCE Sequences
IsFiniteSet(S) == _IsFiniteSet(S)
Cardinality(S) == _Cardinality(S)
====
