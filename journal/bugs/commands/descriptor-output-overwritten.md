# Descriptor output overwritten

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** With `> file`, later output overwrote what `--schedule-out /dev/stdout` had written.
- **Cause:** The file was opened again, so the offset of standard output did not advance.
- **Fix:** An output that is standard output or standard error is written to a duplicate of that descriptor.
  So is any other descriptor of a regular file, such as `/dev/fd/3`, from the end of that file. Taking it by its number needs one `unsafe` call.
- **Test:** `output_files::later_output_follows_an_output_to_*`.
- **Cost:** None.
