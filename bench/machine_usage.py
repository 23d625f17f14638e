"""Measures what one machine and its server use during a step of a benchmark."""

import collections
import contextlib
import os
import re
import time
from pathlib import Path

from bench.local_cluster import Json, Server
from bench.scenarios import read_metrics

INTERFACE_COUNTERS = {
    "sent_mb_per_second": ("tx_bytes", 1e6),
    "received_mb_per_second": ("rx_bytes", 1e6),
    "sent_packets_per_second": ("tx_packets", 1),
    "received_packets_per_second": ("rx_packets", 1),
}


def read_counters(server: Server) -> dict[str, float]:
    """Returns totals whose rates have the unit in their name. `thread:NAME` is the CPU time of such threads."""
    user, nice, system, _, _, irq, soft_irq = map(int, Path("/proc/stat").read_text().split()[1:8])
    counters: dict[str, float] = collections.defaultdict(float)
    counters["busy_cores"] = (user + nice + system + irq + soft_irq) / os.sysconf("SC_CLK_TCK")
    interfaces = [path for path in Path("/sys/class/net").glob("*/statistics") if path.parent.name != "lo"]
    for name, (file_name, unit) in INTERFACE_COUNTERS.items():
        # A sum would count a tunnel's bytes twice.
        counters[name] = max((int((path / file_name).read_text()) / unit for path in interfaces), default=0)
    for task in Path(f"/proc/{server.pid}/task").glob("*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())
            counters[f"thread:{name}"] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return counters


def read_latency_totals(server: Server) -> dict[str, tuple[float, float]]:
    """Returns a node's seconds and sample count for each stage of a request."""
    with contextlib.suppress(OSError):
        metrics = read_metrics(server)
        return {
            name.split('"')[1]: (seconds, metrics[name.replace("_sum", "_count")])
            for name, seconds in metrics.items()
            if name.startswith("latency_seconds_sum{")
        }
    return {}


class UsageMeter:
    def __init__(self, server: Server) -> None:
        self.server = server
        self.start_time = time.monotonic()
        self.start_counters = read_counters(server)
        self.start_latencies = read_latency_totals(server)

    def read_usage(self) -> Json:
        """Returns the averages since the construction. Threads of a server that has restarted are understated."""
        seconds = time.monotonic() - self.start_time
        rates = {
            name: (value - self.start_counters[name]) / seconds for name, value in read_counters(self.server).items()
        }
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            page_count = int(Path(f"/proc/{self.server.pid}/statm").read_text().split()[1])
            rates["server_memory_mb"] = page_count * os.sysconf("SC_PAGESIZE") / 1e6
        for stage, (total, count) in read_latency_totals(self.server).items():
            start_total, start_count = self.start_latencies.get(stage, (0, 0))
            if count > start_count:
                rates[f"mean_ms:{stage}"] = 1000 * (total - start_total) / (count - start_count)
        return {name: round(rate, 2) for name, rate in rates.items() if rate >= 0.02}
