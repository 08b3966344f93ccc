# A layout hint was read with other symbols

Case `symmetry-liveness-layout-hint-panic`, found by an independent, model-run test of TLA+ checking.

**Symptom.** "the compiler panicked" with a `SYMMETRY` and a temporal property, after the safety search had widened its layout.

**Cause.** A hint named symbols by their index in one compilation. The search for liveness compiles other formulas.

**Fix.** A hint has the text of its symbols. Its lines have a prefix, and lines without one, which earlier releases stored, are
skipped.

**Test.** `regressions::a_layout_hint_holds_in_a_compilation_with_other_symbols`.

**Cost.** Hints are longer. An unfinished run of an earlier release meets its overflows again.
