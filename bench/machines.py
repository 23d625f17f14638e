"""Runs one machine's share of a benchmark on separate machines.

Run the same command on every machine, each with its own --host: `start`, then `load`, then any number of `run`.
Then collect the output directories in one place, and pass them to `summarize`. The clocks must agree within 100 ms.
"""

import argparse
import contextlib
import json
import os
import re
import shlex
import signal
import statistics
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench.failover import FAULT_SECONDS, WARM_UP_SECONDS, drop_packets, summarize_values
from bench.local_cluster import DEFAULT_BINARY, Json, Server, wait_until
from bench.scenarios import read_metrics, sleep_until

PORT = 7100
METRICS_ADDRESS = "127.0.0.1:7101"
CLOCK_MARGIN_SECONDS = 0.1
ROLE_QUERY_SECONDS = 0.15
PART_FIELDS = ("p50_ms", "p99_ms", "p999_ms", "max_stall_ms", "long_stall_total_ms", "abort_ratio")
SESSION_FIELDS = (
    "session_open_ms",
    "max_session_reopen_ms",
    "client_bytes_per_actor_at_end",
    "client_cpu_us_per_actor_second",
)
SUMMED_FIELDS = ("commits_per_second", "error_count", "abandoned_count", "failed_count")


def join_addresses(hosts: list[str]) -> str:
    return ",".join(f"{host}:{PORT}" for host in hosts)


class Machine:
    """This machine's server. Its process outlives the script, and `directory` holds its command and process ID."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.is_node = options.host in options.nodes
        self.state_path: Path = options.directory / "server.json"
        self.cluster_options = ["--cluster-id", options.cluster_id, "--tables", join_addresses(options.tables)]
        state = json.loads(self.state_path.read_text()) if self.state_path.exists() else {"pid": -2, "argv": []}
        role, log_path = "node" if self.is_node else "table", options.output_directory / "server.log"
        self.server = Server(
            role, f"{options.host}:{PORT}", state["pid"], None, state["argv"], log_path, METRICS_ADDRESS
        )

    def start_if_stopped(self) -> None:
        self.server.start_if_stopped()
        self.state_path.write_text(json.dumps({"pid": self.server.pid, "argv": self.server.argv}))

    def stop_server(self) -> None:
        if self.server.is_running():
            self.server.stop_process()

    def start_server(self) -> None:
        options = self.options
        self.stop_server()
        self.server.argv = [str(options.binary), self.server.role, "--insecure", *self.cluster_options]
        self.server.argv += ["--listen", f"0.0.0.0:{PORT}", "--advertise", self.server.address]
        self.server.argv += ["--metrics-listen", METRICS_ADDRESS]
        self.server.argv += shlex.split(options.node_options if self.is_node else options.table_options)
        if not self.is_node:
            self.server.argv += ["--name", options.host, "--data-dir", str(options.directory / "data")]
        self.start_if_stopped()
        if options.host == options.tables[0]:
            subprocess.run([options.binary, "init", *self.cluster_options, "--timeout", "60"], check=True)
        subprocess.run([options.binary, "wait", "--addresses", join_addresses(options.nodes)], check=True)

    def build_bench_command(self, *arguments: object) -> list[str]:
        options = self.options
        part = f"{options.nodes.index(options.host)}/{len(options.nodes)}"
        command = [options.binary, "bench", "--addresses", join_addresses(options.nodes), "--part", part, "--json"]
        return [str(word) for word in (*command, *arguments, *shlex.split(options.bench_options))]

    def load_data(self) -> None:
        if self.is_node:
            subprocess.run(self.build_bench_command("--load-only"), check=True, stdout=subprocess.DEVNULL)

    def is_fault_target(self, name: str, index: int) -> bool:
        if name.startswith("table"):
            return bool(self.options.host == self.options.tables[index % len(self.options.tables)])
        with contextlib.suppress(OSError):
            return name != "none" and self.is_node and read_metrics(self.server).get('role{role="leader"}') == 1
        return False

    def pause_server(self) -> None:
        self.server.send_signal(signal.SIGSTOP)
        time.sleep(FAULT_SECONDS)
        self.server.send_signal(signal.SIGCONT)

    def restart_server(self, number: signal.Signals) -> None:
        self.server.send_signal(number)
        time.sleep(FAULT_SECONDS)
        wait_until(lambda: not self.server.is_running(), "exit of the server")
        self.start_if_stopped()

    def run_load(self) -> None:
        options = self.options
        names = [name for name in options.faults for _ in range(options.count)]
        times = [options.start_time + WARM_UP_SECONDS + index * options.interval for index in range(len(names))]
        times_path = options.directory / "fault-times"
        times_path.write_text("".join(f"{fault_time - CLOCK_MARGIN_SECONDS}\n" for fault_time in times))
        arguments = ["--start-time", options.start_time, "--duration", WARM_UP_SECONDS + len(names) * options.interval]
        arguments += ["--fault-times", times_path, "--recovery-limit-ms", 50]
        command = self.build_bench_command(*arguments) if self.is_node else ["echo", "{}"]
        injected_indexes = []
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as bench:
            for index, (name, fault_time) in enumerate(zip(names, times)):
                sleep_until(fault_time - ROLE_QUERY_SECONDS)
                if self.is_fault_target(name, index):
                    sleep_until(fault_time)
                    injected_indexes.append(index)
                    FAULTS[name](self)
            report = json.loads(bench.communicate()[0].splitlines()[-1])
        result = {"host": options.host, "names": names, "injected_indexes": injected_indexes, "report": report}
        (options.output_directory / f"{options.label}.json").write_text(json.dumps(result))


FAULTS: dict[str, Callable[[Machine], None]] = {
    "none": lambda machine: None,
    "leader_sigterm": lambda machine: machine.restart_server(signal.SIGTERM),
    "leader_sigkill": lambda machine: machine.restart_server(signal.SIGKILL),
    "leader_paused": Machine.pause_server,
    "leader_cut_off": lambda machine: drop_packets([machine.server], "sport", "dport"),
    "leader_one_way": lambda machine: drop_packets([machine.server], "dport"),
    "table_killed": lambda machine: machine.restart_server(signal.SIGKILL),
    "table_paused": Machine.pause_server,
}


def find_worst_value(parts: list[Json], index: int, field: str, offset: float = 0) -> float | None:
    values = [part["report"]["faults"][index][field] for part in parts]
    return None if None in values else max(0.0, max(values) - offset)


def summarize_fault(name: str, results: list[Json]) -> Json:
    parts = [result for result in results if result["report"]]
    margin_ms = 1000 * CLOCK_MARGIN_SECONDS
    series: dict[str, list[Any]] = {"stall_ms": [], "surviving_recovery_ms": [], "recovery_ms": []}
    for index, fault_name in enumerate(parts[0]["names"]):
        is_injected = any(index in result["injected_indexes"] for result in results)
        if fault_name != name or not (is_injected or name == "none"):
            continue
        survivors = [part for part in parts if index not in part["injected_indexes"]]
        series["stall_ms"].append(find_worst_value(survivors, index, "first_second_stall_ms"))
        series["surviving_recovery_ms"].append(find_worst_value(survivors, index, "recovery_ms", margin_ms))
        series["recovery_ms"].append(find_worst_value(parts, index, "recovery_ms", margin_ms))
    return {"fault": name} | {field: summarize_values(values) for field, values in series.items() if values}


def summarize_run(directory: Path, label: str) -> None:
    results = [json.loads(path.read_text()) for path in directory.rglob(f"{label}.json")]
    reports = [result["report"] for result in results if result["report"]]
    summary: Json = {field: round(sum(report[field] for report in reports)) for field in SUMMED_FIELDS}
    for field in (*PART_FIELDS, *SESSION_FIELDS):
        if values := [report[field] for report in reports if field in report]:
            summary[field] = {"median": statistics.median_high(values), "worst": max(values)}
    print(json.dumps({"label": label, "mode": reports[0].get("mode"), "part_count": len(reports)} | summary))
    for name in dict.fromkeys(results[0]["names"]):
        print(json.dumps(summarize_fault(name, results)))


def parse_hosts(text: str) -> list[str]:
    return re.split(r"[,\s]+", text.strip())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=("start", "load", "run", "stop", "summarize"))
    parser.add_argument("--output-directory", type=Path, required=True, help="for results and the server's log")
    parser.add_argument("--label", default="run", help="names the results of one `run`")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--directory", type=Path, default=Path("data"), help="for the server's data")
    parser.add_argument("--cluster-id", help="for `start`: the output of one `tillerkv create-cluster-id NAME`")
    parser.add_argument("--host", help="this machine, as it is named in --tables or --nodes")
    parser.add_argument("--tables", type=parse_hosts, help="HOST,...")
    parser.add_argument("--nodes", type=parse_hosts, help="HOST,...; each runs a node and its actors")
    for name in ("node", "table", "bench"):
        parser.add_argument(f"--{name}-options", default="", help=f"further options of `tillerkv {name}`")
    parser.add_argument("--start-time", type=float, help="Unix time at which the traffic of `run` starts")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=["none"])
    parser.add_argument("--count", type=int, default=20, help="faults of each kind")
    parser.add_argument("--interval", type=float, default=4.0, help="seconds from one fault to the next")
    options = parser.parse_args()
    if options.step == "summarize":
        return summarize_run(options.output_directory, options.label)
    if options.step == "start" and not options.cluster_id:
        parser.error("`start` requires --cluster-id")
    os.makedirs(options.directory, exist_ok=True)
    machine = Machine(options)
    steps = {"start": machine.start_server, "load": machine.load_data, "run": machine.run_load}
    (steps | {"stop": machine.stop_server})[options.step]()


if __name__ == "__main__":
    main()
