# Validate accepts a missing entry

- **Symptom:** A service logged its table as `{}` where the model had two rows, and the log was accepted.
- **Cause:** An object was a partial description of any function. In TLA+, a record and a map with string keys are one kind of value.
- **Fix:** An object needs all keys of a TLA+ function, unless the form of every assignment keeps its domain, or it is a record: all keys are field names of constructors, and one of them is never used as a string value.
  A Murphi array keeps partial objects, because its domain is no part of the state.
- **Rejected:** Exact keys for records too, which breaks every log of partial messages. Comparing the domain with the initial one, which accepts the loss of an initial row.
- **Failed attempt:** Exact keys for a fixed domain too. That rejected the documented `{"pc": {"w1": "sent"}}`, in which no row can be lost.
- **Limit:** A map that is written as a record, and whose keys the specification takes only from its `DOMAIN`, counts as a record. Only `{}` is then rejected.
- **Test:** `validated_values::an_object_has_all_keys_unless_they_are_fields_or_a_fixed_domain`.
