"""Runs the tillerkv binary as a user does, against a local cluster."""

import json
import os
import select
import signal
import subprocess

import pytest
from process_support import BINARY, TIMEOUT_SECONDS, find_base_port, run_binary


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.process = None

    def start_servers(self, *arguments):
        self.base_port = find_base_port()
        command = [BINARY, "cluster", "--data-dir", self.directory, "--base-port", str(self.base_port), *arguments]
        command += ["--table-arg=--marker-dir", f"--table-arg={self.directory.parent}"]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert select.select([self.process.stdout], [], [], TIMEOUT_SECONDS)[0]
        assert self.process.stdout.readline().startswith(b"ready")
        self.children = json.loads((self.directory / "processes.json").read_text())

    def stop_servers(self, signal_number=signal.SIGTERM):
        """Returns the exit code of the parent once it and all its children have exited."""
        descriptors = [os.pidfd_open(child["pid"]) for child in self.children]
        self.process.send_signal(signal_number)
        self.process.communicate(timeout=TIMEOUT_SECONDS)
        for descriptor in descriptors:
            assert select.select([descriptor], [], [], TIMEOUT_SECONDS)[0]
            os.close(descriptor)
        return self.process.returncode

    def run_command(self, *arguments, **options):
        addresses = ",".join(child["address"] for child in self.children if child["role"] == "node")
        return run_binary(*arguments, "--addresses", addresses, text=False, **options)


@pytest.fixture
def local_cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    try:
        cluster.start_servers()
        yield cluster
    finally:
        if cluster.process:
            cluster.process.kill()
            cluster.process.communicate()


def test_data_commands_preserve_arbitrary_bytes(local_cluster):
    run_command = local_cluster.run_command
    value = bytes(range(256)) * 4096
    assert run_command("set", "large", "--file", "-", input=value).returncode == 0
    assert run_command("get", "large", "--raw").stdout == value
    assert run_command("set", "large", "--file", "-", input=value + b"x").returncode == 2
    for key in (r"p\xff", r"p\xff\x00\\", "q"):
        assert run_command("set", key, "a\tb").returncode == 0
    rows = run_command("scan", "--prefix", r"p\xff", "--reverse").stdout.decode().splitlines()
    assert [row.split("\t") for row in rows] == [[r"p\xff\x00\\", r"a\x09b"], [r"p\xff", r"a\x09b"]]
    assert run_command("clear", "a", "--end", "q").returncode == 0
    row = json.loads(run_command("scan", "--json").stdout)
    assert row.pop("snapshot_version") > 1 and row == {"key": "q", "value": r"a\x09b"}
    assert run_command("get", "large").returncode == 1


def test_outcome_reports_version_of_repeated_commit(local_cluster):
    command = ("set", "key", "value", "--client-id", "owner", "--sequence", 7, "--json")
    version = json.loads(local_cluster.run_command(*command).stdout)["version"]
    assert json.loads(local_cluster.run_command(*command).stdout)["version"] == version
    assert json.loads(local_cluster.run_command("outcome", "owner", 7, "--json").stdout)["version"] == version
    assert local_cluster.run_command("outcome", "owner", 8).returncode == 1


@pytest.mark.parametrize("signal_number, exit_code", [(signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL)])
def test_data_survives_restart_with_other_ports_and_more_tables(local_cluster, signal_number, exit_code):
    assert local_cluster.run_command("set", "key", "value").returncode == 0
    os.kill(local_cluster.children[0]["pid"], signal.SIGSTOP)
    assert local_cluster.stop_servers(signal_number) == exit_code
    local_cluster.start_servers("--tables", "4")
    assert local_cluster.run_command("get", "key").stdout == b"value\n"


def test_status_names_missing_log_replicas(local_cluster):
    for child in local_cluster.children:
        if child["name"] in ("table-1", "table-2"):
            os.kill(child["pid"], signal.SIGKILL)
    status = json.loads(local_cluster.run_command("status", "--json", "--timeout", 20).stdout)
    assert status["tolerated_failures"]["log_replicas"] == -1
    assert any("Start table-1, table-2." in problem for problem in status["problems"])


def test_cluster_refuses_port_in_use(local_cluster, tmp_path):
    result = run_binary("cluster", "--data-dir", tmp_path / "other", "--base-port", local_cluster.base_port)
    assert result.returncode == 3
    assert "already in use" in result.stderr
