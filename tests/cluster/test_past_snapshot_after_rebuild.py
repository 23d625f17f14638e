"""A snapshot at a past version survives the replacement of all replicas, also if one of them is down."""

import time

import pytest
from cluster_harness import TIMEOUT, get_option
from local_cluster import wait_until


def read_past_snapshot_after_drains(cluster, should_stop_replica):
    old_tables = list(cluster.tables)
    new_tables = [cluster.add_server(old_tables[0], f"addition-{index}") for index in range(3)]
    wait_until(lambda: all(cluster.get_table_status(table).get("applied_version") for table in new_tables), "additions")
    cluster.database.run(lambda transaction: transaction.set(b"key", b"old"))
    with cluster.database.snapshot() as snapshot:
        version = snapshot.version
    cluster.database.run(lambda transaction: transaction.set(b"key", b"new"))
    if should_stop_replica:
        old_tables[0].stop_process()
    time.sleep(1)
    for table in old_tables:
        cluster.run_command("drain", get_option(table, "--name"), "--no-wait").check_returncode()
    # The copies end meanwhile, and `version` stays within --version-retention (10 s).
    time.sleep(6)
    with cluster.database.snapshot(version=version, timeout=TIMEOUT) as snapshot:
        assert snapshot.get(b"key") == b"old"
        for table in old_tables:
            cluster.run_command("drain", get_option(table, "--name")).check_returncode()
        return snapshot.get(b"key")


@pytest.mark.xfail(reason="the target of a rebuild lacks the full history")
def test_past_snapshot_survives_rebuild_and_two_drains(cluster):
    assert read_past_snapshot_after_drains(cluster, should_stop_replica=True) == b"old"
