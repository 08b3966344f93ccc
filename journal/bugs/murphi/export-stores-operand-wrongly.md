# Export stores an operand wrongly

- **Symptom:** The export of a `terminal` with a writing call had a false range error for an operand beyond 2^62, and a false deadlock for one of an unnamed `enum`. Rumur refused it if a local declaration hid the type.
  A probe showed the same deadlock for an index or an argument before the call.
- **Cause:** An operand before a write was either copied whole to a variable, or not kept at all. No variable holds every integer, and some types cannot be named. Indexes and arguments were never kept.
- **Review:** This was the third fix to the temporaries. The goal is that the text of an operand keeps its value, and that needs only its leaves: each has a declared type, or is read-only.
- **Fix:** An integer expression stores its leaves. A designator of a type without a usable name stores its indexes. Only if the call may overwrite that designator itself is the export refused.
- **Rejected:** Refusing every integer whose magnitude has no static bound, which includes each loop variable of an interval.
- **Test:** `result_details::exported_terminal_*` and `export_refuses_an_overwritten_operand_of_an_unnamed_type`.
