# A server with an expired certificate was ready

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** `/health/ready` returned 200 although every new connection failed.
- **Cause:** The health check kept its connections open, and a certificate is verified only in the handshake.
- **Fix:** Each round connects to the own server anew. A renewed server must still refuse expired ones, so those are restarted
  together.
- **Test:** `test_server_is_not_ready_once_its_certificate_has_expired`.
- **Cost:** One or two local handshakes a second on a server with `--metrics-listen`.
