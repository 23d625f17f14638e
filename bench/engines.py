"""The engines of `tillerkv bench --actor-hosts` or `--owner-leases`: one process for each node of a local cluster."""

import collections
import contextlib
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator

from bench.local_cluster import Json, LocalCluster, Server, read_report

ENGINE_OPTIONS = {"--actor-hosts", "--owner-leases"}


def merge_reports(reports: list[Json]) -> Json:
    """Sums the counts, and takes the maximum of other numbers. None stands for a recovery that did not finish."""
    merged = dict(reports[0])
    for field, first_value in reports[0].items():
        values = [report[field] for report in reports if field in report]
        if None in values:
            merged[field] = None
        elif isinstance(first_value, int | float):
            merged[field] = sum(values) if field.endswith(("_count", "_per_second")) else max(values)
    return merged


class Engines:
    def __init__(self, processes: dict[str, subprocess.Popen[str]]) -> None:
        self.processes = processes  # By the address of their node.
        self.failed_addresses: list[set[str]] = []  # For each fault.

    def pause_engines(self, servers: Iterable[Server]) -> None:
        """Stops the engines of `servers`. Unlike a killed one, each later reports its acknowledged commits."""
        self.failed_addresses.append({server.address for server in servers} & self.processes.keys())
        for address in self.failed_addresses[-1]:
            self.processes[address].send_signal(signal.SIGSTOP)

    def resume_engines(self) -> None:
        for process in self.processes.values():
            process.send_signal(signal.SIGCONT)

    def read_report(self) -> Json:
        """Waits for the engines. The figures of a fault are those of the worst engine that it did not stop."""
        reports = {address: read_report(process) for address, process in self.processes.items()}
        merged = merge_reports(list(reports.values()))
        merged["faults"] = []
        for index, failed in enumerate(self.failed_addresses):
            faults = [report["faults"][index] for address, report in reports.items() if address not in failed]
            takeovers = [fault for fault in faults if fault["actor_takeover_ms"] is not None] or faults
            # An engine that has lost its actors in an earlier fault has long intervals between its commits.
            # An actor host joins again.
            first_index = index if merged["mode"] == "actor-hosts" else 0
            earlier_failed = set().union(*self.failed_addresses[first_index : index + 1])
            stalls = [report["faults"][index] for address, report in reports.items() if address not in earlier_failed]
            merged["faults"].append(
                merge_reports(takeovers)
                | {
                    field: value
                    for field, value in merge_reports(stalls or faults).items()
                    if "stall" in field or "player" in field
                }
            )
        fault_counts = collections.Counter(address for failed in self.failed_addresses for address in failed)
        merged["lost_healthy_lease_count"] = sum(
            max(0, report["lost_lease_count"] - fault_counts[address]) for address, report in reports.items()
        )
        return merged


@contextlib.contextmanager
def start_engines(cluster: LocalCluster, delay: float, *arguments: object) -> Iterator[tuple[Engines, float]]:
    """Also yields the Unix time at which the traffic starts. The sessions must open within `delay` seconds."""
    start_time = round(time.time() + delay, 3)
    with contextlib.ExitStack() as cleanup:
        processes = {
            node.address: cleanup.enter_context(
                cluster.start_bench(
                    *arguments,
                    "--part",
                    f"{index}/{len(cluster.nodes)}",
                    "--start-time",
                    start_time,
                    stderr=subprocess.PIPE,
                )
            )
            for index, node in enumerate(cluster.nodes)
        }
        yield Engines(processes), start_time
