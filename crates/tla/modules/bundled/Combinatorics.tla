---- MODULE Combinatorics ----
EXTENDS Naturals
\* The definitions in ../community/Combinatorics.tla replace these.
choose(n, k) == _Unsupported("choose")
factorial[n \in Nat] == _Unsupported("factorial")
====
