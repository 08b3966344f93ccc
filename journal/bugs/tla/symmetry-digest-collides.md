# Symmetry digest collides

- **Found by:** the project's own notes.
- **Symptom:** Under `SYMMETRY`, the states with `x = y` and those with `x # y` had the same digest, and `diff` reported no change.
- **Cause:** All permuted model values of an orbit had one hash, so that every state of an orbit had the same term.
- **Fix:** Some values keep their own hash, and a search with symmetry sums the terms of their images, which equals the sum over the orbit. All values
  are distinguished in a group of at most 24 permutations. A larger group distinguishes one value per orbit while that gives at most 64 images, and
  further ones up to 24 images.
- **Rejected:** Summing over every permutation, of which there may be 524,288. Hashing the representative would depend on the layout, and cannot be
  done on sets of states. So in a larger group, sets of orbits that differ only in a relation among the undistinguished values still collide.
- **Failed attempt:** Distinguishing all values of every group. On counters, that doubled the CPU time with 120 and with 720 permutations. With
  40,320, no level was finished within 25 s. Each image also has its own table of all codes, which cannot spill. A higher limit would only move the collisions
  to larger groups.
- **Why no other design was found:** The digest must not depend on `--symmetry` or on the space. Sets can only sum terms that are products
  over the fields, so without symmetry an exact digest is the sum of such terms over all states. With symmetry it must be the same sum, which is a
  permanent-like sum over the group for each stored state. A hash of the canonical form is cheap and exact, but differs from the digest of
  `--symmetry off`, which is how a user tests that a `SYMMETRY` is sound. No verdict or count depends on the digest.
- **Why the other designs trade one broken promise for another** (by reasoning; none was built):
  - A term that is equal within an orbit, such as the least hash of a state's images, is exact under symmetry, and colour refinement finds it quickly. But
    `--symmetry off` needs the same term, and then `{x = a}` and `{x = b}` collide. That is the case in which the user suspects an unsound `SYMMETRY`.
  - A weight per position within the orbit, with a known sum, repairs that. But it needs the canonical form of every state, which sets can give
    only by enumeration. `--symmetry off` would lose sets, and with them the models that only sets can finish.
  - With a product term per state, the orbit of "`next` is one cycle through all nodes" has the digest `sum over cycles of the product of w[i, next[i]]`.
    That is the Hamiltonian cycle polynomial, which is #P-hard to evaluate. So no general method is polynomial in the number of values.
  - No digest at all for a large group gives no wrong answer, but loses the changes that the partial digest does show.
- **Second fix:** A result says whether its digest is partial, and `diff` claims no equality from such a digest. Different partial digests still show a change.
- **Test:** `tla_results::diff_claims_no_equality_from_the_digest_of_a_large_group`, and `tla_results::different_orbits_have_different_digests_with_and_without_symmetry`.
- **Cost:** One term per image and stored state. With 24 permutations, a check of 4.9 million small states took 71 s of CPU time instead of 51 s, in
  single runs on a busy machine. Digests under `SYMMETRY` differ from those of earlier versions.
