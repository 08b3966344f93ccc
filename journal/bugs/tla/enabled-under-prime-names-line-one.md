# Enabled under prime names line one

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The refusal of `ENABLED` under a prime named line 1.
- **Cause:** The interpreter locates a refusal during the search, but only the compiler refuses this construct.
- **Fix:** If the interpreter finds nothing, the compiler's diagnostic is shown. Of several unsupported constructs, it names the first.
- **Test:** `tla_results::the_refusal_of_enabled_under_a_prime_names_its_line`.
- **Cost:** None.
