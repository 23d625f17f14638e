"""The operator's commands report a failure instead of hanging or blaming another server."""

import os
import signal
import subprocess

from cluster_harness import TIMEOUT, enable_fault, set_option
from local_cluster import wait_until
from test_membership import add_table


def test_replace_log_fails_when_its_replacement_is_canceled(cluster):
    learner = add_table(cluster, "learner")
    command = cluster.build_command("replace-log", "table-0", "learner")
    with (
        enable_fault([cluster.load_shim(learner)], "log-sync-stall"),
        subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process,
    ):
        try:
            wait_until(lambda: cluster.get_table_status(learner)["log_role"] == "learner", "the replacement")
            assert cluster.run_command("drain", "learner", "--no-wait").returncode == 0
            assert "was canceled" in process.communicate(timeout=TIMEOUT)[0] and process.returncode == 3
        finally:
            process.kill()


def test_status_shows_election_failure_with_path_that_is_not_utf8(cluster):
    for table in cluster.tables[:2]:
        table.stop_process(signal.SIGTERM)
        data_directory = table.data_dir + os.fsdecode(b"-\xe9")
        os.rename(table.data_dir, data_directory)
        set_option(table, "--data-dir", data_directory)
        table.start_if_stopped()
        cluster.wait_until_healthy()
    with enable_fault([cluster.load_shim(table) for table in cluster.tables[:2]], "log-sync-error"):
        cluster.get_leader().stop_process()

        def has_failure_reason():
            status = cluster.get_status()
            assert "malformed" not in str(status)
            return any(text.startswith("election:") and "cannot sync" in text for text in status["problems"])

        wait_until(has_failure_reason, "a node's report of the disk errors")
