"""`tillerkv init` on separate table servers."""

import contextlib
import os
import signal
import subprocess
import time

import pytest
from cluster_harness import BINARY, TIMEOUT, reserve_ports
from local_cluster import wait_until

CLUSTER_ID = "game:5f1c9a7e3b2d4c68"


@pytest.mark.parametrize("attempt", range(4))
def test_concurrent_commands_create_one_cluster(tmp_path, attempt):
    with reserve_ports() as base_port, contextlib.ExitStack() as processes:
        *table_addresses, node_address = (f"127.0.0.1:{base_port + offset}" for offset in range(4))

        def start_process(*arguments):
            command = [BINARY, *map(str, arguments), "--cluster-id", CLUSTER_ID, "--tables", ",".join(table_addresses)]
            process = processes.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            processes.callback(process.kill)
            return process

        for index, address in enumerate(table_addresses):
            directories = ["--data-dir", tmp_path / str(index), "--marker-dir", tmp_path]
            table = start_process("table", "--json", "--name", f"t{index}", "--listen", address, *directories)
            assert table.stdout.readline()
        # The commands wait for the same server, and then continue at once.
        table.send_signal(signal.SIGSTOP)
        commands = [start_process("init", "--timeout", TIMEOUT) for _ in range(8)]
        time.sleep(0.5)
        table.send_signal(signal.SIGCONT)
        assert [command.wait() for command in commands] == [0] * len(commands)

        start_process("node", "--listen", node_address)
        subprocess.run([BINARY, "wait", "--addresses", node_address, "--timeout", str(TIMEOUT)], check=True)


def list_remote_ports(process):
    sockets = set()
    for entry in os.scandir(f"/proc/{process.pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(entry))
    with open("/proc/net/tcp") as connections:
        rows = [fields for fields in map(str.split, connections) if f"socket:[{fields[9]}]" in sockets]
    return {int(fields[2].partition(":")[2], 16) for fields in rows}


def test_servers_that_await_init_do_not_connect_to_each_other(tmp_path):
    with reserve_ports() as base_port, contextlib.ExitStack() as processes:

        def start_table(index):
            command = [BINARY, "table", "--json", "--name", f"t{index}", "--cluster-id", CLUSTER_ID]
            command += ["--listen", f"127.0.0.1:{base_port + index}", "--tables", f"127.0.0.1:{base_port}"]
            command += ["--data-dir", tmp_path / str(index), "--marker-dir", tmp_path]
            process = processes.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            processes.callback(process.kill)
            assert process.stdout.readline()
            return process

        tables = [start_table(index) for index in range(4)]
        wait_until(
            lambda: all(base_port in list_remote_ports(table) for table in tables[1:]), "connections to the seed"
        )
        # Each server looks for further ones once in a second.
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            assert not list_remote_ports(tables[3]) & {base_port + 1, base_port + 2}
            time.sleep(0.1)
