# Symmetry made counts overflow far below 128 bits

- **Found by:** An independent, model-run test of the Murphi front end.
- **Symptom:** A model with 2^86 states and 20 symmetric workers ended as incomplete, and was verified without symmetry.
- **Cause:** Sets count orbits by Burnside's lemma, whose sums are the count times the group's order. Those sums had 128 bits.
- **Fix:** They have 256 bits. Only the quotient must fit in 128.
- **Test:** `resource_limits::counts_under_symmetry_have_128_bits`.
- **Cost:** A dependency on `ethnum`. The counters of firings are twice as wide, in the flat space too.
