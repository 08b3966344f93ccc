# The interpreter compared shared values as trees

Case `comparison-ignores-deadline`, known from the project's own journal.

**Symptom.** A comparison of two 50-fold nestings of `<<v, v>>` ignored the deadline and never ended.

**Cause.** Equality and order visited every path of a value, without polling.

**Fix.** A comparison remembers the large pairs of parts that it has found equal, so its time is polynomial in the size of the
values in memory. The case now gives its violation.

**Test.** `value::order::tests`, and `recurring_parts.tla` in `large_values.tsv`.

**Cost.** Equality uses the order. Not measured by itself.
