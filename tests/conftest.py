"""Real clusters for the tests of the client libraries and the examples."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess

import pytest
import tillerkv
from local_cluster import ELECTION_TIMEOUT, start_cluster, wait_until, wait_until_stopped
from process_support import BINARY, find_base_port

NODE_COUNT = 3


class LocalCluster:
    def __init__(self, data_directory, base_port):
        self.node_addresses = [f"127.0.0.1:{base_port + index}" for index in range(NODE_COUNT)]
        self.addresses = ",".join(self.node_addresses)
        self.tls_directory = data_directory / "tls"
        self.processes = json.loads((data_directory / "processes.json").read_text())

    def get_leader_address(self):
        command = [BINARY, "status", "--addresses", self.addresses, "--json"]

        def find_leader():
            return json.loads(subprocess.run(command, capture_output=True).stdout)["leader"]

        return wait_until(find_leader, "an election", ELECTION_TIMEOUT)["address"]

    def send_signal(self, addresses, signal_number):
        for process in self.processes:
            if process["address"] in addresses:
                os.kill(process["pid"], signal_number)
                if signal_number == signal.SIGSTOP:
                    wait_until_stopped(process["pid"])

    @contextlib.contextmanager
    def pause_servers(self, addresses):
        self.send_signal(addresses, signal.SIGSTOP)
        try:
            yield
        finally:
            self.send_signal(addresses, signal.SIGCONT)

    def get_table_addresses(self):
        return [process["address"] for process in self.processes if process["role"] == "table"]


@pytest.fixture
def tmp_path(tmp_path, request):
    """Deletes the directory of a test that passed. The clusters of all tests would otherwise keep about 19 GB."""
    failure_count = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failure_count:
        shutil.rmtree(tmp_path, ignore_errors=True)


def run_cluster(data_directory, *options):
    base_port = find_base_port()
    arguments = ["--nodes", NODE_COUNT, "--tables", 3, "--base-port", base_port, *options]
    arguments += ["--table-arg=--marker-dir", f"--table-arg={data_directory}"]
    with start_cluster(BINARY, data_directory, arguments):
        yield LocalCluster(data_directory, base_port)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    yield from run_cluster(tmp_path_factory.mktemp("cluster"))


@pytest.fixture
def disposable_cluster(tmp_path):
    yield from run_cluster(tmp_path)


@pytest.fixture(scope="session")
def tls_cluster(tmp_path_factory):
    yield from run_cluster(tmp_path_factory.mktemp("cluster"), "--tls")


@pytest.fixture
def db(shared_cluster):
    """A client of the shared cluster, which holds no user key."""
    with tillerkv.connect(shared_cluster.addresses) as database:
        database.run(lambda tx: tx.clear_range(b"", b"\xff"))
        yield database


@pytest.fixture
def client_id():
    return os.urandom(8).hex().encode()


@pytest.fixture
def unused_address():
    """An address that refuses connections: its socket is bound and does not listen."""
    with socket.socket() as bound_socket:
        # As in find_base_port, an earlier connection in TIME_WAIT must not block the port.
        bound_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        bound_socket.bind(("127.0.0.1", find_base_port()))
        yield f"127.0.0.1:{bound_socket.getsockname()[1]}"
