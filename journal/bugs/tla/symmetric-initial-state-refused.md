# An initial state did not fit its own layout

Case `symmetric-initial-state-refused`, found by an independent, model-run test of TLA+ checking.

**Symptom.** "an initial state does not fit the layout" with a symmetry of seven nodes.

**Cause.** The overflow area was sized by the samples, whose canonical images can be longer. Only a successor could widen a
layout.

**Fix.** The lowering widens the overflow areas until all initial states fit.

**Test.** `long_canonical_image.tla` in `reduction.tsv`.

**Cost.** None for other specifications.
