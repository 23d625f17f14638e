"""`status` with its default timeout, which the other tests raise."""

import json
import signal
import subprocess

from local_cluster import wait_until


def test_status_has_all_fields_of_a_table_server_or_names_it_as_a_problem(start_cluster):
    def list_incomplete_tables():
        status = json.loads(subprocess.run(cluster.build_command("status"), capture_output=True).stdout)
        names = [table["name"] for table in status["tables"] if not {"last_index", "applied_version"} <= set(table)]
        for name in names:
            assert not status["is_healthy"] and any(name in problem for problem in status["problems"]), status
        return names if len(status["tables"]) == len(cluster.tables) else None

    cluster = start_cluster()
    wait_until(lambda: list_incomplete_tables() == [], "a complete status")
    cluster.tables[0].send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: list_incomplete_tables() == ["table-0"], "a status that lacks only the paused server")
    finally:
        cluster.tables[0].send_signal(signal.SIGCONT)
