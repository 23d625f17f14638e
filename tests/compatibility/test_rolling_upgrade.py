"""Follows the upgrade in docs/deployment.md under load. `tillerkv_next` is this release with next_release.cpp."""

import concurrent.futures
import contextlib
import json
import signal
import subprocess
import threading

import tillerkv
from archive_support import start_archiver, wait_for_version
from local_cluster import start_cluster, wait_until
from process_support import BINARY, TIMEOUT_SECONDS, find_base_port

NEXT_BINARY = BINARY.with_name("tillerkv_next")
BENCH_ARGUMENTS = ["--actors", 500, "--threads", 1]
REFUSAL = "has cluster version 6, and this release supports at most 5"


@contextlib.contextmanager
def run_load(cluster):
    """Clients of the old release must see no error and no wrong row."""
    is_stopping = threading.Event()

    def repeat_bench():
        while not is_stopping.is_set():
            report = cluster.run_bench(*BENCH_ARGUMENTS, "--rate", 500, "--duration", 5)
            assert report["verified"] and report["error_count"] == report["unknown_outcome_count"] == 0

    cluster.run_bench(*BENCH_ARGUMENTS, "--load-only")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        load = executor.submit(repeat_bench)
        try:
            yield
        finally:
            is_stopping.set()
            load.result()


def wait_for_commits(cluster):
    version = cluster.wait_until_healthy(needs_history=False)["committed_version"]
    wait_until(lambda: cluster.get_status()["committed_version"] > version + 50, "further commits")


def replace_binary(cluster, servers, binary):
    for server in servers:
        if server.is_running():
            server.stop_process(signal.SIGTERM)
        server.argv[0] = str(binary)
        server.start_if_stopped()
        wait_for_commits(cluster)


def run_upgrade(cluster):
    command = [NEXT_BINARY, *cluster.build_command("upgrade")[1:]]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def test_upgrade_rollback_and_refusal_of_old_release(tmp_path):
    arguments = ["--tables", 4, "--base-port", find_base_port(), f"--table-arg=--marker-dir={tmp_path}"]
    with start_cluster(BINARY, tmp_path, arguments) as cluster, run_load(cluster):
        # Every server has run the new release, one of them as the leader, and returns to the old one.
        replace_binary(cluster, cluster.servers, NEXT_BINARY)
        status = cluster.get_status()
        assert status["cluster_version"] == 5
        assert {server["max_cluster_version"] for server in status["nodes"] + status["tables"]} == {6}
        replace_binary(cluster, cluster.servers, BINARY)

        replace_binary(cluster, cluster.servers, NEXT_BINARY)
        # A node, a log member, and a table server with rows only.
        examples = (cluster.nodes[0], cluster.tables[0], cluster.tables[3])
        for server in examples:
            replace_binary(cluster, [server], BINARY)
            result = run_upgrade(cluster)
            assert result.returncode == 2 and f"{server.address} supports at most cluster version 5" in result.stderr
            replace_binary(cluster, [server], NEXT_BINARY)

        assert json.loads(run_upgrade(cluster).stdout) == {"cluster_version": 6}
        wait_until(lambda: cluster.get_status()["cluster_version"] == 6, "the new cluster version")

        for server in examples:
            server.stop_process()
            result = subprocess.run([BINARY, *server.argv[1:]], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
            assert result.returncode == 2 and REFUSAL in result.stderr, result.stderr
            replace_binary(cluster, [server], NEXT_BINARY)
        replace_binary(cluster, [cluster.get_leader()], NEXT_BINARY)
    for table in cluster.tables:
        assert "is_damaged=true" not in table.log_path.read_text()


def test_change_feed_and_archive_of_old_release_continue_after_upgrade(tmp_path):
    arguments = ["--base-port", find_base_port(), f"--table-arg=--marker-dir={tmp_path}"]
    with start_cluster(BINARY, tmp_path, arguments) as cluster, tillerkv.connect(cluster.addresses) as db:
        feed = db.read_changes(b"key", b"kez", db.snapshot().version)
        with start_archiver(cluster, tmp_path / "archive"):
            db.run(lambda transaction: transaction.set(b"key", b"before"))
            for server in cluster.servers:
                server.stop_process(signal.SIGTERM)
                server.argv[0] = str(NEXT_BINARY)
                server.start_if_stopped()
                cluster.wait_until_healthy(needs_history=False)
            assert json.loads(run_upgrade(cluster).stdout) == {"cluster_version": 6}
            transaction = db.begin()
            transaction.set(b"key", b"after")
            version = transaction.commit()

            assert [next(feed).mutations[0].value for _ in range(2)] == [b"before", b"after"]
            wait_for_version(tmp_path / "archive", version)
