# Unread replies took up to 2.7 times their limit in memory

**Found by** the test suite.

**How it showed.** `test_unread_error_replies_of_many_connections_share_a_limit` failed once, with 258 MiB against its bound of 256. The limit on unsent replies is 96 MiB. In 22 further runs the node grew by 160 to 204 MiB, and in 6 runs of 0.3.0 by 166 to 241.

**Cause.** Each connection had one output buffer, which doubled. jemalloc keeps the outgrown copies resident for seconds, and how well it reuses them varies from run to run.

**Fix.** Beyond 2 MiB, a connection queues its frames in a list of buffers of about that size. The node then grew by 120 to 134 MiB in 16 runs.
The first guess, that equal capacities would improve the reuse, made it worse: 198 to 249 MiB.

**Tests.** The same test, unchanged. It failed only rarely before, so the measurements are the evidence.

**Cost and limits.** One more `send` for each 2 MiB of a backlog.
