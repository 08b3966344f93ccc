---- MODULE Randomization ----
LOCAL INSTANCE Naturals
LOCAL INSTANCE FiniteSets
RandomSubset(k, S) == _Unsupported("RandomSubset")
RandomSetOfSubsets(k, n, S) == _Unsupported("RandomSetOfSubsets")
TestRandomSetOfSubsets(k, n, S) == _Unsupported("TestRandomSetOfSubsets")
====
