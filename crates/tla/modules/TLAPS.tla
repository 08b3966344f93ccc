---- MODULE TLAPS ----
\* Its operators occur only in proofs, which are skipped.
====
