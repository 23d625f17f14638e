"""Measures `arcade` throughput, latency and CPU time per commit on one machine, with a new cluster."""

import argparse
import collections
import contextlib
import json
import os
import re
import shlex
import tempfile
import time
from pathlib import Path

from bench.floor import measure_floor
from bench.local_cluster import DEFAULT_BINARY, Json, LocalCluster, read_report, start_cluster

REPORTED_FIELDS = ("commits_per_second", "p50_ms", "p99_ms", "p999_ms", "max_stall_ms", "abort_ratio", "verified")
SESSION_FIELDS = ("mode", "session_open_ms", "client_bytes_per_actor_at_end", "client_cpu_us_per_actor_second")
HOST_FIELDS = ("first_minute_cache_miss_ratio", "warm_cache_miss_ratio", "active_actor_count", "deactivation_count")


def read_thread_seconds(cluster: LocalCluster, leader_address: str) -> collections.Counter[str]:
    """Returns the CPU time of the servers by thread name, with the leader and the exited threads apart."""
    seconds: dict[str, float] = collections.defaultdict(float)
    process_ticks = 0
    for server in cluster.servers:
        process_ticks += sum(map(int, Path(f"/proc/{server.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
        for task in Path(f"/proc/{server.pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())
                seconds["leader" if (server.address, name) == (leader_address, "lease") else name] += (
                    int((task / "schedstat").read_text().split()[0]) / 1e9
                )
    seconds["exited"] = process_ticks / os.sysconf("SC_CLK_TCK") - sum(seconds.values())
    return collections.Counter(seconds)


def run_step(cluster: LocalCluster, step: str, bench_arguments: list[str]) -> Json:
    if step == "floor":
        return measure_floor(cluster.directory)
    kind, level, duration = step.split(":")
    step_arguments = ["--single-actor", "--cached-sessions", "--pipeline-depth"] if kind == "depth" else [f"--{kind}"]
    leader = cluster.wait_until_healthy()["leader"]
    with cluster.start_traffic(*step_arguments, level, "--duration", duration, *bench_arguments) as (bench, start_time):
        before = read_thread_seconds(cluster, leader["address"])
        time.sleep(max(0, start_time + float(duration) - time.time()))
        seconds = read_thread_seconds(cluster, leader["address"]) - before
        report = read_report(bench)
    scale = 1e6 / report["commit_count"]
    return {
        "step": step,
        **{field: report[field] for field in REPORTED_FIELDS},
        **{field: report[field] for field in SESSION_FIELDS + HOST_FIELDS if field in report},
        "elections": cluster.wait_until_healthy()["leader"]["epoch"] - leader["epoch"],
        "cpu_us": round(seconds.total() * scale, 1),
        "client_cpu_us": report["client_cpu_us_per_commit"],
        "thread_cpu_us": {name: round(value * scale, 1) for name, value in seconds.most_common(8)},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `tillerkv bench`.")
    steps_help = "rate:N:SECONDS, concurrency:N:SECONDS, depth:N:SECONDS (one actor's cached session) or floor"
    parser.add_argument("--steps", nargs="+", required=True, help=steps_help)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--cluster", default="--nodes 40", help="options of `tillerkv cluster`")
    parser.add_argument("--actors", default="2000000")
    options, bench_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(options.binary, Path(directory), shlex.split(options.cluster)) as cluster:
            cluster.run_bench("--actors", options.actors, "--load-only")
            for step in options.steps:
                result = run_step(cluster, step, ["--actors", options.actors, *bench_arguments])
                print(json.dumps(result, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
