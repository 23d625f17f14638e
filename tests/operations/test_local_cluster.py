"""The test clusters do not take another process for a server that has exited."""

import signal
import subprocess

import pytest
from local_cluster import Server, read_start_ticks, wait_until


def test_server_is_restarted_although_its_process_id_was_reused(tmp_path):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as original:
        server = Server("table", "127.0.0.1:1", original.pid, None, ["true"], tmp_path / "server.log", None)
        assert server.is_running()

    def start_later_process():
        process = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
        if read_start_ticks(process.pid) > server.start_ticks:
            return process
        process.communicate()

    with wait_until(start_later_process, "the next clock tick") as unrelated:
        server.pid = unrelated.pid
        with pytest.raises(ProcessLookupError):
            server.send_signal(signal.SIGKILL)
        server.start_if_stopped()
        assert server.child.wait() == 0
    assert unrelated.returncode == 0
