---- MODULE Randomization ----
LOCAL INSTANCE Naturals
LOCAL INSTANCE FiniteSets
RandomSubset(k, S) == _Unsupported("RandomSubset outside a sequential search")
RandomSetOfSubsets(k, n, S) == _Unsupported("RandomSetOfSubsets outside a sequential search")
TestRandomSetOfSubsets(k, n, S) == [i \in 1..5 |-> Cardinality(RandomSetOfSubsets(k, n, S))]
====
