"""Measures a continuous archive under the arcade workload: its cost, its lag, its index and its replay.

Each round runs the same traffic on a new cluster, first alone, and then with the archive and whole-range feeds.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from local_cluster import DEFAULT_BINARY, Json, LocalCluster, read_report, start_cluster

METRICS_PORT_OFFSET = 19
PLAYER_COUNT = 100


@contextlib.contextmanager
def start_process(command: list[str], stdout: int) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=stdout, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def get_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def get_lag_seconds(port: int) -> float:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
        return float(re.findall(r"\ntillerkv_archive_lag_seconds (.*)", response.read().decode())[0])


def run_traffic(cluster: LocalCluster, arguments: argparse.Namespace, target: Path | None) -> Json:
    cluster.run_bench("--actors", arguments.actors, "--load-only")
    traffic = ("--actors", arguments.actors, "--rate", arguments.rate, "--duration", arguments.duration)
    result: Json = {}
    with contextlib.ExitStack() as stack:
        port = arguments.base_port + METRICS_PORT_OFFSET
        if target:
            command = cluster.build_command("backup", target, "--continuous", "--metrics-listen", port)
            writer = stack.enter_context(start_process(command, subprocess.PIPE))
            assert writer.stdout and b"ready" in writer.stdout.readline()
            for _ in range(arguments.feeds):
                stack.enter_context(start_process(cluster.build_command("changes"), subprocess.DEVNULL))
        bench = stack.enter_context(cluster.start_bench(*traffic, stderr=subprocess.DEVNULL))
        if target:
            cpu_seconds, lags = get_cpu_seconds(writer.pid), []
            while bench.poll() is None:
                lags.append(get_lag_seconds(port))
                time.sleep(0.02)
            cores = (get_cpu_seconds(writer.pid) - cpu_seconds) / arguments.duration
            result = {"max_lag_seconds": max(lags), "writer_cores": round(cores, 2)}
        report = read_report(bench)
    return {name: report[name] for name in ("commits_per_second", "p50_ms", "p99_ms")} | result


def measure_history(binary: Path, target: Path) -> Json:
    percentages = []
    for player in range(PLAYER_COUNT):
        command = [str(binary), "history", str(target), "--prefix", f"actor/{player:08x}/"]
        errors = subprocess.run(command, capture_output=True, text=True, check=True).stderr
        read_bytes, stored_bytes = map(int, re.findall(r"read (\d+) of the archive's (\d+)", errors)[0])
        percentages.append(round(100 * read_bytes / stored_bytes, 3))
    return {"archive_bytes": stored_bytes, "max_history_percent": max(percentages)}


def run_round(arguments: argparse.Namespace, directory: Path, has_archive: bool) -> Json:
    options = ("--base-port", arguments.base_port)
    target = directory / "archive"
    with start_cluster(arguments.binary, directory / "source", options) as cluster:
        result = run_traffic(cluster, arguments, target if has_archive else None)
    if not has_archive:
        return result
    shutil.rmtree(directory / "source")
    with start_cluster(arguments.binary, directory / "restored", options) as cluster:
        restore = json.loads(
            subprocess.check_output(cluster.build_command("restore", target), stderr=subprocess.DEVNULL)
        )
        verification = cluster.run_bench("--actors", arguments.actors, "--verify-only")
    result |= {"restore_seconds": round(restore["seconds"], 2), "verified": verification["verified"]}
    return result | measure_history(arguments.binary, target)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--directory", type=Path, help="for temporary files")
    defaults = {"base-port": 7100, "actors": 200_000, "rate": 60_000, "duration": 20, "feeds": 2, "rounds": 3}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    for has_archive in (False, True) * arguments.rounds:
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            print(json.dumps(run_round(arguments, Path(directory), has_archive)), flush=True)


if __name__ == "__main__":
    main()
