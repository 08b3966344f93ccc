# Distant client finds no leader

- **Found by:** An independent, model-run test of the client's connection, through a proxy with a delay.
- **Symptom:** With a round trip of 1.3 s or more, a client finds no leader of a healthy cluster.
- **Cause:** Not confirmed. The probe of a node has a fixed timeout, which must cover the handshakes and one request.
- **Fix:** None was tried.
- **Test:** None.
