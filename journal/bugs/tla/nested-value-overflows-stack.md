# Deeply nested values overflowed the stack

Case `nested-value-overflows-stack`, and `client-deep-value-aborts-every-worker`, found by independent, model-run tests of
nested values.

**Symptom.** A variable with 20,000 nested records, or `ToString` of a value with 96,000 levels, aborted the process, and on a
cluster every worker.

**Cause.** Conversion, formatting, comparison, permutation, encoding, hashing and the destructor of values recursed on a fixed
stack.

**Fix.** They grow the stack. A layout splits at most 64 levels of functions, and a sampled variable of more than 10,000 levels is
refused.

**Test.** `deep_values.tla` in `large_values.tsv`.

**Cost.** A check of the stack per part of a value in those operations. Variables of 10,001 to about 12,000 levels used to work.
