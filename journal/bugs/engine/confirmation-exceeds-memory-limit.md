# Confirmation exceeds memory limit

- **Found by:** An independent, model-run test of the search.
- **Symptom:** At limits of up to 128 MiB, a "stays possible" violation ended as out of memory, although its search had fit.
- **Cause:** The interpreter's sample of the stranded states has up to 4 million scalars, each of which took 16 bytes.
- **Fix:** It stores those states packed, at about 2 bytes a scalar. A sample that followed the limit would make the explanation depend on it.
- **Test:** `confirmation::the_confirmation_of_an_unreachable_goal_fits_the_memory_of_its_search`.
- **Cost:** Each state of the sample is unpacked three times.
