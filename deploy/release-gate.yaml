# A GitHub Actions workflow for a repository with models. Its runner must have fleetcheck, and reach the cluster.
---
name: Release gate
"on":
  push:
    branches: [main]
  schedule:
    - cron: "0 20 * * *"
jobs:
  verify:
    runs-on: self-hosted
    timeout-minutes: 600
    env:
      CLUSTER: /etc/fleetcheck/cluster.toml
    steps:
      - uses: actions/checkout@v4
      - name: Check the models that have changed
        run: fleetcheck suite suite.toml --cluster "$CLUSTER" --reuse --deadline 9h --junit results/suite.xml --artifact-dir results
      - name: Require a property for each rule
        run: fleetcheck mutate outbox.m --const UPDATE_COUNT=1 --accepted survivors.toml --mutant-deadline 1m --report results/mutants.html
      - if: always()
        uses: actions/upload-artifact@v4
        with:
          name: results
          path: results
