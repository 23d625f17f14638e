"""Open snapshots under the shortest retention, while replicas are rebuilt and drained."""

import shutil
import signal
import time

import pytest
import tillerkv
from cluster_harness import TIMEOUT, get_option, start_fault_cluster
from local_cluster import wait_until

ROW_COUNT = 3000


@pytest.fixture
def short_cluster(tmp_path, request):
    with start_fault_cluster(tmp_path, version_retention=getattr(request, "param", 1)) as cluster:
        yield cluster
    shutil.rmtree(tmp_path)


def open_snapshots(cluster):
    """Returns snapshots with their expected rows. Each is followed by overwrites, deletions and insertions."""
    rows, snapshots = {}, []
    for index in range(1, 5):
        new_rows = {b"item/%05d" % key: b"value %d" % index for key in range(0, ROW_COUNT, index)}
        begin, end = b"item/%05d" % (index * 100), b"item/%05d" % (index * 100 + 1500)

        def write_rows(transaction):
            transaction.clear_range(begin, end)
            for key, value in new_rows.items():
                transaction.set(key, value)

        cluster.database.run(write_rows, timeout=TIMEOUT)
        rows = {key: value for key, value in rows.items() if not begin <= key < end} | new_rows
        snapshots.append((cluster.database.snapshot(timeout=TIMEOUT), rows))
    cluster.database.run(lambda transaction: transaction.clear_range(b"item/", b"item/02000"), timeout=TIMEOUT)
    return snapshots


def check_snapshots(snapshots):
    for snapshot, rows in snapshots:
        assert dict(snapshot.get_range(b"item/", b"item0")) == rows
        keys = [b"item/%05d" % key for key in range(0, ROW_COUNT, 7)]
        assert snapshot.get_many(keys) == [rows.get(key) for key in keys]


@pytest.mark.parametrize("short_cluster", [0.001], indirect=True)
def test_version_outlasts_pin_delay_under_any_retention(short_cluster):
    cluster = short_cluster

    def has_expired(version):
        cluster.write_row()
        return any((entry.get("horizon") or 0) > version for entry in cluster.get_status()["tables"])

    # The first round also waits for the pins that a new server collects. Load can only lengthen a round.
    for _ in range(2):
        start_time = time.monotonic()
        transaction = cluster.database.begin()
        transaction.set(b"tick", b"")
        version = transaction.commit()
        wait_until(lambda: has_expired(version), "the expiry of a version")
        assert time.monotonic() - start_time > 0.9


def test_snapshot_outlasts_retention(short_cluster):
    cluster = short_cluster
    start_time = time.monotonic()
    closed_version = cluster.database.snapshot().version
    open_duration = time.monotonic() - start_time
    cluster.write_row()
    snapshots = open_snapshots(cluster)

    def has_expired():
        cluster.write_row()
        return all(entry["horizon"] > closed_version for entry in cluster.get_status()["tables"])

    # If the first snapshot was open for 100 ms, its pin lasts for 60 s.
    wait_until(has_expired, "the expiry of a version without a snapshot", timeout=60 if open_duration < 0.05 else 180)
    with pytest.raises(tillerkv.TransactionTooOldError):
        cluster.database.snapshot(version=closed_version).get(b"item/00000")
    check_snapshots(snapshots)
    expected_versions = [snapshot.version for snapshot, _ in snapshots]
    wait_until(lambda: [pin["pinned_version"] for pin in cluster.get_status()["pins"]] == expected_versions, "pins")


def test_snapshots_survive_replacement_of_every_disk(short_cluster):
    cluster = short_cluster
    snapshots = open_snapshots(cluster)
    base_index = max(entry["last_index"] for entry in cluster.get_status()["tables"])
    # More than the records that a log replica keeps in memory, which it does not trim.
    cluster.write_mebibytes(72)
    wait_until(lambda: all(entry["base_index"] > base_index for entry in cluster.get_status()["tables"]), "a trim")
    for table in cluster.tables:
        table.stop_process()
        shutil.rmtree(table.data_dir)
        table.start_if_stopped()
        wait_until(lambda: cluster.get_table_status(table).get("copied_bytes"), "a copy")
        cluster.wait_for_replicas()
    check_snapshots(snapshots)
    for table in cluster.tables:
        table.stop_process()
        table.start_if_stopped()
        cluster.wait_for_replicas()
    check_snapshots(snapshots)


def test_snapshots_neither_block_nor_lose_drain_of_every_server(short_cluster):
    cluster = short_cluster
    old_tables = list(cluster.tables)
    snapshots = open_snapshots(cluster)
    with cluster.run_load():
        for index, table in enumerate(old_tables):
            new_table = cluster.add_server(old_tables[-1], f"addition-{index}")
            wait_until(lambda: cluster.get_table_status(new_table).get("applied_version"), "the addition")
            process = cluster.run_command("drain", get_option(table, "--name"))
            assert process.returncode == 0, process.stderr
            table.stop_process(signal.SIGTERM)
    check_snapshots(snapshots)
