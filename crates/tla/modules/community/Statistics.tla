---- MODULE Statistics ----
ChiSquare(expected, actual, alpha) == _Unsupported("ChiSquare")
====
