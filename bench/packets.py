"""Counts the TCP segments that each role of a large cluster sends and receives, under load and idle.

All processes run on this machine, in three zones, with one engine beside each node. Their clocks run --dilation times
slower, so that they need as many times fewer cores. All options and results are in that time. Segments that would stay
on one machine are omitted. The commit path consists of the links among the nodes, and those among the leader, the
standbys and the log members. Loopback overstates it, because batches grow with the round trip.

It needs `cc` and `ss`, and about 30 threads and 25 MB for each table server. It prints one line of JSON for each phase.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from bench.local_cluster import DEFAULT_BINARY, Json

ZONE_COUNT = 3
LOG_MEMBER_COUNT = 3
# ManagementOptions::shards_per_server and min_split_bytes.
REPLICAS_PER_SERVER = 8
MIN_SHARD_BYTES = 4 << 20
SETTLING_SECONDS = 1.5
STEP_TIMEOUT = 30
SOCKET_PATTERN = re.compile(r":(\d+) +\S+:(\d+) .*?ino:(\d+) .*? segs_out:(\d+) segs_in:(\d+)")

PortPair = tuple[int, int]


class DilatedCluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.origin = time.time()
        library = directory / "clock_dilation.so"
        macros = dict(DILATION=options.dilation, MONOTONIC_ORIGIN=time.monotonic_ns(), REALTIME_ORIGIN=time.time_ns())
        source = Path(__file__).with_name("clock_dilation.c")
        definitions = [f"-D{name}={value}" for name, value in macros.items()]
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", *definitions, source, "-o", library], check=True)
        self.environment = os.environ | {"LD_PRELOAD": str(library)}
        self.processes: list[subprocess.Popen[bytes]] = []
        self.servers: dict[int, subprocess.Popen[bytes]] = {}  # By port.
        self.node_ports = range(options.base_port, options.base_port + options.nodes)
        self.table_ports = range(self.node_ports.stop, self.node_ports.stop + options.tables)
        self.client_options = ["--addresses", join_addresses(self.node_ports)]
        cluster_id = self.run_command("create-cluster-id", "packets").strip()
        self.server_options = ["--cluster-id", cluster_id, "--tables", join_addresses(self.table_ports[:ZONE_COUNT])]

    def get_unix_time(self) -> float:
        return float(self.origin + (time.time() - self.origin) / self.options.dilation)

    def sleep_for(self, seconds: float) -> None:
        time.sleep(max(0, seconds) * self.options.dilation)

    def run_command(self, *arguments: object, is_checked: bool = True) -> str:
        command = [str(self.options.binary), *map(str, arguments)]
        timeout = STEP_TIMEOUT * self.options.dilation
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=self.environment)
        if is_checked and result.returncode != 0:
            raise RuntimeError(f"`{arguments[0]}` exited with status {result.returncode}: {result.stderr[-500:]}")
        return result.stdout

    def start_process(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("wb") as log:
            command = [str(self.options.binary), *map(str, arguments)]
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log, env=self.environment))
        return self.processes[-1]

    def start_server(self, port: int) -> None:
        role, ports = ("node", self.node_ports) if port in self.node_ports else ("table", self.table_ports)
        index = ports.index(port)
        name = f"{role}-{index}"
        # The long timeouts keep a contended machine from causing elections.
        arguments = [*self.server_options, "--listen", f"127.0.0.1:{port}", "--lease-ms", 3000]
        arguments += ["--zone", f"zone-{index % ZONE_COUNT}"]
        if role == "node":
            arguments += ["--conflict-memory-mib", 64]
        else:
            arguments += ["--name", name, "--data-dir", self.directory / name, "--marker-dir", self.directory]
            arguments += ["--min-suspicion-ms", 1000, "--version-retention", 1, "--read-threads", 1]
            arguments += ["--row-cache-mib", 16, "--write-buffer-mib", 16, "--log-retention-mib", 256]
            arguments += ["--log-only"] * (index < self.options.log_only)
        self.servers[port] = self.start_process(name, role, *arguments)

    def wait_for_status(self, description: str, is_expected: Callable[[Json], bool] = lambda status: True) -> Json:
        """Returns the first status that has a leader and is expected."""
        deadline = self.get_unix_time() + STEP_TIMEOUT
        while self.get_unix_time() < deadline:
            output = self.run_command("status", *self.client_options, "--json", "--timeout", 2, is_checked=False)
            status: Json = json.loads(output or "{}")
            if status.get("leader") and is_expected(status):
                return status
            self.sleep_for(0.3)
        raise TimeoutError(f"{description} did not happen within {STEP_TIMEOUT} s")

    def wait_for_placement(self) -> Json:
        def is_placed(status: Json) -> bool:
            states = [(table["state"], table["incoming_shard_count"]) for table in status["tables"]]
            return states == [("serving", 0)] * len(self.table_ports)

        return self.wait_for_status("the placement of all shards", is_placed)

    def start_servers(self) -> None:
        for port in self.table_ports[:LOG_MEMBER_COUNT]:
            self.start_server(port)
        self.run_command("init", *self.server_options, "--timeout", STEP_TIMEOUT)
        for port in [*self.node_ports, *self.table_ports[LOG_MEMBER_COUNT:]]:
            self.start_server(port)
            time.sleep(0.01)
        self.wait_for_placement()

    def load_actors(self) -> None:
        """An aborted import leaves the shards of a large data set on all servers, without its rows."""
        options = [*self.client_options, "--load-only", "--actors", self.options.actors]
        row_server_count = self.options.tables - self.options.log_only
        shard_count = row_server_count * REPLICAS_PER_SERVER // 3
        if row_server_count > 3:
            cold_bytes = int(1.1 * shard_count * MIN_SHARD_BYTES / self.options.actors) + 1
            importer = self.start_process(
                "import", "bench", *options, "--cold-bytes-per-actor", cold_bytes, "--part", "1023/1024", "--threads", 1
            )
            self.wait_for_status("the splits of the import", lambda status: status["shard_count"] >= 0.9 * shard_count)
            importer.kill()
            self.run_command("import", *self.client_options, "--prefix", "actor/", "--abort")
            self.run_command("clear", *self.client_options, "arcade/", "--end", "arcade0")
            self.wait_for_placement()
        self.run_command("bench", *options, "--skip-verification")

    def start_engines(self, start_time: float, duration: float) -> list[subprocess.Popen[bytes]]:
        options = [*self.client_options, "--actors", self.options.actors, "--rate", self.options.rate, "--zipf", 0]
        options += ["--cached-sessions", "--owner-leases", "--lease-ttl", 0.5, "--json", "--drain-timeout", 3]
        options += ["--start-time", f"{start_time:.3f}", "--duration", duration]
        return [
            self.start_process(f"engine-{index}", "bench", *options, "--part", f"{index}/{self.options.nodes}")
            for index in range(self.options.nodes)
        ]

    def read_report(self, index: int, engine: subprocess.Popen[bytes]) -> Json:
        engine.wait(STEP_TIMEOUT * self.options.dilation)
        last_line = (self.directory / f"engine-{index}.log").read_text().splitlines()[-1]
        if engine.returncode != 0:
            raise RuntimeError(f"engine {index} exited with status {engine.returncode}: {last_line[-500:]}")
        report: Json = json.loads(last_line)
        return report

    def get_roles(self, status: Json) -> dict[int, str]:
        roles = dict.fromkeys(self.node_ports, "node") | dict.fromkeys(self.table_ports, "table")
        members = [table["address"] for table in status["tables"] if table["log_role"] == "member"]
        special = {"standby": status["standbys"], "leader": [status["leader"]["address"]], "log_member": members}
        return roles | {int(address.rpartition(":")[2]): role for role in special for address in special[role]}

    def find_socket_owners(self) -> dict[str, int]:
        """Returns the port of the server that has each socket, by inode number."""
        owners = {}
        for port, process in self.servers.items():
            if process.poll() is not None:
                raise RuntimeError(f"the server on port {port} exited with status {process.returncode}")
            for descriptor in os.scandir(f"/proc/{process.pid}/fd"):
                with contextlib.suppress(FileNotFoundError):
                    owners[os.readlink(descriptor.path).removeprefix("socket:[").removesuffix("]")] = port
        return owners


def join_addresses(ports: range) -> str:
    return ",".join(f"127.0.0.1:{port}" for port in ports)


def read_sockets() -> dict[PortPair, tuple[str, int]]:
    """Returns the inode number and the segment count of each socket, by its local and remote ports."""
    output = subprocess.check_output(["ss", "-tineHO", "state", "established"], text=True)
    return {
        (int(local), int(remote)): (inode, int(sent) + int(received))
        for local, remote, inode, sent, received in SOCKET_PATTERN.findall(output)
    }


def is_commit_path(roles: set[str]) -> bool:
    return roles <= {"leader", "standby", "log_member"} or roles <= {"leader", "standby", "node"}


def measure_roles(cluster: DilatedCluster, roles: dict[int, str]) -> Json:
    """Returns the segments per second of the busiest process of each role, also by the role of its peers."""
    start_time, first_sockets = cluster.get_unix_time(), read_sockets()
    cluster.sleep_for(start_time + cluster.options.seconds - cluster.get_unix_time())
    seconds, sockets = cluster.get_unix_time() - start_time, read_sockets()
    owners = cluster.find_socket_owners()
    first_counts = dict(first_sockets.values())
    rates: dict[int, dict[str, float]] = {port: collections.defaultdict(float) for port in roles}
    for (local, remote), (inode, count) in sockets.items():
        port, peer_port = owners.get(inode), owners.get(sockets.get((remote, local), ("", 0))[0])
        if port and peer_port and port != peer_port:
            rates[port][roles[peer_port]] += (count - first_counts.get(inode, 0)) / seconds
    result = {}
    for role in sorted(set(roles.values())):
        processes = [rates[port] for port in roles if roles[port] == role]
        busiest = max(processes, key=lambda by_peer: sum(by_peer.values()))
        other_rates = [
            sum(rate for peer, rate in by_peer.items() if not is_commit_path({role, peer})) for by_peer in processes
        ]
        result[role] = {
            "total": round(sum(busiest.values())),
            "without_commit_path": round(max(other_rates)),
            "by_peer": {peer: round(rate) for peer, rate in sorted(busiest.items())},
        }
    return result


def measure_phases(cluster: DilatedCluster) -> Iterator[Json]:
    options = cluster.options
    cluster.start_servers()
    cluster.load_actors()
    status = cluster.wait_for_placement()
    start_time = cluster.get_unix_time() + options.opening_time
    engines = cluster.start_engines(start_time, SETTLING_SECONDS + options.seconds + 0.5)
    cluster.sleep_for(start_time + SETTLING_SECONDS - cluster.get_unix_time())
    rates = measure_roles(cluster, cluster.get_roles(status))
    reports = [cluster.read_report(index, engine) for index, engine in enumerate(engines)]
    last_status = cluster.wait_for_status("an election")
    # A saturated machine merges segments, so these figures show whether the rates are valid.
    yield {
        "phase": "load",
        "commits_per_second": round(sum(report["commits_per_second"] for report in reports)),
        **{name: sorted(report[name] for report in reports)[len(reports) // 2] for name in ("p50_ms", "p99_ms")},
        "election_count": last_status["leader"]["epoch"] - status["leader"]["epoch"],
        "segments_per_second": rates,
    }
    cluster.sleep_for(SETTLING_SECONDS)
    yield {"phase": "idle", "segments_per_second": measure_roles(cluster, cluster.get_roles(last_status))}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument("--tables", type=int, default=30)
    parser.add_argument("--log-only", type=int, default=0, help="how many of the table servers are log-only")
    parser.add_argument("--rate", type=float, default=2000, help="commits/s of all engines")
    parser.add_argument("--actors", type=int, help="by default, enough for each engine to use every shard")
    parser.add_argument("--dilation", type=int, default=10)
    parser.add_argument("--seconds", type=float, default=2, help="the duration of each measurement")
    parser.add_argument("--opening-time", type=float, default=3, help="seconds in which the engines open the sessions")
    parser.add_argument("--base-port", type=int, default=7100)
    parser.add_argument("--data-dir", type=Path, help="the parent of the temporary data directory")
    options = parser.parse_args()
    if min(options.nodes, options.dilation) < 1 or not 0 <= options.log_only <= options.tables - 3:
        parser.error("expected --nodes >= 1, --dilation >= 1, and 3 or more table servers that are not log-only")
    options.actors = options.actors or max(20_000, options.nodes * options.tables * REPLICAS_PER_SERVER // 2)
    return options


def main() -> None:
    options = parse_options()
    max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    with tempfile.TemporaryDirectory(dir=options.data_dir) as directory:
        cluster = DilatedCluster(options, Path(directory))
        try:
            for result in measure_phases(cluster):
                print(json.dumps(result), flush=True)
        finally:
            for process in cluster.processes:
                process.kill()
            for process in cluster.processes:
                process.wait()


if __name__ == "__main__":
    main()
