"""Measures overload scenarios under `arcade` load on one machine. Prints one line of JSON for each scenario."""

import argparse
import contextlib
import csv
import dataclasses
import datetime
import http.client
import json
import re
import signal
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from bench.local_cluster import DEFAULT_BINARY, Json, LocalCluster, Server, start_cluster

REPORTED_FIELDS = {"p50_ms", "p99_ms", "abort_ratio", "verified"}
NONZERO_FIELDS = {"error_count", "abandoned_count", "long_transaction_count", "long_transaction_commit_count"}
TIMELINE_STEP_SECONDS = 0.01
OUTAGE_START_SECONDS = 3
OUTAGE_SECONDS = 10


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def read_metrics(server: Server) -> dict[str, float]:
    with contextlib.closing(http.client.HTTPConnection(str(server.metrics_address), timeout=30)) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    return {name: float(value) for name, value in re.findall(r"^tillerkv_node_(\S+) (\S+)$", text, re.MULTILINE)}


def compute_p99_ms(before: dict[str, float], after: dict[str, float], stage: str) -> float | None:
    """Interpolates within a bucket of the latency histogram, for the samples between two scrapes."""
    prefix = f'latency_seconds_bucket{{stage="{stage}",le="'
    counts = {float(name[len(prefix) : -2]): after[name] - before.get(name, 0) for name in after if prefix in name}
    rank = 0.99 * max(counts.values(), default=0)
    lower_limit = lower_count = 0.0
    for limit, count in sorted(counts.items()):
        if count > rank:
            return round(1000 * (lower_limit + (limit - lower_limit) * (rank - lower_count) / (count - lower_count)), 2)
        lower_limit, lower_count = limit, count
    return None


def read_peak_memory_mib(server: Server) -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{server.pid}/status").read_text())[0]) // 1024


def find_leader(cluster: LocalCluster) -> Server:
    return cluster.find_nodes(cluster.wait_until_healthy(needs_history=False), "leader")[0]


def find_lease_time(cluster: LocalCluster, earliest_time: float) -> float:
    """Returns the Unix time of the first lease after `earliest_time`, from the servers' logs."""
    lines = [line for path in cluster.directory.rglob("*.log") if path.is_file() for line in read_lease_lines(path)]
    times = [datetime.datetime.fromisoformat(line.split()[0]).timestamp() for line in lines]
    return min(value for value in times if value > earliest_time)


def read_lease_lines(path: Path) -> list[str]:
    return re.findall(r"^.*acquired the lease.*$", path.read_text(), re.MULTILINE)


@dataclasses.dataclass
class Run:
    """One `tillerkv bench`. `report` and `timeline` are set once it has exited."""

    start_time: float
    report: Json = dataclasses.field(default_factory=dict)
    timeline: list[dict[str, float]] = dataclasses.field(default_factory=list)

    def select_steps(self, begin_seconds: float, end_seconds: float) -> list[dict[str, float]]:
        return self.timeline[round(begin_seconds / TIMELINE_STEP_SECONDS) : round(end_seconds / TIMELINE_STEP_SECONDS)]

    def count_commits(self, begin_seconds: float, end_seconds: float) -> int:
        return round(sum(step["commits"] for step in self.select_steps(begin_seconds, end_seconds)))

    def compute_rate(self, begin_seconds: float, end_seconds: float) -> int:
        return round(self.count_commits(begin_seconds, end_seconds) / (end_seconds - begin_seconds))

    def compute_curve(self, begin_seconds: float, interval_seconds: int, count: int) -> list[int]:
        """Returns thousands of commits per second for `count` consecutive intervals."""
        begins = [begin_seconds + index * interval_seconds for index in range(count)]
        return [round(self.compute_rate(begin, begin + interval_seconds) / 1000) for begin in begins]

    def summarize_report(self) -> Json:
        fields = self.report.items()
        return {name: value for name, value in fields if name in REPORTED_FIELDS or (name in NONZERO_FIELDS and value)}


class Scenarios:
    def __init__(self, cluster: LocalCluster, options: argparse.Namespace, bench_arguments: list[str]) -> None:
        self.cluster = cluster
        self.options = options
        self.bench_arguments = ["--actors", options.actors, *bench_arguments]
        self.peak_rate = 0

    @contextlib.contextmanager
    def start_run(self, duration: float, *arguments: object) -> Iterator[Run]:
        """Accepts abandoned actions, which overload causes by design, but no failed verification."""
        run = Run(time.time() + 2)
        path = self.cluster.directory / "timeline.csv"
        arguments += ("--start-time", run.start_time, "--duration", duration, "--timeline", path)
        with self.cluster.start_bench(*self.bench_arguments, *arguments) as bench:
            yield run
            output = bench.communicate()[0]
        run.report = json.loads(output.splitlines()[-1]) if output else {}
        if "commit_count" not in run.report or run.report["verified"] is False:
            raise RuntimeError(f"bench exited with status {bench.returncode}: {output}")
        with path.open() as timeline:
            run.timeline = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(timeline)]

    def complete_run(self, duration: float, *arguments: object) -> Run:
        with self.start_run(duration, *arguments) as run:
            return run

    def measure_steady_load(self, duration: int) -> Json:
        run = self.complete_run(duration, "--rate", self.options.rate, "--drain-timeout", 2)
        return {"rate": run.compute_rate(0, duration)} | run.summarize_report()

    def measure_peak(self, duration: int) -> Json:
        run = self.complete_run(duration, "--concurrency", self.options.concurrency)
        self.peak_rate = run.compute_rate(1, duration)
        return {"rate": self.peak_rate} | run.summarize_report()

    def measure_overload(self, duration: int) -> Json:
        if not self.peak_rate:
            raise ValueError("the scenario `overload` needs an earlier scenario `peak`")
        run = self.complete_run(duration, "--rate", 2 * self.peak_rate, "--drain-timeout", 1)
        return {
            "goodput": run.compute_rate(0, duration),
            "curve": run.compute_curve(0, 5, duration // 5),
            "max_node_mib": max(map(read_peak_memory_mib, self.cluster.nodes)),
        } | run.summarize_report()

    def measure_storm(self, duration: int) -> Json:
        """Kills the leader while a majority of the log replicas is paused. The remaining table server serves reads."""
        old_leader = find_leader(self.cluster)
        survivors = [node for node in self.cluster.nodes if node is not old_leader]
        paused_tables = self.cluster.tables[1:]
        arguments = ["--rate", self.options.rate, "--max-in-flight", self.options.actors, "--drain-timeout", 5]
        with self.start_run(OUTAGE_START_SECONDS + OUTAGE_SECONDS + duration, *arguments) as run:
            sleep_until(run.start_time + OUTAGE_START_SECONDS)
            try:
                for table in paused_tables:
                    table.send_signal(signal.SIGSTOP)
                old_leader.stop_process()
                sleep_until(run.start_time + OUTAGE_START_SECONDS + OUTAGE_SECONDS - 0.5)
                outage_metrics = [read_metrics(node) for node in survivors]
                sleep_until(run.start_time + OUTAGE_START_SECONDS + OUTAGE_SECONDS)
            finally:
                resume_time = time.time()
                for table in paused_tables:
                    table.send_signal(signal.SIGCONT)
        metrics = [read_metrics(node) for node in survivors]
        memory_mib = sorted(map(read_peak_memory_mib, survivors))
        old_leader.start_if_stopped()
        lease_seconds = find_lease_time(self.cluster, resume_time) - run.start_time
        steps = run.select_steps(resume_time - run.start_time, len(run.timeline))
        first_commit_ms = next((step["time_ms"] for step in steps if step["commits"]), float("inf"))
        commit_count = run.count_commits(resume_time - run.start_time, len(run.timeline))
        abort_count = run.report["commit_count"] * run.report["abort_ratio"] / (1 - run.report["abort_ratio"])
        held_counts = sorted(values["held_commits"] for values in outage_metrics)
        # The nodes count, because a leader's counters end with its lease.
        request_count = sum(values["commit_sends_total"] for values in metrics)
        request_count -= sum(values["commit_sends_total"] for values in outage_metrics)
        # The last tenth of the backlog is excluded: it belongs to busy actors, whose actions are serial.
        backlog = drain_seconds = 0.0
        for step in run.timeline:
            backlog += step["arrivals"] - step["commits"]
            if backlog > 0.1 * OUTAGE_SECONDS * self.options.rate:
                drain_seconds = min(duration, step["time_ms"] / 1000 - lease_seconds)
        return {
            "median_held": held_counts[len(held_counts) // 2],
            "resume_to_lease_ms": round(1000 * (run.start_time + lease_seconds - resume_time)),
            # An upper bound: the end of the timeline step.
            "lease_to_commit_ms": round(first_commit_ms + 1000 * (TIMELINE_STEP_SECONDS - lease_seconds), 0),
            "drain_s": round(drain_seconds, 1),
            "drain_rate": run.compute_rate(lease_seconds, lease_seconds + drain_seconds),
            "copies_per_attempt": round(request_count / max(1, commit_count + abort_count), 3),
            "elections": sum(values["elections_won_total"] for values in metrics),
            "node_mib": [memory_mib[len(memory_mib) // 2], memory_mib[-1]],
            "curve": run.compute_curve(lease_seconds, 1, duration),
        } | run.summarize_report()

    def measure_long_transactions(self, duration: int, count: int) -> Json:
        """The histograms cover the time after the first 10 s, in which the long transactions commit."""
        leader = find_leader(self.cluster)
        arguments = ["--rate", self.options.rate, "--long-transactions", count, "--drain-timeout", 2]
        with self.start_run(duration, *arguments) as run:
            sleep_until(run.start_time + 10)
            before = read_metrics(leader)
            sleep_until(run.start_time + duration)
            after = read_metrics(leader)
        stages = ("leader_queue", "log_replication", "commit")
        return {"stage_p99_ms": [compute_p99_ms(before, after, stage) for stage in stages]} | run.summarize_report()

    def measure_long_failover(self, duration: int) -> Json:
        """Kills the leader when all long transactions are open."""
        leader = find_leader(self.cluster)
        arguments = ["--rate", self.options.rate, "--long-transactions", 100, "--drain-timeout", 2]
        with self.start_run(duration, *arguments) as run:
            sleep_until(run.start_time + 9.95)
            leader.stop_process()
        leader.start_if_stopped()
        return run.summarize_report()


SCENARIOS: dict[str, Callable[[Scenarios, int], Json]] = {
    "steady": Scenarios.measure_steady_load,
    "peak": Scenarios.measure_peak,
    "overload": Scenarios.measure_overload,
    "storm": Scenarios.measure_storm,
    "long_baseline": lambda scenarios, duration: scenarios.measure_long_transactions(duration, 0),
    "long": lambda scenarios, duration: scenarios.measure_long_transactions(duration, 100),
    "long_failover": Scenarios.measure_long_failover,
}


def parse_step(text: str) -> tuple[str, int]:
    name, _, seconds = text.partition(":")
    if name not in SCENARIOS or not seconds.isdigit() or int(seconds) < 2:
        raise argparse.ArgumentTypeError(f"{text!r} is not SCENARIO:SECONDS with at least 2 seconds")
    return name, int(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `tillerkv bench`.")
    parser.add_argument(
        "--steps", nargs="+", required=True, type=parse_step, help=f"SCENARIO:SECONDS; one of {', '.join(SCENARIOS)}"
    )
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument("--actors", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--concurrency", type=int, default=8192, help="of the scenario `peak`")
    parser.add_argument("--base-port", type=int, default=7100)
    options, bench_arguments = parser.parse_known_args()
    cluster_arguments = ["--nodes", options.nodes, "--base-port", options.base_port, "--metrics"]
    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(options.binary, Path(directory), cluster_arguments) as cluster:
            cluster.run_bench("--actors", options.actors, "--load-only")
            scenarios = Scenarios(cluster, options, bench_arguments)
            for name, duration in options.steps:
                print(json.dumps({name: SCENARIOS[name](scenarios, duration)}, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
