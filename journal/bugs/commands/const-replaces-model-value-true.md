# Const replaces model value true

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `--const Mode=True` was verified although the configuration has the model value `True`, and a stored schedule replayed as "gone".
- **Cause:** [Every spelling had become a Boolean](small-client-defects.md).
- **Fix:** A name that the configuration or a set in another constant has stays a model value.
- **Test:** `validated_values::a_declared_model_value_is_no_boolean_constant`.
- **Cost:** None.
