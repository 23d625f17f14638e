"""Full, failing and stalled disks (F09, F10, F11 and F16)."""

import contextlib
import errno
import itertools
import os
import shutil
import subprocess
from pathlib import Path

import pytest
import tillerkv
from cluster_harness import MEBIBYTE, create_value, enable_fault, get_option, set_option
from local_cluster import wait_until

DISK_MEBIBYTES = 256


def skip_unless_in_ci(reason):
    if os.environ.get("CI") == "true":
        pytest.fail(f"CI=true permits no skip: {reason}")
    pytest.skip(reason)


@pytest.fixture
def small_disks(tmp_path_factory):
    """Three tmpfs file systems in a private mount namespace, which other processes reach through /proc."""
    mount_points = [tmp_path_factory.mktemp("disk") for _ in range(3)]
    script = f'for path; do mount -t tmpfs -o size={DISK_MEBIBYTES}m none "$path" || exit; done; echo mounted; read _'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", *mount_points]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as holder:
        if (line := holder.stdout.readline()) != b"mounted\n":
            skip_unless_in_ci(f"a private mount namespace is not permitted: {line.decode()}")
        disks = [Path(f"/proc/{holder.pid}/root{path}") for path in mount_points]
        if subprocess.run(["dd", "if=/dev/null", f"of={disks[0]}/direct", "oflag=direct", "status=none"]).returncode:
            skip_unless_in_ci("tmpfs supports O_DIRECT only from Linux 6.6")
        yield disks


def fill_disk(disk):
    with (disk / "filler").open("ab", buffering=0) as filler, pytest.raises(OSError) as error:
        while True:
            filler.write(bytes(MEBIBYTE))
    assert error.value.errno == errno.ENOSPC


def write_until_refused(cluster, disks):
    """Uses up the preallocated log segments, and returns the first error. A server can free space at any time."""
    with pytest.raises(tillerkv.Error) as error:
        for _ in range(DISK_MEBIBYTES):
            for disk in disks:
                fill_disk(disk)
            cluster.write_row(MEBIBYTE, timeout=3)
    return error.value


def wait_for_out_of_space(cluster, table, disk):
    """Keeps `disk` full. A server without unflushed rows writes only a few KiB, which its expired history frees."""

    def has_problem():
        fill_disk(disk)
        name = get_option(table, "--name")
        return any(name in text and "out_of_space" in text for text in cluster.get_status()["problems"])

    wait_until(has_problem, f"out_of_space at {table.address}")


def move_to_disks(cluster, disks, keeps_log=False):
    for table, disk in zip(cluster.tables, disks):
        table.stop_process()
        if keeps_log:
            table.argv += ["--log-dir", shutil.move(f"{table.data_dir}/log", f"{table.data_dir}-log")]
        shutil.move(table.data_dir, disk / "data")
        _, _, holder_pid, _, *mount_point = disk.parts
        set_option(table, "--data-dir", Path("/", *mount_point, "data"))
        table.argv = ["nsenter", "--target", holder_pid, "--user", "--mount", "--preserve-credentials", *table.argv]
        table.start_if_stopped()
        cluster.wait_until_healthy()


def test_drains_end_refusal_of_commits_by_full_row_disks(small_disks, cluster):
    old_tables = list(cluster.tables)
    template = cluster.create_server(old_tables[0], "template")
    move_to_disks(cluster, small_disks, keeps_log=True)
    cluster.write_mebibytes(5)
    wait_until(lambda: isinstance(write_until_refused(cluster, small_disks), tillerkv.OutOfSpaceError), "out_of_space")
    for table, disk in zip(old_tables, small_disks):
        wait_for_out_of_space(cluster, table, disk)
    cluster.check_rows()
    wait_until(lambda: cluster.get_status()["tolerated_failures"]["shard_replicas"] >= 0, "a readable replica")

    for index, table in enumerate(old_tables[:2]):
        new_table = cluster.add_server(template, f"addition-{index}")
        wait_until(lambda: cluster.get_table_status(new_table).get("applied_version"), "the addition")
        process = cluster.run_command("drain", get_option(table, "--name"))
        assert process.returncode == 0, process.stdout + process.stderr
        table.stop_process()

    old_tables[2].stop_process()
    cluster.write_row()
    cluster.check_rows()


def test_deletion_frees_full_row_disks(small_disks, cluster):
    for table in cluster.tables:
        table.argv += ["--version-retention", "1"]
    move_to_disks(cluster, small_disks, keeps_log=True)

    def write_if_accepted(size=MEBIBYTE):
        """A burst can fill the disks until its history has expired."""
        with contextlib.suppress(tillerkv.OutOfSpaceError):
            cluster.write_row(size)
            return True

    for _ in range(120):
        wait_until(write_if_accepted, "a commit")
    # The filler would take the space of the rows that a replica has yet to apply, and no deletion frees that.
    version = wait_until(lambda: cluster.get_status()["committed_version"], "a status")
    for table in cluster.tables:
        wait_until(lambda: cluster.get_table_status(table).get("applied_version", 0) >= version, "catch-up")
    wait_until(lambda: all((disk / "data/rows/reserve/12").exists() for disk in small_disks), "the reserves")
    wait_until(lambda: isinstance(write_until_refused(cluster, small_disks), tillerkv.OutOfSpaceError), "out_of_space")

    cluster.database.run(lambda transaction: transaction.clear_range(b"row/", b"row0"))
    cluster.value_sizes.clear()

    def are_disks_free():
        return all(shutil.disk_usage(disk).free > 100 * MEBIBYTE for disk in small_disks)

    # Two servers repeat their flushes. The third may not have tried one yet, and does within 30 s.
    wait_until(are_disks_free, "free space on every disk without further commits", timeout=90)
    cluster.wait_until_healthy()
    # `status` asks the table servers directly. The nodes learn of their space from the leader's next announcement.
    wait_until(lambda: write_if_accepted(1), "the end of the refusal", timeout=5)
    cluster.write_mebibytes(20)
    cluster.check_rows()


def test_partial_deletions_alternate_with_writes_on_full_row_disks(small_disks, cluster):
    for table in cluster.tables:
        table.argv += ["--version-retention", "1"]
    move_to_disks(cluster, small_disks, keeps_log=True)
    keys = []
    next_keys = (b"filler/%06d" % index for index in itertools.count())

    def write_if_accepted():
        key = next(next_keys)
        with contextlib.suppress(tillerkv.OutOfSpaceError):
            cluster.database.run(lambda transaction: transaction.set(key, create_value(key, MEBIBYTE)))
            keys.append(key)
            return True

    for _ in range(3):
        while len(keys) < DISK_MEBIBYTES * 2 // 3:
            wait_until(write_if_accepted, "a commit")
        while write_if_accepted():
            assert len(keys) < DISK_MEBIBYTES * 9 // 10, "the commits took the space for compactions"
        cluster.database.run(lambda transaction: transaction.clear_range(keys[0], keys[50]))
        del keys[:50]

    wait_until(write_if_accepted, "a commit")
    cluster.wait_until_healthy()
    assert all(cluster.database.snapshot().get(key) == create_value(key, MEBIBYTE) for key in keys)


def test_full_disks_refuse_commits_and_keep_serving_reads(small_disks, cluster):
    """F10."""
    move_to_disks(cluster, small_disks)
    cluster.write_mebibytes(5)

    with cluster.run_load():
        fill_disk(small_disks[0])
        cluster.write_mebibytes(14)
        cluster.wait_for_problem(get_option(cluster.tables[0], "--name"), "out_of_space")
        cluster.wait_for_commits()
    (small_disks[0] / "filler").unlink()
    cluster.wait_for_replicas()

    write_until_refused(cluster, small_disks)
    wait_until(lambda: isinstance(write_until_refused(cluster, small_disks), tillerkv.OutOfSpaceError), "out_of_space")
    assert "out_of_space" in cluster.run_command("set", "key", "value").stdout
    cluster.check_rows()

    for table, disk in zip(cluster.tables, small_disks):
        table.stop_process()
        fill_disk(disk)
    for table in cluster.tables:
        table.start_if_stopped()
    cluster.wait_for_problem("out_of_space")
    cluster.check_rows(allow_stale=True)

    for disk in small_disks:
        (disk / "filler").unlink()
    cluster.wait_until_healthy()
    cluster.write_row()
    cluster.check_recovery()


@pytest.mark.parametrize("fault", ["sync-error", "write-error"])
def test_replica_recovers_from_single_io_errors(cluster, fault):
    """F11."""
    table = cluster.tables[0]
    directory = cluster.load_shim(table)
    with cluster.run_load():
        for component in ("log", "rows"):
            path = directory / f"{component}-{fault}-once"
            path.touch()
            cluster.write_mebibytes(6)
            wait_until(lambda: not path.exists(), "the injected error")
            cluster.wait_for_commits()
            cluster.wait_until_healthy()
        table.stop_process()
        table.start_if_stopped()
    cluster.check_replica_rows(table)
    cluster.check_recovery()


@pytest.mark.parametrize("fault, problem", [("log-sync-error", "io_error"), ("log-sync-stall", "stalled disk")])
def test_replica_does_not_acknowledge_without_sync(cluster, fault, problem):
    """F09 and F11."""
    table, other_table, _ = cluster.tables
    directory = cluster.load_shim(table)
    with cluster.run_load(), enable_fault([directory], fault):
        cluster.wait_for_problem(get_option(table, "--name"), problem)
        cluster.wait_for_commits()
        other_table.stop_process()
        with pytest.raises(tillerkv.Error):
            cluster.write_row(timeout=1.5)
        other_table.start_if_stopped()
    cluster.check_recovery()


def test_commits_are_throttled_while_row_writes_stall(cluster):
    """F16."""
    directories = [cluster.load_shim(table) for table in cluster.tables]
    # More than the three write buffers and the 32 MiB of apply lag, and more than the catch-up allowance.
    limit_mebibytes = 100
    with enable_fault(directories[:1], "rows-sync-stall"):
        cluster.write_mebibytes(50)
        cluster.wait_for_problem(get_option(cluster.tables[0], "--name"), "stalled row writes")
    cluster.wait_for_replicas()

    with enable_fault(directories, "rows-sync-stall"):
        with pytest.raises(tillerkv.Error):
            for _ in range(limit_mebibytes):
                cluster.write_row(MEBIBYTE, timeout=3)
        cluster.wait_for_problem("commits are throttled")
        cluster.wait_for_leader()
        # The newest acknowledged row is in the log and in no shard. A read must not report it as absent.
        with pytest.raises(tillerkv.Error):
            cluster.database.snapshot(timeout=1).get(list(cluster.value_sizes)[-1])
    cluster.write_row()
    cluster.check_recovery()
