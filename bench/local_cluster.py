"""A `tillerkv cluster` on this machine, whose processes a benchmark or a test can signal and restart."""

import contextlib
import dataclasses
import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

Value = TypeVar("Value")
Json = dict[str, Any]

DEFAULT_BINARY = Path(__file__).resolve().parent.parent / "build/release/tillerkv"
ELECTION_TIMEOUT = 10  # Seconds; the limit of P5.


def wait_until(get_value: Callable[[], Value | None], description: str, timeout: float = 60) -> Value:
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within {timeout} s")
        time.sleep(0.02)
    return value


def wait_until_stopped(pid: int) -> None:
    """SIGSTOP is asynchronous: a thread can still serve a request after `kill` has returned."""

    def is_running(task: Path) -> bool:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            return "(stopped)" not in (task / "status").read_text()
        return False

    while any(map(is_running, Path(f"/proc/{pid}/task").iterdir())):
        time.sleep(0.001)


def read_start_ticks(pid: int) -> int | None:
    """Returns the start time of the process or thread with the ID `pid`, or None if there is none."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19])
    return None


@dataclasses.dataclass
class Server:
    role: str
    address: str
    pid: int
    data_dir: str | None
    argv: list[str]
    log_path: Path
    metrics_address: str | None
    # Set once this process has restarted the server.
    child: subprocess.Popen[bytes] | None = None
    # Identifies the original process. A busy machine reuses its ID for another process or thread within seconds.
    start_ticks: int | None = dataclasses.field(init=False)

    def __post_init__(self) -> None:
        self.start_ticks = read_start_ticks(self.pid)

    def get_option(self, name: str) -> str:
        return self.argv[self.argv.index(name) + 1]

    def create_copy(self, name: str, address: str, directory: Path) -> "Server":
        """Returns a server with the same options and its own files in `directory`, without starting it."""
        data_directory = str(directory / name) if self.data_dir else None
        values = {"--listen": address} | ({"--name": name, "--data-dir": data_directory} if data_directory else {})
        argv = [values.get(previous, word) for previous, word in zip(["", *self.argv], self.argv)]
        # No process has the ID -2.
        return Server(self.role, address, -2, data_directory, argv, directory / f"{name}.log", self.metrics_address)

    def send_signal(self, number: signal.Signals) -> None:
        owns_pid = self.child.returncode is None if self.child else self.is_running()
        if not owns_pid:
            raise ProcessLookupError(f"cannot send {number!r} to {self.address}: process {self.pid} has exited")
        os.kill(self.pid, number)

    def is_running(self) -> bool:
        if self.child:
            return self.child.poll() is None
        return self.start_ticks is not None and read_start_ticks(self.pid) == self.start_ticks

    def is_paused(self) -> bool:
        with contextlib.suppress(OSError):
            return self.is_running() and "(stopped)" in Path(f"/proc/{self.pid}/status").read_text()
        return False

    def pause_process(self) -> None:
        """Sends SIGSTOP, and waits until it has stopped every thread."""
        self.send_signal(signal.SIGSTOP)
        wait_until_stopped(self.pid)

    def stop_process(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(number)
        wait_until(lambda: not self.is_running(), f"exit of {self.address}")

    def start_if_stopped(self) -> None:
        if self.is_running():
            return
        with self.log_path.open("ab") as log:
            self.child = subprocess.Popen(self.argv, stdout=log, stderr=log)
        self.pid = self.child.pid


class LocalCluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        entries = json.loads((directory / "processes.json").read_text())
        self.servers = [
            Server(
                **{name: entry[name] for name in ("role", "address", "pid", "data_dir", "argv")},
                log_path=directory / f"restarted-{index}.log",
                metrics_address=entry.get("metrics_address"),
            )
            for index, entry in enumerate(entries)
        ]
        self.nodes = [server for server in self.servers if server.role == "node"]
        self.tables = [server for server in self.servers if server.role == "table"]
        self.addresses = ",".join(node.address for node in self.nodes)
        self.client_options = ["--addresses", self.addresses]
        if "--tls-dir" in self.nodes[0].argv:
            self.client_options += ["--tls-dir", str(directory / "tls/admin")]

    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        return [str(self.binary), subcommand, *self.client_options, "--json", *map(str, arguments)]

    def get_status(self) -> Json:
        # The command waits the whole timeout for a paused server. A running one may be slow on a busy machine.
        timeout = 0.5 if any(server.is_paused() for server in self.servers) else 3
        command = self.build_command("status", "--timeout", timeout)
        status: Json = json.loads(subprocess.run(command, capture_output=True).stdout)
        return status

    def find_nodes(self, status: Json, role: str) -> list[Server]:
        addresses = {node["address"] for node in status["nodes"] if node.get("role") == role}
        return [node for node in self.nodes if node.address in addresses]

    def wait_for_leader(self) -> Json:
        """Returns the first status that names a leader. On a busy machine an election can start at any time."""
        return wait_until(
            lambda: status if (status := self.get_status())["leader"] else None, "an election", ELECTION_TIMEOUT
        )

    def get_leader(self) -> Server:
        """Returns the leader of the newest epoch; a deposed one may still report that role."""
        address = self.wait_for_leader()["leader"]["address"]
        return next(node for node in self.nodes if node.address == address)

    def wait_until_healthy(self, needs_history: bool = True, timeout: float = 60) -> Json:
        """Returns the status once there is a leader with its standbys, and no problem.

        Without `needs_history`, the first standby may lack the conflict history, which takes up to 30 s to collect.
        """

        def find_healthy_status() -> Json | None:
            status = self.get_status()
            has_standbys = len(self.find_nodes(status, "standby")) == min(2, len(self.nodes) - 1)
            problems = [text for text in status["problems"] if needs_history or "conflict history" not in text]
            return status if status["leader"] and has_standbys and not problems else None

        return wait_until(find_healthy_status, "a healthy cluster", timeout)

    @contextlib.contextmanager
    def start_bench(self, *arguments: object, stderr: int | None = None) -> Iterator[subprocess.Popen[str]]:
        """Runs `tillerkv bench` during the block; `read_report` waits for its result."""
        command = self.build_command("bench", *arguments)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=stderr, text=True) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextlib.contextmanager
    def start_traffic(self, *arguments: object) -> Iterator[tuple[subprocess.Popen[str], float]]:
        """Like `start_bench`, but waits until the sessions are open, and also yields the Unix time of the start."""
        with self.start_bench(*arguments, stderr=subprocess.PIPE) as process:
            lines = []
            for line in process.stderr or ():
                if match := re.fullmatch(r"running: .* start time ([\d.]+)\n", line):
                    yield process, float(match[1])
                    return
                lines.append(line)
            raise RuntimeError(f"bench exited before its traffic started: {''.join(lines)}")

    def run_bench(self, *arguments: object) -> Json:
        with self.start_bench(*arguments) as process:
            return read_report(process)


def read_report(bench: subprocess.Popen[str]) -> Json:
    output, errors = bench.communicate()
    if bench.returncode != 0:
        raise RuntimeError(f"bench exited with status {bench.returncode}: {output}{errors or ''}")
    report: Json = json.loads(output.splitlines()[-1])
    return report


@contextlib.contextmanager
def start_cluster(binary: Path, directory: Path, arguments: Sequence[object]) -> Iterator[LocalCluster]:
    """Runs `tillerkv cluster` with `arguments` during the block."""
    command = [str(binary), "cluster", "--data-dir", str(directory), *map(str, arguments)]
    servers: list[Server] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as launcher:
        try:
            if not (launcher.stdout and launcher.stdout.readline().startswith("ready")):
                raise RuntimeError(f"{' '.join(command)} did not become ready")
            cluster = LocalCluster(binary, directory)
            servers = cluster.servers
            yield cluster
        finally:
            for server in servers:
                if server.child:
                    server.child.kill()
                    server.child.wait()
            launcher.terminate()
