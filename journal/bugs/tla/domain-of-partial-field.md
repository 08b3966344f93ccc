# `DOMAIN` of a partial field: false "verified"

- **Symptom:** With `P == [k \in {1} |-> 1 \div x]` and `x = 0`, `DOMAIN [a |-> P].a = {1}` passed. TLC and version 0.3.0 fail.
- **Cause:** The [fix of eager evaluation](eager-evaluation-false-violations.md) spared the values of every selected function. 15 probes of TLC show a narrower rule: only the left operand of `[key]`
  is deferred. `.field` defers nothing, and neither does the body of an applied function constructor. So `[a |-> P]["a"]` passes, and `[a |-> P].a` and `[j \in {1} |-> P][1]` fail.
- **Fix:** Both evaluators follow that rule. The tree has one node for both selections, so the spans tell them apart, and compiled code marks the key.
  `TLCNoOp` and `TLCCache` selected from a tuple, which spared the values too. They now apply a function constructor.
- **Rejected:** Sparing only the items of tuples. It needs no mark, but fails on `[a |-> P]["a"]`.
- **Test:** The `domain of` cases in `values.txt` of `tla-conformance`, and a production of the differential generator.
- **Sequel:** [A function beside a selected field](function-beside-selected-field.md).
