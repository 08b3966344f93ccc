# Wrong config section: false "verified"

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** "Verified" with the first of two embedded `CONFIG` sections, where TLC uses the second.
- **Cause:** `extract_config` ignored the name of a section.
- **Fix:** Of several sections, exactly one must have the name of the file. A sole section is used whatever its name.
- **Test:** `user_files::config_section_is_selected_by_the_name_of_its_file`.
- **Cost:** None.
