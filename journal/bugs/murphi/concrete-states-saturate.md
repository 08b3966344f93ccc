# Concrete states saturate

- **Found by:** An independent, model-run test of the Murphi checks.
- **Symptom:** `concrete_states` was 2^128 - 1 for a count of 75 bits. The digest, which is weighted by orbit sizes, was
  wrong too.
- **Cause:** A product saturated before it was divided.
- **Fix:** An orbit size whose products exceed 128 bits is computed with big integers.
- **Test:** `symmetry::an_orbit_size_is_exact_although_its_intermediate_products_exceed_128_bits`.
- **Cost:** None.
