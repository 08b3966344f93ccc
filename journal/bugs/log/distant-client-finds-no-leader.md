# Distant client finds no leader

- **Found by:** An independent, model-run test of the client's connection, through a proxy with a delay.
- **Symptom:** With a round trip of 1.3 s or more, a client finds no leader of a healthy cluster.
- **Cause:** The probe of a node had a fixed timeout of 3.5 s, which must cover the handshakes and one request.
- **Fix:** Until a node answers, each timeout lengthens the next probes, up to 9.5 s. A longer limit would delay a client after a partition has healed.
- **Test:** `a_distant_client_finds_the_leader`.
