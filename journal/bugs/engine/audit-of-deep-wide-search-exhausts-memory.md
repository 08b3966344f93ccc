# The audit of a deep search of wide states exhausts the memory

Open. 399,527 states of about 160 bytes, in 4,001 levels, are all found. The audit then ends as out of memory under limits of 64 to 256 MiB. Version 0.3.0 verifies them in 64 MiB.

The last page faults are in the decoding of blocks for `SectionMerger::visit_difference`, which holds a block of each section. Its bound counts rows by `estimate_row_bytes`, which probably is far too low for values that do not recur. No fix has confirmed that.

Test: `known_issue_the_audit_of_a_deep_search_of_wide_states_fits_little_memory`.
