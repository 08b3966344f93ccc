# An estimate was refused as a state of more than 32 KiB

Case `small-states-refused-as-too-large`, found by an independent, model-run test of TLA+ semantics.

**Symptom.** States with 160 integers in one of 100 slots were refused.

**Cause.** The overflow area assumes that every slot has its largest sample at once, and that estimate was compared with the
limit.

**Fix.** The overflow areas are cut to the limit. A specification is refused only if a state then overflows.

**Test.** `regressions::an_overflow_area_is_no_larger_than_the_size_limit_allows`, and `long_sequence.tla` in `large_values.tsv`.

**Cost.** Such states take 32 KiB each before compression. A state that is too large is refused when the search meets it.
