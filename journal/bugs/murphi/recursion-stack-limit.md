# Recursion met an undocumented stack limit

- **Found by:** An independent, model-run test of the Murphi front end.
- **Symptom:** 901 nested calls with 1,000 locals each were refused as "more than 1000 nested calls".
- **Cause:** Native code bounded its recursion by 6 MiB of stack, which neither the manual nor the error named.
- **Fix:** The bound is 32 MiB, which holds 1,000 calls with 4,000 locals each. The manual and the error name it.
- **Rejected:** No bound. An endless recursion with the largest frames would take 2 GB on every thread before any check.
  Further stack segments that count towards the memory limit were rejected on paper: an endless recursion would then end as out of memory, or with an
  error that depends on the other runs of a worker, instead of with its line.
- **Test:** `resource_limits::recursion_that_exhausts_*`, and `limits::the_deepest_recursion_*`.
- **Cost:** A thread that runs a model reserves 48 MiB of address space instead of 16.
