"""A cluster of real processes with a background load, and the checks that end every test."""

import contextlib
import hashlib
import os
import random
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import tillerkv
from local_cluster import DEFAULT_BINARY, LocalCluster, start_cluster, wait_until

BINARY = Path(os.environ.get("TILLERKV_BINARY", DEFAULT_BINARY))
PORT_COUNT = 16
TIMEOUT = 60
MEBIBYTE = 1 << 20
BENCH_ARGUMENTS = ["--actors", 200, "--threads", 1]
# Covers a test's own faults, and wrong suspicions while the suspicion timeout backs off. An election loop is faster.
MAX_INITIAL_ELECTION_COUNT = 12
MIN_SECONDS_PER_ELECTION = 2


@contextlib.contextmanager
def reserve_ports():
    """Yields the first of PORT_COUNT - 1 free ports. A listener on the last port excludes concurrent tests."""
    for base_port in random.sample(range(14000, 15000 - PORT_COUNT, PORT_COUNT), k=1000 // PORT_COUNT):
        with contextlib.ExitStack() as reservation:
            try:
                reservation.enter_context(socket.create_server(("127.0.0.1", base_port + PORT_COUNT - 1)))
                for port in range(base_port, base_port + PORT_COUNT - 1):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"no range of {PORT_COUNT} ports is free")


@contextlib.contextmanager
def enable_fault(directories, name):
    for directory in directories:
        (directory / name).touch()
    try:
        yield
    finally:
        for directory in directories:
            (directory / name).unlink()


def get_option(server, name):
    return server.get_option(name)


def set_option(server, name, value):
    """Takes effect when the server is started next."""
    server.argv[server.argv.index(name) + 1] = str(value)


def create_value(key, size):
    return hashlib.shake_128(key).digest(size)


class FaultCluster(LocalCluster):
    def __init__(self, directory, base_port):
        super().__init__(BINARY, directory)
        self.free_ports = list(range(base_port + len(self.servers), base_port + PORT_COUNT - 1))
        self.cluster_id = get_option(self.nodes[0], "--cluster-id")
        self.database = tillerkv.connect(self.addresses)
        # The size of each acknowledged value of `write_row`, by key.
        self.value_sizes = {}

    def run_command(self, subcommand, *arguments):
        return subprocess.run(self.build_command(subcommand, *arguments), capture_output=True, text=True, timeout=120)

    def wait_for_refusal(self, text, *arguments):
        """Requires that the command fails. It reports only its last error, which can be that of an election."""

        def is_refused():
            process = self.run_command(*arguments)
            assert process.returncode != 0, process.stdout
            return text in process.stderr

        wait_until(is_refused, f"the refusal {text!r}")

    def create_other_cluster_id(self):
        """Returns a new ID with the name of this cluster."""
        return subprocess.check_output([BINARY, "create-cluster-id", self.cluster_id.split(":")[0]], text=True).strip()

    def trust_table(self, table, *arguments):
        return subprocess.run([BINARY, "trust", table.address, *arguments], capture_output=True, timeout=TIMEOUT)

    def get_table_status(self, table):
        entries = [entry for entry in self.get_status()["tables"] if entry["name"] == get_option(table, "--name")]
        return entries[0] if entries else {}

    def wait_for_problem(self, *fragments):
        """Returns the first problem in `status` that contains all `fragments`."""

        def find_problems():
            return [text for text in self.get_status()["problems"] if all(part in text for part in fragments)]

        return wait_until(find_problems, f"a problem with {fragments}")[0]

    def wait_for_replicas(self):
        """Waits until the cluster is healthy, and no table server is copying a shard."""

        def is_complete():
            status = self.wait_until_healthy()
            has_copies = any(
                table["copying_shard_count"] or table["incoming_shard_count"] for table in status["tables"]
            )
            return not has_copies and status["tolerated_failures"]["shard_replicas"] == 2

        wait_until(is_complete, "complete shard replicas")

    def create_server(self, template, name):
        """Returns a server like `template` at a new address, without starting it."""
        return template.create_copy(name, f"127.0.0.1:{self.free_ports.pop()}", self.directory)

    def add_server(self, template, name):
        server = self.create_server(template, name)
        for servers in (self.servers, self.tables if server.data_dir else self.nodes):
            servers.append(server)
        self.client_options = ["--addresses", ",".join(node.address for node in self.nodes)]
        server.start_if_stopped()
        return server

    def load_shim(self, server):
        """Restarts `server` with fault_shim.cpp, and returns the directory that controls its faults."""
        directory = self.directory / f"faults-{self.servers.index(server)}"
        directory.mkdir()
        server.stop_process(signal.SIGTERM)
        variables = [f"LD_PRELOAD={BINARY.parent}/libfault_shim.so", f"TILLERKV_FAULT_DIRECTORY={directory}"]
        server.argv = ["env", *variables, *server.argv]
        server.start_if_stopped()
        self.wait_until_healthy()
        return directory

    def reset_marker(self, table):
        """Gives a stopped table server an empty marker directory, as a reboot does."""
        directory = self.directory / f"markers-{os.urandom(4).hex()}"
        directory.mkdir()
        set_option(table, "--marker-dir", directory)

    def write_row(self, size=100, timeout=TIMEOUT):
        key = b"row/" + os.urandom(8).hex().encode()
        self.database.run(lambda tx: tx.set(key, create_value(key, size)), timeout=timeout)
        self.value_sizes[key] = size
        return key

    def write_mebibytes(self, count):
        for _ in range(count):
            self.write_row(MEBIBYTE)

    def wait_for_flush(self, table):
        """Fills write buffers until `table` has flushed every earlier commit."""
        index = max(entry["last_index"] for entry in self.get_status()["tables"])
        self.write_mebibytes(10)
        wait_until(lambda: self.get_table_status(table).get("flushed_index", 0) >= index, "a flush")

    def check_rows(self, **snapshot_options):
        """Every acknowledged row of `write_row` is readable."""
        with self.database.snapshot(timeout=TIMEOUT, **snapshot_options) as snapshot:
            for key, size in self.value_sizes.items():
                assert snapshot.get(key) == create_value(key, size), f"row {key} is absent or wrong"

    def check_replica_rows(self, table):
        """The same, with `table` as the only running shard replica. The cluster must be idle."""
        with self.database.snapshot(timeout=TIMEOUT) as snapshot:
            version = snapshot.version
        wait_until(lambda: self.get_table_status(table).get("applied_version", 0) >= version, "catch-up")
        others = [other for other in self.tables if other is not table and other.is_running()]
        for other in others:
            other.stop_process()
        self.check_rows(version=version)
        for other in others:
            other.start_if_stopped()

    def wait_for_commits(self):
        """Waits until the background load has made further commits."""
        version = wait_until(lambda: self.get_status()["committed_version"], "a status")
        wait_until(lambda: self.get_status()["committed_version"] > version + 50, "further commits")

    @contextlib.contextmanager
    def run_load(self):
        """Repeats `tillerkv bench` during the block. Every run must verify."""
        is_stopping = threading.Event()
        runs = []

        def repeat_bench():
            while not is_stopping.is_set():
                runs.append(self.run_command("bench", *BENCH_ARGUMENTS, "--rate", 400, "--duration", 1))

        self.run_bench(*BENCH_ARGUMENTS, "--load-only")
        thread = threading.Thread(target=repeat_bench, daemon=True)
        thread.start()
        try:
            self.wait_for_commits()
            self.write_row()
            yield
            self.write_row()
            self.wait_for_commits()
        finally:
            is_stopping.set()
        thread.join()
        assert runs
        for run in runs:
            assert run.returncode == 0 and '"verified":true' in run.stdout, run.stdout + run.stderr

    def check_recovery(self):
        self.wait_for_replicas()
        self.check_rows()
        assert [server.address for server in self.servers if not server.is_running()] == []

    def read_logs(self):
        return {path.name: path.read_text(errors="replace") for path in sorted(self.directory.glob("*.log"))}


@contextlib.contextmanager
def start_fault_cluster(directory, version_retention=10):
    """Yields three nodes and three table servers with small buffers, so that a few MiB are flushed and compacted."""
    table_arguments = [f"--marker-dir {directory}", "--write-buffer-mib 4", "--row-cache-mib 16", "--read-threads 2"]
    table_arguments += [f"--version-retention {version_retention}", "--log-retention-mib 1"]
    arguments = [f"--table-arg={word}" for argument in table_arguments for word in argument.split(" ", 1)]
    start_time = time.monotonic()
    with reserve_ports() as base_port, start_cluster(BINARY, directory, ["--base-port", base_port, *arguments]) as base:
        cluster = FaultCluster(directory, base_port)
        # `start_cluster` stops the servers of its own list.
        base.servers[:] = cluster.servers
        cluster.servers = base.servers
        with cluster.database:
            cluster.wait_until_healthy()
            try:
                yield cluster
            finally:
                # Pytest shows this only for a failed test.
                print(cluster.get_status())
                for name, text in cluster.read_logs().items():
                    print(f"== {name}\n{text[-3000:]}")
    for name, text in cluster.read_logs().items():
        assert "Sanitizer" not in text and "runtime error" not in text, f"{name}: {text}"
    election_count = sum(text.count("acquired the lease of epoch") for text in cluster.read_logs().values())
    max_election_count = MAX_INITIAL_ELECTION_COUNT + (time.monotonic() - start_time) / MIN_SECONDS_PER_ELECTION
    assert 0 < election_count <= max_election_count
