"""One server of a benchmark on separate machines, with its share of the load and its faults."""

import argparse
import contextlib
import json
import re
import shlex
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from bench.engines import ENGINE_OPTIONS
from bench.failover import FAULT_SECONDS, WARM_UP_SECONDS, drop_packets
from bench.local_cluster import DEFAULT_BINARY, Json, Server, wait_until
from bench.machine_usage import UsageMeter
from bench.scenarios import read_metrics, sleep_until

DEFAULT_PORT = 7100
LOG_MEMBER_COUNT = 3
CLOCK_MARGIN_SECONDS = 0.1
ROLE_QUERY_SECONDS = 0.15
MIN_BALANCED_SECONDS = 3
BALANCE_TIMEOUT_SECONDS = 300


def parse_address(host: str) -> str:
    return host if ":" in host else f"{host}:{DEFAULT_PORT}"


def parse_addresses(text: str) -> list[str]:
    return [parse_address(host) for host in re.split(r"[,\s]+", text.strip())]


def get_host_name(address: str) -> str:
    return address.rpartition(":")[0]


def compute_machine_index(address: str, addresses: list[str]) -> int:
    """Servers with one host name share a machine, unless all of them do, as in a rehearsal."""
    host_names = list(dict.fromkeys(map(get_host_name, addresses)))
    return host_names.index(get_host_name(address)) if len(host_names) > 1 else addresses.index(address)


def add_machine_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--output-directory", type=Path, required=True, help="for results and the server's log")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--directory", type=Path, default=Path("data"), help="for the server's data")
    parser.add_argument("--cluster-id", help="the output of one `tillerkv create-cluster-id NAME`")
    parser.add_argument("--tables", type=parse_addresses, help="HOST[:PORT],...; the first three hold the log")
    parser.add_argument("--nodes", type=parse_addresses, help="HOST[:PORT],...; each runs a node and its actors")
    parser.add_argument("--zones", type=int, default=0, help="assigns the machines of each role to zones in turn")
    parser.add_argument("--log-only-count", type=int, default=0, help="how many of the first tables hold no rows")
    for name in ("node", "table", "bench"):
        parser.add_argument(f"--{name}-options", default="", help=f"further options of `tillerkv {name}`")


class Machine:
    """The server's process outlives the script, and `directory` holds its command and process ID."""

    def __init__(self, options: argparse.Namespace) -> None:
        options.directory.mkdir(parents=True, exist_ok=True)
        options.output_directory.mkdir(parents=True, exist_ok=True)
        self.options = options
        self.is_node = options.host in options.nodes
        addresses: list[str] = options.nodes if self.is_node else options.tables
        self.index = addresses.index(options.host)
        self.machine_index = compute_machine_index(options.host, addresses)
        self.bench: subprocess.Popen[str] | None = None
        self.port = int(options.host.rpartition(":")[2])
        self.state_path: Path = options.directory / "server.json"
        state = json.loads(self.state_path.read_text()) if self.state_path.exists() else {"pid": -2, "argv": []}
        role, log_path = "node" if self.is_node else "table", options.output_directory / "server.log"
        metrics_address = f"127.0.0.1:{self.port + 1}"
        self.server = Server(role, options.host, state["pid"], None, state["argv"], log_path, metrics_address)

    def start_if_stopped(self) -> None:
        self.server.start_if_stopped()
        self.state_path.write_text(json.dumps({"pid": self.server.pid, "argv": self.server.argv}))

    def stop_server(self) -> None:
        if self.server.is_running():
            self.server.stop_process()

    def start_server(self) -> None:
        options = self.options
        self.stop_server()
        argv = [str(options.binary), self.server.role, "--insecure", "--cluster-id", options.cluster_id]
        argv += ["--tables", ",".join(options.tables[:LOG_MEMBER_COUNT])]
        argv += ["--listen", f"0.0.0.0:{self.port}", "--advertise", options.host]
        argv += ["--metrics-listen", str(self.server.metrics_address)]
        if options.zones:
            argv += ["--zone", f"zone-{self.machine_index % options.zones}"]
        if not self.is_node:
            argv += ["--name", f"table-{self.index}", "--data-dir", str(options.directory / "data")]
            argv += ["--log-only"] * (self.index < options.log_only_count)
        self.server.argv = argv + shlex.split(options.node_options if self.is_node else options.table_options)
        self.start_if_stopped()
        if options.host == options.tables[0]:
            arguments = ["--cluster-id", options.cluster_id, "--tables", ",".join(options.tables), "--timeout", "120"]
            subprocess.run([options.binary, "init", *arguments], check=True, stdout=subprocess.DEVNULL)
            self.wait_until_healthy()

    def wait_until_healthy(self) -> None:
        command = [self.options.binary, "wait", "--addresses", ",".join(self.options.nodes)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def wait_until_balanced(self) -> None:
        """Returns once no shard has been moving for a while. A load through commits leaves its rows on few servers."""
        command = [self.options.binary, "status", "--addresses", ",".join(self.options.nodes), "--json"]
        move_time = time.monotonic()

        def is_balanced() -> bool:
            nonlocal move_time
            time.sleep(1)
            tables = json.loads(subprocess.run(command, capture_output=True).stdout or "{}").get("tables")
            if not tables or any(table.get("incoming_shard_count") for table in tables):
                move_time = time.monotonic()
            return time.monotonic() - move_time >= MIN_BALANCED_SECONDS

        wait_until(is_balanced, "the end of all shard moves", BALANCE_TIMEOUT_SECONDS)

    def start_bench(self, *arguments: object) -> subprocess.Popen[str]:
        """Starts this machine's part of `tillerkv bench`. That of a table machine has an empty report."""
        options = self.options
        part = f"{self.index}/{len(options.nodes)}"
        command = [options.binary, "bench", "--addresses", ",".join(options.nodes), "--part", part, "--json"]
        command += [*arguments, *shlex.split(options.bench_options)]
        with (options.output_directory / "bench.log").open("a") as log:
            words = [str(word) for word in command] if self.is_node else ["echo", "{}"]
            self.bench = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
            return self.bench

    def stop_bench(self) -> None:
        if self.bench:
            self.bench.kill()

    def read_result(self, bench: subprocess.Popen[str], meter: UsageMeter) -> Json:
        lines = bench.communicate()[0].splitlines()
        result = {"host": self.options.host, "exit_status": bench.returncode, "usage": meter.read_usage()}
        result["finish_time"] = time.time()
        return result | {"role": self.server.role, "report": json.loads(lines[-1]) if lines else {}}

    def run_bench(self, *arguments: object) -> Json:
        with self.start_bench(*arguments) as bench:
            return self.read_result(bench, UsageMeter(self.server))

    def is_fault_target(self, name: str, index: int) -> bool:
        """`index` counts the earlier faults with this name."""
        if name == "table_lost":
            return bool(self.options.host == self.options.tables[-1 - index])
        if name.startswith("table"):
            return bool(self.options.host == self.options.tables[index % len(self.options.tables)])
        if name.startswith("zone"):
            return bool((self.machine_index - index) % self.options.zones == 0)
        with contextlib.suppress(OSError):
            metrics = read_metrics(self.server) if self.is_node else {}
            return any(metrics.get(f'role{{role="{role}"}}') == 1 for role in ("leader", "standby") if role in name)
        return False

    def pause_server(self, seconds: float) -> None:
        self.server.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.server.send_signal(signal.SIGCONT)

    def restart_server(self, number: signal.Signals, seconds: float) -> None:
        self.server.send_signal(number)
        time.sleep(seconds)
        wait_until(lambda: not self.server.is_running(), "exit of the server")
        self.start_if_stopped()

    def cut_off_machine(self, seconds: float) -> None:
        """Drops the packets between this machine and the servers of the others, which must use the same port."""
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {interface} lo accept; "
            f"tcp sport {self.port} drop; tcp dport {self.port} drop; }}; "
            for hook, interface in (("input", "iifname"), ("output", "oifname"))
        )
        subprocess.run(["nft", f"table ip fault {{ {chains}}}"], check=True)
        time.sleep(seconds)
        subprocess.run(["nft", "delete table ip fault"], check=True)

    def run_load(
        self,
        run_name: str,
        wait_for_start_time: Callable[[], float],
        names: list[str],
        interval: float,
        *arguments: object,
        get_fault_seconds: Callable[[str], float] = lambda name: FAULT_SECONDS,
    ) -> Json:
        """Runs the traffic, with one fault of `names` every `interval` seconds.

        `wait_for_start_time` is called once this part is ready, and returns a Unix time.
        """
        times_path = self.options.directory / "fault-times"
        arguments += ("--await-start", run_name, "--duration", WARM_UP_SECONDS + len(names) * interval)
        arguments += ("--fault-times", times_path, "--recovery-limit-ms", 50)
        arguments += ("--fault-margin-ms", 1000 * CLOCK_MARGIN_SECONDS)
        is_engine = self.is_node and not ENGINE_OPTIONS.isdisjoint(
            (*arguments, *shlex.split(self.options.bench_options))
        )
        injected_indexes = []
        with self.start_bench(*arguments) as bench:
            assert bench.stdin and bench.stdout
            if self.is_node and bench.stdout.readline() != "ready\n":
                return self.read_result(bench, UsageMeter(self.server))
            start_time = wait_for_start_time()
            times = [start_time + WARM_UP_SECONDS + index * interval for index in range(len(names))]
            times_path.write_text("".join(f"{fault_time - CLOCK_MARGIN_SECONDS}\n" for fault_time in times))
            if self.is_node:
                print(start_time, file=bench.stdin, flush=True)
            sleep_until(start_time)
            meter = UsageMeter(self.server)
            for index, (name, fault_time) in enumerate(zip(names, times)):
                if self.is_node and bench.poll() is not None:
                    break
                sleep_until(fault_time - ROLE_QUERY_SECONDS)
                if not (self.server.is_running() and self.is_fault_target(name, names[:index].count(name))):
                    continue
                sleep_until(fault_time)
                injected_indexes.append(index)
                # A killed engine would take its count of acknowledged commits with it, which the verification needs.
                if is_engine:
                    bench.send_signal(signal.SIGSTOP)
                try:
                    FAULTS[name](self, get_fault_seconds(name))
                finally:
                    bench.send_signal(signal.SIGCONT)
            if not self.is_node:
                sleep_until(times[-1] + interval)
            return self.read_result(bench, meter) | {"names": names, "injected_indexes": injected_indexes}


FAULTS: dict[str, Callable[[Machine, float], None]] = {
    "none": lambda machine, seconds: None,
    "leader_sigterm": lambda machine, seconds: machine.restart_server(signal.SIGTERM, seconds),
    "leader_sigkill": lambda machine, seconds: machine.restart_server(signal.SIGKILL, seconds),
    "leader_paused": Machine.pause_server,
    "leader_cut_off": lambda machine, seconds: drop_packets([machine.server], "sport", "dport"),
    "leader_one_way": lambda machine, seconds: drop_packets([machine.server], "dport"),
    "leader_machine_cut_off": Machine.cut_off_machine,
    "leader_and_standbys_killed": lambda machine, seconds: machine.restart_server(signal.SIGKILL, seconds),
    "table_killed": lambda machine, seconds: machine.restart_server(signal.SIGKILL, seconds),
    "table_paused": Machine.pause_server,
    "table_lost": lambda machine, seconds: machine.stop_server(),
    "zone_paused": Machine.pause_server,
    "zone_cut_off": Machine.cut_off_machine,
}
