#!/usr/bin/python3
"""Measures a standby cluster's lag, replay rate and promotion, and the log replay of a full restore."""

import argparse
import contextlib
import itertools
import json
import resource
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from local_cluster import DEFAULT_BINARY, Json, LocalCluster, read_report, start_cluster, wait_until

ClusterFactory = Callable[[], contextlib.AbstractContextManager[LocalCluster]]


def run_command(cluster: LocalCluster, subcommand: str, *arguments: object) -> Json:
    """Adds the command's wall time and CPU time to its result."""

    def get_cpu_seconds() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds()
    result: Json = json.loads(subprocess.check_output(cluster.build_command(subcommand, *arguments)))
    return result | {"seconds": time.monotonic() - start_time, "cpu_seconds": get_cpu_seconds() - start_cpu_seconds}


@contextlib.contextmanager
def start_command(cluster: LocalCluster, subcommand: str, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    """Yields the process once it has printed a line, and kills it afterwards."""
    with subprocess.Popen(cluster.build_command(subcommand, *arguments), stdout=subprocess.PIPE) as process:
        try:
            if not (process.stdout and process.stdout.readline()):
                raise RuntimeError(f"{subcommand} exited without output")
            yield process
        finally:
            process.kill()


def get_lag_seconds(standby: LocalCluster) -> float:
    return float(wait_until(lambda: standby.get_status().get("standby_lag_seconds"), "a report of the lag"))


def measure_standby(create_cluster: ClusterFactory, archive: Path, options: argparse.Namespace) -> Json:
    traffic = ("--actors", options.actors, "--rate", options.rate, "--duration", options.duration)
    with create_cluster() as source, create_cluster() as standby:
        source.run_bench("--actors", options.actors, "--load-only")
        with (
            start_command(source, "backup", archive, "--continuous"),
            start_command(standby, "restore", archive, "--follow") as follower,
        ):
            lags = []
            with source.start_traffic(*traffic, "--skip-verification") as (bench, _):
                while bench.poll() is None:
                    lags.append(get_lag_seconds(standby))
                    time.sleep(0.2)
                commit_rate = read_report(bench)["commits_per_second"]

            follower.send_signal(signal.SIGSTOP)
            paused_version = source.get_status()["committed_version"]
            source.run_bench(*traffic, "--skip-verification")
            backlog = source.get_status()["committed_version"] - paused_version
            end_time = time.monotonic()
            time.sleep(2)
            follower.send_signal(signal.SIGCONT)
            resume_time = time.monotonic()
            wait_until(lambda: get_lag_seconds(standby) < time.monotonic() - end_time, "the catch-up", timeout=600)
            catch_up_seconds = time.monotonic() - resume_time
        player = ("--prefix", f"actor/{options.actors // 2:08x}/", "--version", paused_version, "--yes", "--force")
        rollback = run_command(source, "restore", archive, *player)
        promotion_seconds = run_command(standby, "promote")["seconds"] + run_command(standby, "set", "k", "")["seconds"]
        standby.run_bench("--actors", options.actors, "--verify-only")
    return {
        "commits_per_second": commit_rate,
        "median_lag_seconds": statistics.median(lags),
        "max_lag_seconds": max(lags),
        "catch_up_versions_per_second": backlog / catch_up_seconds,
        "promotion_to_commit_seconds": promotion_seconds,
        "rollback_seconds": rollback["seconds"],
        "rollback_rows": rollback["rows"],
        "rollback_fetched_share": rollback["fetched_bytes"] / rollback["stored_bytes"],
    }


def measure_restore(create_cluster: ClusterFactory, archive: Path, options: argparse.Namespace) -> Json:
    with create_cluster() as cluster:
        summary = run_command(cluster, "restore", archive, "--verify-only")
        oldest = run_command(cluster, "restore", archive, "--version", summary["min_version"])
    with create_cluster() as cluster:
        newest = run_command(cluster, "restore", archive)
        cluster.run_bench("--actors", options.actors, "--verify-only")
    return {
        "replayed_versions": summary["max_version"] - summary["min_version"],
        "restore_seconds_without_log": oldest["seconds"],
        "restore_seconds": newest["seconds"],
        "replay_cpu_seconds": newest["cpu_seconds"] - oldest["cpu_seconds"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--actors", type=int, default=100_000)
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--duration", type=int, default=15, help="seconds of each of the two runs of traffic")
    parser.add_argument("--base-port", type=int, default=7100)
    options = parser.parse_args()
    indexes = itertools.count()

    @contextlib.contextmanager
    def create_cluster() -> Iterator[LocalCluster]:
        arguments = ("--base-port", options.base_port + 20 * next(indexes))
        with tempfile.TemporaryDirectory() as path, start_cluster(DEFAULT_BINARY, Path(path), arguments) as cluster:
            yield cluster

    with tempfile.TemporaryDirectory() as archive:
        print(json.dumps(measure_standby(create_cluster, Path(archive), options)), flush=True)
        print(json.dumps(measure_restore(create_cluster, Path(archive), options)))


if __name__ == "__main__":
    main()
