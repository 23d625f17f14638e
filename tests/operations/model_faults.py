"""The faults that the model comparisons inject into the processes and files of a cluster."""

import contextlib
import os

from local_cluster import wait_until
from process_support import list_server_files
from row_model import TIMEOUT, UNIQUE_VALUE_BYTES
from test_backup import run_command

SMALL_BUFFERS = ("--table-arg=--write-buffer-mib=1", "--table-arg=--row-cache-mib=2", "--table-arg=--read-threads=2")
ROW_FILES = "rows/newest/*.sst"
LOG_FILES = "log/segment-*"
UNAVAILABLE_EXIT_CODE = 4
FRAGMENT_BYTES = 10
MAX_FRAGMENT_COUNT = 4


def list_value_fragments(value):
    """Returns unique parts of a result of draw_value. LZ4, or a block header of the log, divides few of them."""
    random_part = value.rstrip(b"-")
    assert len(random_part) >= UNIQUE_VALUE_BYTES
    offsets = range(0, len(random_part) - FRAGMENT_BYTES + 1, FRAGMENT_BYTES)
    return [random_part[offset : offset + FRAGMENT_BYTES] for offset in offsets[:MAX_FRAGMENT_COUNT]]


def damage_value(table, pattern, value):
    """Inverts one byte of `value` in each file that matches `pattern`. Returns the number of those files."""
    fragments = list_value_fragments(value)
    file_count = 0
    for path in list_server_files(table, pattern):
        # A compaction can delete the file.
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            content = file.read()
            if (offset := max(map(content.find, fragments))) >= 0:
                os.pwrite(file.fileno(), bytes([content[offset] ^ 0xFF]), offset)
                os.fsync(file.fileno())
                file_count += 1
    return file_count


def wait_for_recovery(cluster):
    cluster.wait_until_healthy(needs_history=False, timeout=TIMEOUT)


def scrub_cluster(cluster):
    """A scrub is incomplete if a shard moves during it. Differing rows fail, since their repair would hide a bug."""

    def is_scrub_complete():
        exit_code, report = run_command(cluster, "scrub", "--timeout", TIMEOUT)
        assert exit_code in (0, UNAVAILABLE_EXIT_CODE) and not report.get("divergent_range_count"), str(report)
        return exit_code == 0

    wait_until(is_scrub_complete, "a complete scrub", TIMEOUT)
    wait_for_recovery(cluster)


def restart_server(model, server, modify_files=lambda: None):
    """Kills `server`, and commits while it is down and while it recovers."""
    server.stop_process()
    model.commit_random_mutations()
    modify_files()
    server.start_if_stopped()
    model.commit_during_call(lambda: wait_for_recovery(model.cluster))
