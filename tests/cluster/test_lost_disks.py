"""Empty, old and damaged data directories (invariant I5)."""

import contextlib
import os
import shutil
from pathlib import Path

import pytest
import tillerkv
from cluster_harness import TIMEOUT, get_option
from local_cluster import wait_until
from process_support import list_server_files


def flip_bits(path):
    """Inverts one bit in every 4 KiB."""
    content = bytearray(path.read_bytes())
    for offset in range(min(40, len(content) // 2), len(content), 4096):
        content[offset] ^= 1
    path.write_bytes(content)


def truncate_file(path):
    os.truncate(path, min(path.stat().st_size // 2, 20))


def check_commit_is_refused(cluster):
    with pytest.raises((tillerkv.NoLeaderError, tillerkv.UnknownOutcomeError)):
        cluster.write_row(timeout=1.5)


def test_wiped_disk_is_rebuilt_from_trimmed_log_and_peers(cluster):
    table = cluster.tables[0]
    # More than the records that a log replica keeps in memory, which it does not trim.
    cluster.write_mebibytes(72)
    wait_until(lambda: all(entry["base_index"] > 1 for entry in cluster.get_status()["tables"]), "a trimmed log")
    with cluster.run_load():
        table.stop_process()
        shutil.rmtree(table.data_dir)
        table.start_if_stopped()
        cluster.wait_for_replicas()
    assert cluster.get_table_status(table)["copied_bytes"] > 0
    cluster.check_replica_rows(table)
    cluster.check_recovery()


def test_restored_old_disk_is_detected_and_catches_up(cluster):
    table, backup = cluster.tables[0], cluster.directory / "backup"
    with cluster.run_load():
        table.stop_process()
        shutil.copytree(table.data_dir, backup)
        table.start_if_stopped()
        cluster.wait_until_healthy()
        cluster.write_mebibytes(6)
        table.stop_process()
        shutil.rmtree(table.data_dir)
        backup.rename(table.data_dir)
        table.start_if_stopped()
        cluster.wait_for_replicas()
    assert "is_old_disk=true" in table.log_path.read_text()
    cluster.check_replica_rows(table)
    cluster.check_recovery()


@pytest.mark.parametrize("damage_file", [flip_bits, truncate_file, Path.unlink], ids=["flip", "truncate", "remove"])
def test_damaged_files_are_rebuilt(cluster, damage_file):
    table = cluster.tables[0]
    patterns = ["log/segment-*", "log/manifest-*", "rows/newest/*.sst", "rows/newest/MANIFEST-*", "rows/newest/CURRENT"]
    cluster.wait_for_flush(table)
    with cluster.run_load():
        for pattern in patterns:
            wait_until(lambda: list_server_files(table, pattern), f"creation of {pattern}")
            table.stop_process()
            paths = list_server_files(table, pattern)
            assert paths, pattern
            for path in paths:
                damage_file(path)
            table.start_if_stopped()
            cluster.wait_for_replicas()
    # A replica finds a damaged block only when it reads it, and it needs the other replicas for the repair.
    wait_until(lambda: cluster.run_command("scrub").returncode == 0, "a complete scrub")
    cluster.wait_for_replicas()
    cluster.check_replica_rows(table)
    cluster.check_recovery()


@pytest.mark.parametrize("damage_file", [flip_bits, truncate_file], ids=["flip", "truncate"])
def test_damaged_history_never_gives_wrong_old_version(cluster, damage_file):
    table = cluster.tables[0]
    values_by_version = {}
    for value in (b"%d" % number for number in range(20)):
        transaction = cluster.database.begin()
        transaction.set(b"overwritten", value)
        values_by_version[transaction.commit()] = value
    with cluster.database.snapshot(version=min(values_by_version)):
        cluster.wait_for_flush(table)
        for server in cluster.tables:
            server.stop_process()
        paths = list(Path(table.data_dir).glob("rows/history/*.versions"))
        assert paths
        for path in paths:
            damage_file(path)
        # The only running replica finds the damage, and keeps serving the newest rows.
        table.start_if_stopped()
        cluster.check_rows(allow_stale=True)
        for version in (min(values_by_version), max(values_by_version)):
            with contextlib.suppress(tillerkv.RequestTimeoutError):
                snapshot = cluster.database.snapshot(version=version, timeout=2)
                assert snapshot.get(b"overwritten") == values_by_version[version]
        wait_until(lambda: "discarding the damaged history" in table.log_path.read_text(), "the report of the damage")
        cluster.check_rows(allow_stale=True)
        for server in cluster.tables:
            server.start_if_stopped()
        for version, value in values_by_version.items():
            assert cluster.database.snapshot(version=version, timeout=TIMEOUT).get(b"overwritten") == value
    assert "erasing the damaged row store" not in table.log_path.read_text()
    cluster.check_recovery()


def test_wiped_replica_forms_no_quorum_that_omits_commit(cluster):
    """F12."""
    first, second, third = cluster.tables
    third.stop_process()
    cluster.write_row()
    first.stop_process()
    second.stop_process()
    shutil.rmtree(second.data_dir)
    second.start_if_stopped()
    third.start_if_stopped()
    cluster.wait_for_problem(get_option(second, "--name"), "empty, old or damaged")
    cluster.wait_for_problem("the log has no quorum", f"Start {get_option(first, '--name')}.")
    check_commit_is_refused(cluster)
    first.start_if_stopped()
    cluster.check_recovery()


def test_cluster_waits_for_missing_replica_until_disks_are_trusted(cluster):
    cluster.write_row()
    *survivors, lost_table = cluster.tables
    version = cluster.get_status()["committed_version"]
    wait_until(lambda: all(entry["applied_version"] >= version for entry in cluster.get_status()["tables"]), "catch-up")
    for table in cluster.tables:
        table.stop_process()
        cluster.reset_marker(table)
    for table in survivors:
        table.start_if_stopped()
    for table in survivors:
        cluster.wait_for_problem(get_option(table, "--name"), "is unverified")
    problem = cluster.wait_for_problem("the log has no quorum", "tillerkv trust")
    assert f"Start {get_option(lost_table, '--name')}." in problem
    check_commit_is_refused(cluster)

    assert cluster.trust_table(survivors[0]).returncode == 2
    assert not cluster.get_table_status(survivors[0])["is_verified"]
    for table in survivors:
        assert cluster.trust_table(table, "--accept-risk").returncode == 0
    cluster.write_row()
    cluster.check_rows()
    lost_table.start_if_stopped()
    cluster.check_recovery()


def test_all_replicas_recover_truncated_manifest_and_mirror(cluster):
    cluster.write_row()
    # The snapshot keeps the history, however long the writes take.
    with cluster.database.snapshot(timeout=TIMEOUT) as snapshot:
        assert snapshot.get(b"absent") is None
        cluster.write_mebibytes(72)
        wait_until(lambda: all(entry["base_index"] > 1 for entry in cluster.get_status()["tables"]), "a trimmed log")
        for table in cluster.tables:
            table.stop_process()
    for table in cluster.tables:
        for pattern in ("MANIFEST-*", "MIRROR-*"):
            for path in Path(table.data_dir, "rows/newest").glob(pattern):
                truncate_file(path)
        table.start_if_stopped()
    cluster.check_recovery()
