# A summary's key omitted the variables of a subscript

Case `summary-omits-enabled-variables`, found by an independent, model-run test of TLA+ checking.

**Symptom.** A wrong "verified", and about 405,000 states in place of 440,815, if a definition scans one variable and uses
`ENABLED <<A>>_v`.

**Cause.** `Facts::variable_mask` lacked the variables of `UNCHANGED` and of subscripts, so the definition was cached by the code
of the scanned variable alone.

**Fix.** Those nodes add their variables to the mask.

**Test.** `regressions::a_summary_depends_on_the_subscripts_under_enabled`, and the planted fault `IncompleteMask` in
`nesting.rs`.

**Cost.** Such a definition is no summary.
