# Failed write truncates schedule

- **Found by:** An independent, model-run test of the engine.
- **Symptom:** A full disk left a truncated schedule in place of the previous one, and a failed `init` blocked its retry.
- **Cause:** Outputs were opened with `File::create`.
- **Fix:** `replace_file` writes a temporary file and renames it. Devices, pipes, descriptors, mount points and files in
  read-only directories are still written in place. `init` removes the model if the suite fails.
- **Test:** `user_files::failed_write_keeps_the_previous_content_and_leaves_no_file`.
- **Cost:** One fsync, and space for both versions, per replaced file. Other hard links of an output keep the old content.
