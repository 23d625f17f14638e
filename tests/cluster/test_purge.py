"""`tillerkv purge` removes cleared values from every file of every table server."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
import tillerkv
from cluster_harness import TIMEOUT, create_value, get_option, start_fault_cluster
from local_cluster import wait_until

VALUE_BYTES = 200


@pytest.fixture
def cluster(tmp_path):
    with start_fault_cluster(tmp_path, version_retention=2) as fault_cluster:
        yield fault_cluster
    shutil.rmtree(tmp_path)


def create_compressible_value(key):
    return create_value(key, VALUE_BYTES) + b"-" * 10 * VALUE_BYTES


def list_files_with_values(table, keys):
    values = [create_value(key, VALUE_BYTES) for key in keys]
    # A block header of the log can divide one fragment, and LZ4 may encode the outermost random bytes as a match.
    fragments = [fragment for value in values for fragment in (value[8:24], value[-24:-8])]
    paths = []
    for directory, _, names in os.walk(table.data_dir):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                content = Path(directory, name).read_bytes().strip(b"\0")
                if any(fragment in content for fragment in fragments):
                    paths.append(f"{directory}/{name}")
    return paths


def are_values_in_log_and_rows(table, keys):
    paths = list_files_with_values(table, keys)
    return any("/segment-" in path for path in paths) and any(path.endswith(".sst") for path in paths)


def test_purge_waits_for_stopped_server_and_removes_cleared_values(cluster):
    def run_transaction(function):
        return cluster.database.run(function, timeout=TIMEOUT)

    purged_keys = [b"player/1/item/%d" % index for index in range(4)] + [b"player/1/email", b"player/1/name"]
    kept_keys = [b"player/0/name", b"player/1/kept", b"player/2/name"]
    run_transaction(lambda tx: [tx.set(key, create_compressible_value(key)) for key in purged_keys + kept_keys])
    cluster.wait_for_flush(cluster.tables[0])
    wait_until(lambda: all(are_values_in_log_and_rows(table, purged_keys) for table in cluster.tables), "a flush")

    stopped_table = cluster.tables[2]
    stopped_table.stop_process()
    run_transaction(lambda tx: tx.clear_range(b"player/1/item/", b"player/1/item0"))
    run_transaction(lambda tx: tx.clear(b"player/1/email"))
    run_transaction(lambda tx: tx.set(b"player/1/name", b"deleted"))
    assert cluster.run_command("purge", "--prefix", "player/1/", "--timeout", 1).returncode != 0

    stopped_table.start_if_stopped()
    result = cluster.run_command("purge", "--prefix", "player/1/", "--timeout", 110)
    assert result.returncode == 0, result.stdout + result.stderr
    for table in cluster.tables:
        assert list_files_with_values(table, purged_keys) == []
    expected_values = [create_compressible_value(key) for key in kept_keys] + [None] * 5 + [b"deleted"]
    assert run_transaction(lambda tx: tx.get_many(kept_keys + purged_keys)) == expected_values

    for table in cluster.tables:
        table.stop_process()
    for table in cluster.tables:
        table.start_if_stopped()
    cluster.write_row()
    assert run_transaction(lambda tx: tx.get_many(kept_keys + purged_keys)) == expected_values


def test_purge_keeps_open_snapshot_and_names_it(cluster):
    key = b"player/1/email"
    cluster.database.run(lambda tx: tx.set(key, b"old"), timeout=TIMEOUT)
    with cluster.database.snapshot(timeout=TIMEOUT) as snapshot:
        cluster.database.run(lambda tx: tx.clear(key), timeout=TIMEOUT)

        def is_snapshot_named():
            result = cluster.run_command("purge", "--prefix", "player/1/", "--timeout", 12)
            assert result.returncode != 0
            assert snapshot.get(key) == b"old"
            return f"reads version {snapshot.version} through node" in result.stderr

        wait_until(is_snapshot_named, "an error that names the snapshot", timeout=200)


def test_purge_ends_snapshot_that_never_closes(cluster):
    key = b"player/1/email"
    cluster.database.run(lambda tx: tx.set(key, create_compressible_value(key)), timeout=TIMEOUT)
    with cluster.database.snapshot(timeout=TIMEOUT) as snapshot:
        cluster.database.run(lambda tx: tx.clear(key), timeout=TIMEOUT)
        command = ("purge", "--prefix", "player/1/", "--timeout", 30, "--end-snapshots")
        wait_until(lambda: cluster.run_command(*command).returncode == 0, "a purge", timeout=200)
        with pytest.raises(tillerkv.TransactionTooOldError):
            snapshot.get(key)
    assert [list_files_with_values(table, [key]) for table in cluster.tables] == [[], [], []]


def test_purge_does_not_end_backup(cluster, tmp_path):
    cluster.write_mebibytes(20)
    command = cluster.build_command("backup", tmp_path / "backup", "--max-mib-per-second", 1, "--timeout", TIMEOUT)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup:
        assert "copied" in backup.stderr.readline()
        while backup.poll() is None:
            cluster.run_command("purge", "--prefix", "player/1/", "--timeout", 15, "--end-snapshots")
        assert backup.returncode == 0, backup.stderr.read()


def test_purge_completes_although_a_log_member_is_replaced(cluster):
    key, member = b"player/1/email", cluster.tables[0]
    spare = cluster.add_server(member, "spare")
    wait_until(lambda: cluster.get_table_status(spare), "the new server's registration")
    cluster.database.run(lambda tx: tx.set(key, create_compressible_value(key)), timeout=TIMEOUT)
    cluster.database.run(lambda tx: tx.clear(key), timeout=TIMEOUT)
    member.stop_process()
    command = cluster.build_command("purge", "--prefix", "player/1/", "--timeout", 240)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as purge:
        try:
            assert "waiting for" in purge.stderr.readline()
            replacement = ("replace-log", get_option(member, "--name"), "spare")
            wait_until(lambda: cluster.run_command(*replacement).returncode == 0, "the replacement", timeout=120)
            cluster.write_mebibytes(4)
            member.start_if_stopped()
            errors = purge.communicate()[1]
            assert purge.returncode == 0, errors
        finally:
            purge.kill()
    assert list_files_with_values(member, [key]) == []
