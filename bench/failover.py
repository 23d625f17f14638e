"""Measures failover stall and recovery under `arcade` load on one machine.

Run it as `unshare --map-root-user --net python3 -m bench.failover`: partitions need a private network namespace,
and the packages iproute2 and nftables.
"""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from bench.engines import ENGINE_OPTIONS, Engines, start_engines
from bench.local_cluster import DEFAULT_BINARY, Json, LocalCluster, Server, read_report, start_cluster

FAULT_SECONDS = 1.5
WARM_UP_SECONDS = 4.0
SETTLE_TIMEOUT_SECONDS = 600
BUSY_LOOP = ("sh", "-c", "while :; do :; done")
SUMMARIZED_FIELDS = ("stall_ms", "recovery_ms", "surviving_recovery_ms", "p99_before_ms")
TAKEOVER_FIELDS = ("lease_end_ms", "actor_takeover_ms", "taken_over_actor_count", "taken_over_group_count")


def drop_packets(servers: list[Server], *port_fields: str, handle_start: Callable[[], None] = lambda: None) -> None:
    """For FAULT_SECONDS, drops the packets whose `port_fields` (sport, dport) name a local port of `servers`."""
    sockets = subprocess.check_output(["ss", "-Htanp"], text=True).splitlines()
    sockets = [line for line in sockets if any(f"pid={server.pid}," in line for server in servers)]
    ports = ",".join({line.split()[3].split(":")[-1] for line in sockets})
    rules = "".join(f"tcp {field} {{ {ports} }} drop; " for field in port_fields)
    chains = f"chain input {{ type filter hook input priority 0; {rules}}}; "
    if "sport" in port_fields:
        rule = f"oifname != lo tcp sport {{ {ports} }} drop; "
        chains += f"chain output {{ type filter hook output priority 0; {rule}}}; "
    handle_start()
    subprocess.run(["nft", f"table ip fault {{ {chains}}}"], check=True)
    time.sleep(FAULT_SECONDS)
    subprocess.run(["nft", "delete table ip fault"], check=True)


class FaultInjector:
    """Causes one fault in a healthy cluster. Each method returns after the fault has been removed."""

    def __init__(self, cluster: LocalCluster, times_path: Path, engines: Engines | None = None) -> None:
        self.engines = engines
        self.cluster = cluster
        self.times_path = times_path
        status = cluster.wait_until_healthy(needs_history=False)
        self.leader = cluster.find_nodes(status, "leader")[0]
        self.standbys = [node for address in status["standbys"] for node in cluster.nodes if node.address == address]
        self.table = random.choice(cluster.tables)

    def record_fault(self, *servers: Server) -> None:
        with self.times_path.open("a") as output:
            print(time.time(), *(server.address for server in servers if server.role == "node"), file=output)
        if self.engines:
            self.engines.pause_engines(servers)

    def stop_servers(self, number: signal.Signals, *servers: Server, interval: float = 0) -> None:
        self.record_fault(*servers)
        for server in servers:
            server.send_signal(number)
            time.sleep(interval)
        time.sleep(FAULT_SECONDS)
        for server in servers:
            server.start_if_stopped()

    def pause_server(self, server: Server, pause_seconds: float, run_seconds: float) -> None:
        self.record_fault(server)
        deadline = time.monotonic() + FAULT_SECONDS
        while time.monotonic() < deadline:
            server.send_signal(signal.SIGSTOP)
            time.sleep(pause_seconds)
            server.send_signal(signal.SIGCONT)
            time.sleep(run_seconds)

    def list_zone_servers(self, has_leader: bool) -> list[Server]:
        """Returns the servers of the leader's zone, or those of a random other zone."""
        leader_zone = self.leader.get_option("--zone")
        other_zones = {table.get_option("--zone") for table in self.cluster.tables} - {leader_zone}
        zone = leader_zone if has_leader else random.choice(sorted(other_zones))
        return [server for server in self.cluster.servers if server.get_option("--zone") == zone]

    def pause_zone(self, has_leader: bool) -> None:
        servers = self.list_zone_servers(has_leader)
        self.stop_servers(signal.SIGSTOP, *servers)
        for server in servers:
            server.send_signal(signal.SIGCONT)

    def starve_leader(self) -> None:
        """Confines the leader to one CPU, which it shares with a busy loop."""
        all_cpus = os.sched_getaffinity(0)
        one_cpu = {max(all_cpus)}

        def set_affinity(cpus: set[int]) -> None:
            for thread_id in os.listdir(f"/proc/{self.leader.pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread_id), cpus)

        with subprocess.Popen(["timeout", str(FAULT_SECONDS), "taskset", "-c", str(max(all_cpus)), *BUSY_LOOP]):
            self.record_fault(self.leader)
            set_affinity(one_cpu)
        set_affinity(all_cpus)

    def drop_packets(self, servers: list[Server], *port_fields: str) -> None:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            raise RuntimeError("a partition needs a private network namespace; see --help")
        drop_packets(servers, *port_fields, handle_start=lambda: self.record_fault(*servers))


FAULTS: dict[str, Callable[[FaultInjector], None]] = {
    "leader_sigterm": lambda fault: fault.stop_servers(signal.SIGTERM, fault.leader),
    "leader_sigkill": lambda fault: fault.stop_servers(signal.SIGKILL, fault.leader),
    "leader_paused": lambda fault: fault.pause_server(fault.leader, FAULT_SECONDS, 0),
    "leader_cut_off": lambda fault: fault.drop_packets([fault.leader], "sport", "dport"),
    "leader_one_way": lambda fault: fault.drop_packets([fault.leader], "dport"),
    "leader_slow": lambda fault: fault.starve_leader(),
    "leader_and_standbys_killed": lambda fault: fault.stop_servers(signal.SIGKILL, *fault.standbys, fault.leader),
    "successor_killed": lambda fault: fault.stop_servers(
        signal.SIGKILL, fault.leader, fault.standbys[0], interval=random.uniform(0.002, 0.02)
    ),
    "table_killed": lambda fault: fault.stop_servers(signal.SIGKILL, fault.table),
    "table_paused": lambda fault: fault.pause_server(fault.table, FAULT_SECONDS, 0),
    "table_slow": lambda fault: fault.pause_server(fault.table, 0.045, 0.005),
}
ZONE_FAULTS: dict[str, Callable[[FaultInjector], None]] = {
    "leader_zone_killed": lambda fault: fault.stop_servers(signal.SIGKILL, *fault.list_zone_servers(has_leader=True)),
    "leader_zone_paused": lambda fault: fault.pause_zone(has_leader=True),
    "leader_zone_cut_off": lambda fault: fault.drop_packets(fault.list_zone_servers(has_leader=True), "sport", "dport"),
    "other_zone_paused": lambda fault: fault.pause_zone(has_leader=False),
    "other_zone_cut_off": lambda fault: fault.drop_packets(fault.list_zone_servers(has_leader=False), "sport", "dport"),
}


def summarize_values(values: list[float | None]) -> Json:
    """A value of None is a recovery that did not finish before the next fault."""
    ordered = sorted(float("inf") if value is None else round(value, 1) for value in values)
    return {"median": statistics.median_high(ordered), "worst": ordered[-1], "all": ordered}


def measure_fault(cluster: LocalCluster, name: str, options: argparse.Namespace, bench_arguments: list[str]) -> Json:
    times_path = cluster.directory / f"{name}.times"
    times_path.touch()
    duration = WARM_UP_SECONDS + options.count * options.interval
    arguments = ["--duration", duration, "--fault-times", times_path, "--skip-verification", *bench_arguments]
    arguments += ["--actors", options.actors, "--rate", options.rate]
    # Shards still move after the load, and a fault waits until they have arrived.
    cluster.wait_until_healthy(needs_history=False, timeout=SETTLE_TIMEOUT_SECONDS)
    with contextlib.ExitStack() as cleanup:
        engines = None
        if ENGINE_OPTIONS & set(bench_arguments):
            delay = 5 + (0 if "--actor-hosts" in bench_arguments else options.actors / 1e5)
            engines, start_time = cleanup.enter_context(start_engines(cluster, delay, *arguments))
        else:
            bench, start_time = cleanup.enter_context(cluster.start_traffic(*arguments))
        for index in range(options.count):
            fault_time = start_time + WARM_UP_SECONDS + index * options.interval
            time.sleep(max(0, fault_time - 0.5 - time.time()))
            injector = FaultInjector(cluster, times_path, engines)
            time.sleep(max(0.2, fault_time - time.time()) + random.uniform(0, 0.1))
            if time.time() + FAULT_SECONDS < start_time + duration:
                (FAULTS | ZONE_FAULTS)[name](injector)
            if engines:
                engines.resume_engines()
        report = engines.read_report() if engines else read_report(bench)
    faults = report["faults"]
    if not faults:
        raise RuntimeError(
            f"no fault {name} was injected: the cluster was not healthy within the {duration} s of traffic"
        )
    summary = {"fault": name, "count": len(faults), "skipped_count": options.count - len(faults)}
    for field in faults[0]:
        if field in SUMMARIZED_FIELDS + TAKEOVER_FIELDS or "snapshot" in field or "player" in field:
            summary[field] = summarize_values([fault[field] for fault in faults])
    return summary | {
        field: value
        for field, value in report.items()
        if re.search("error|session|mode|abort|lease|host|group|cache|not_owner", field)
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `tillerkv bench`.")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--faults", nargs="+", choices=FAULTS | ZONE_FAULTS)
    parser.add_argument("--zones", type=int, default=0, help="zone count; makes the zone faults the default")
    parser.add_argument("--tables", type=int, default=3)
    parser.add_argument("--count", type=int, default=20, help="faults of each kind")
    parser.add_argument("--interval", type=float, default=4.0, help="seconds from one fault to the next")
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument("--actors", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--base-port", type=int, default=7100)
    options, bench_arguments = parser.parse_known_args()
    fault_names = options.faults or list(ZONE_FAULTS if options.zones else FAULTS)
    if options.zones < 3 and ZONE_FAULTS.keys() & fault_names:
        parser.error("a zone fault needs --zones 3 or more")
    if [name for _, name in socket.if_nameindex()] == ["lo"]:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster_arguments = ["--nodes", options.nodes, "--base-port", options.base_port]
    cluster_arguments += ["--tables", options.tables, *(["--zones", options.zones] if options.zones else [])]
    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(options.binary, Path(directory), cluster_arguments) as cluster:
            cluster.run_bench("--actors", options.actors, "--load-only")
            for name in fault_names:
                print(json.dumps(measure_fault(cluster, name, options, bench_arguments)), flush=True)
            print(json.dumps({"verified": cluster.run_bench("--actors", options.actors, "--verify-only")["verified"]}))


if __name__ == "__main__":
    main()
