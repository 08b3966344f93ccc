# `wait` never received a large result on a slow link

Case `wait-never-reads-over-slow-link`, found by an independent, model-run test of histories of requests.

**Symptom.** With a model of 2 MB at 1 Mbit/s, `wait` reported "no leader" for ever.

**Cause.** The timeout of an attempt closed a connection that was still receiving, and the next attempt started again.

**Fix.** No timeout ends an attempt while its bytes are being transferred. Signals and deadlines still do.

**Test.** `client_faults::a_response_that_is_still_arriving_outlasts_the_timeout`.

**Cost.** A command can outlast `--timeout` by one transfer.
