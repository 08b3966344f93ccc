# Native operators hid errors in their operands

Case `bag-difference-hides-error`, found by an independent, model-run test of TLA+ semantics.

**Symptom.** `EmptyBag (-) e` was verified although `e` has an error, which TLC reports.

**Cause.** The operator is defined in TLA+, so its operands are passed by name. TLC evaluates those of a native operator first.

**Fix.** Operators of `Bags` and of the community modules were called with a failing operand and empty others, here and in TLC.
Nine definitions now evaluate that operand: `(-)`, `\sqsubseteq`, `FoldFunctionOnSet`, `Contains`, `RemoveFirst`,
`SelectInSubSeq`, `SelectLastInSubSeq`, `ReplaceFirstSubSeq` and `ReplaceAllSubSeqs`.

**Test.** `crates/tla/tests/native_operators.rs`, with TLC's answers.

**Cost.** That operand is always evaluated.
