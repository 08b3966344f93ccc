# Local cluster overwrites nodes file

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `--local-cluster` replaced `nodes.json` in the data directory.
- **Cause:** The launcher got the shared data directory.
- **Fix:** It writes the file into the run's directory.
- **Test:** `user_files::local_cluster_keeps_the_nodes_file_of_the_data_directory`.
- **Cost:** None.
