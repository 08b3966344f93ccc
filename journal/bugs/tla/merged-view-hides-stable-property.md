# A sequential search passed a property that TLC finds violated

Found by an independent test that compared `tlc` with TLC.

**Symptom.** `[](x = 1 => [](x # 3))` passed with a warning under a `VIEW` that hides a step counter, although `x` can be 1, 2 and 3.

**Cause.** The search for a violating path did not follow a step into a view that another state represents, since such a path need not be a behaviour. It left
the doubt `view` instead. But `tlc` allows that doubt, and if the view holds, the path does stand for a behaviour. So the verdict did not follow from its own assumption.

**Fix.** If the doubts about the `VIEW` and the `SYMMETRY` are allowed, and no path of whole states violates a property, the paths through merged states count.
A state that differs from its representative only in `TLCGet("level")` is not merged.

**Test.** `a_path_through_merged_views_is_a_violation_if_the_view_is_assumed`.
