"""Scrubs and repairs copy only what was lost."""

import contextlib
import json
import os
import signal
from pathlib import Path

from cluster_harness import MEBIBYTE, create_value, enable_fault
from local_cluster import wait_until
from process_support import list_server_files

ROW_BYTES = 1000


def write_rows(cluster, indexes, size=ROW_BYTES):
    keys = [b"cold/%06d" % index for index in indexes]
    cluster.database.run(lambda transaction: [transaction.set(key, create_value(key, size)) for key in keys])
    cluster.value_sizes |= dict.fromkeys(keys, size)


def load_rows(cluster):
    for first_index in range(0, 20_000, 2000):
        write_rows(cluster, range(first_index, first_index + 2000))
    cluster.wait_for_flush(cluster.tables[0])


def run_scrub(cluster, *arguments, exit_code=0):
    result = cluster.run_command("scrub", *arguments)
    assert result.returncode == exit_code, result.stdout + result.stderr
    return json.loads(result.stdout)


def locate_value(table, value):
    """Returns the path and offset of `value` in each table file that holds it."""
    locations = []
    for path in list_server_files(table, "rows/newest/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            if (offset := path.read_bytes().find(value)) >= 0:
                locations.append((path, offset))
    return locations


def flip_value_bit(table, value):
    """Returns False, and changes nothing, while both the input and the output of a compaction hold `value`."""
    table.pause_process()
    try:
        (path, offset), *other_locations = locate_value(table, value)
        if not other_locations:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([value[0] ^ 1]), offset)
        return not other_locations
    finally:
        table.send_signal(signal.SIGCONT)


def test_scrub_repairs_flipped_bit_in_unread_row(cluster):
    load_rows(cluster)
    table = cluster.tables[0]
    report = run_scrub(cluster, "--prefix", "cold/001")
    assert report["compared_bytes"] // ROW_BYTES in range(3000, 3100)
    value = create_value(b"cold/007000", ROW_BYTES)

    def damage_and_scrub_row():
        """Returns False if a compaction that had read the value before the damage has written an intact copy."""
        wait_until(lambda: flip_value_bit(table, value), "the end of the compaction")
        # A compaction may find the damage first.
        assert run_scrub(cluster)["divergent_range_count"] == 0
        return cluster.get_table_status(table)["copied_bytes"] or not locate_value(table, value)

    wait_until(damage_and_scrub_row, "a scrub of the damaged row")
    assert 0 < cluster.get_table_status(table)["copied_bytes"] < 20 * ROW_BYTES
    assert run_scrub(cluster)["damaged_file_count"] == 0
    cluster.check_replica_rows(table)


def flip_log_bit(table, value):
    """Returns whether a log segment held `value`."""
    for path in list_server_files(table, "log/segment-*"):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            if (offset := file.read().find(value)) >= 0:
                os.pwrite(file.fileno(), bytes([value[0] ^ 1]), offset)
                os.fsync(file.fileno())
                return True
    return False


def test_scrub_succeeds_only_once_log_is_repaired(cluster):
    table = cluster.tables[0]
    fault_directory = cluster.load_shim(table)
    key = cluster.write_row()
    version = cluster.get_status()["committed_version"]
    wait_until(lambda: cluster.get_table_status(table).get("applied_version", 0) >= version, "catch-up")
    wait_until(lambda: flip_log_bit(table, key), "the record")
    with enable_fault([fault_directory], "log-write-error"):

        def find_damage():
            result = cluster.run_command("scrub")
            report = json.loads(result.stdout)
            return (report["damaged_file_count"] > 0 or result.returncode != 0) and (result.returncode, report)

        exit_code, report = wait_until(find_damage, "the detection of the damage")
        assert exit_code == 4 and "log" in report["errors"][table.get_option("--name")]
    wait_until(lambda: cluster.run_command("scrub").returncode == 0, "the repair")
    table.stop_process()
    table.start_if_stopped()
    cluster.wait_until_healthy()
    assert "is_damaged=true" not in table.log_path.read_text()


def test_server_behind_trimmed_log_copies_only_changed_rows(cluster):
    load_rows(cluster)
    table = cluster.tables[0]
    table.stop_process()
    rows_path = Path(table.data_dir, "rows")
    old_path = rows_path.rename(cluster.directory / "old-rows")
    table.start_if_stopped()
    cluster.wait_for_replicas()
    write_rows(cluster, range(0, 20_000, 100), size=ROW_BYTES + 1)
    changed_index = max(entry["last_index"] for entry in cluster.get_status()["tables"])

    def overwrite_row_and_check_log():
        cluster.database.run(lambda transaction: transaction.set(b"hot", bytes(MEBIBYTE)))
        return all(entry["base_index"] > changed_index for entry in cluster.get_status()["tables"])

    wait_until(overwrite_row_and_check_log, "the trimming of the log")
    table.stop_process()
    rows_path.rename(cluster.directory / "new-rows")
    old_path.rename(rows_path)
    table.start_if_stopped()
    wait_until(lambda: cluster.get_table_status(table).get("copied_bytes"), "the start of the catch-up")
    cluster.wait_for_replicas()
    # The old rows may lack the 10 MiB of wait_for_flush.
    assert cluster.get_table_status(table)["copied_bytes"] < 12 * MEBIBYTE
    cluster.check_replica_rows(table)


def test_scrub_names_stopped_server(cluster):
    cluster.write_row()
    cluster.tables[1].stop_process()
    report = run_scrub(cluster, exit_code=4)
    assert not report["is_complete"] and list(report["errors"]) == [cluster.tables[1].get_option("--name")]
