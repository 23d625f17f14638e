# The test harness took a reused process ID for a running server

**Found by** a model (model-labelled). `test_model_log_damage.py` waited 300 s for a table server that the test had killed and was to restart.
The server had no log of a second start.

**Cause.** `Server.is_running` of `bench/local_cluster.py` checked whether `/proc/PID` existed. With a `pid_max` of 32,768, the busy machine used
every ID again within about 35 s, and `/proc` also answers for the ID of a thread. `start_if_stopped` then started nothing, and `send_signal` could
kill an unrelated process. Every test that restarts one of a cluster's original servers was exposed. The reuse itself was inferred, not observed.

**Fix.** A server is identified by its ID and its start time. `send_signal` refuses an ID that the server no longer owns.

**Test.** `test_server_is_restarted_although_its_process_id_was_reused`. **Cost.** None.
