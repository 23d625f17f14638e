"""A full restore that is killed between the publication of its rows and its last step."""

import re
import signal
import subprocess
import types

from archive_support import start_archiver
from local_cluster import wait_until
from node_proxy import start_node_proxy
from process_support import BINARY
from test_backup import read_rows, run_command
from test_standby_cluster import archive_uncopied_import

# An AdminRequest.Restore with the step FINISH, a backup_id, and the tag of backup_version.
FINISH_REQUEST = re.compile(rb"\x08\x02\x11.{8}\x18", re.DOTALL)
# An ImportRequest with the step FINISH_PART, a job_id, and the job of a full restore.
FINISH_PART_REQUEST = re.compile(rb"\x08\x03\x10.\x1a.{1,5}restore-", re.DOTALL)


def repeat_forced_restore(start_cluster, tmp_path, is_gap_closed):
    """Raises ChildProcessError if the repetition fails."""
    source, restored, archive = start_cluster(), start_cluster("--nodes", 1), tmp_path / "archive"
    with start_archiver(source, archive):
        pass
    other_rows = archive_uncopied_import(source, archive, tmp_path)
    with start_node_proxy(restored.nodes[0], FINISH_REQUEST) as proxy:
        restored.wait_for_leader()
        with subprocess.Popen([BINARY, "restore", archive, "--force", "--addresses", proxy.address]) as restore:
            has_discarded_finish = proxy.has_discarded_request.wait(200)
            restore.kill()
        assert has_discarded_finish
        if is_gap_closed:
            with start_archiver(source, archive):
                pass
        proxy.allows_request = True
        exit_code, result = run_command(restored, "restore", archive, "--force")
        if exit_code != 0:
            raise ChildProcessError(result)
        assert bool(result["lost_ranges"]) != is_gap_closed
        assert read_rows(restored) == (read_rows(source) if is_gap_closed else other_rows)


def test_forced_restore_is_repeated_after_its_publication(start_cluster, tmp_path):
    repeat_forced_restore(start_cluster, tmp_path, is_gap_closed=False)


def test_forced_restore_is_repeated_after_its_gap_has_closed(start_cluster, tmp_path):
    repeat_forced_restore(start_cluster, tmp_path, is_gap_closed=True)


def test_killed_concurrent_repetition_blocks_no_commit(start_cluster, tmp_path):
    source, restored, archive = start_cluster(), start_cluster("--nodes", 1), tmp_path / "archive"
    with start_archiver(source, archive):
        pass
    archive_uncopied_import(source, archive, tmp_path)
    pattern = types.SimpleNamespace(search=FINISH_REQUEST.search)
    with start_node_proxy(restored.nodes[0], pattern) as proxy:
        restored.wait_for_leader()
        command = [BINARY, "restore", archive, "--force", "--timeout", "600", "--addresses", proxy.address]
        with subprocess.Popen(command) as first:
            try:
                assert proxy.has_discarded_request.wait(200)
                first.send_signal(signal.SIGSTOP)
                with start_archiver(source, archive):
                    pass
                pattern.search = lambda data: FINISH_REQUEST.search(data) or FINISH_PART_REQUEST.search(data)
                with subprocess.Popen(command) as second:
                    try:
                        wait_until(lambda: restored.wait_for_leader()["imports"], "the reservation", timeout=200)
                    finally:
                        second.kill()
                proxy.allows_request = True
                first.send_signal(signal.SIGCONT)
                assert first.wait(200) == 0
            finally:
                first.kill()
        exit_code, result = run_command(restored, "set", "key", "value", "--timeout", 10)
        if exit_code != 0:
            raise ChildProcessError(result)
