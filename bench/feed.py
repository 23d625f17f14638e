"""Measures the delay of change feeds, and what they and the archive cost commits, on a new local cluster."""

import argparse
import concurrent.futures
import contextlib
import json
import multiprocessing
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import tillerkv
from local_cluster import DEFAULT_BINARY, Json, LocalCluster, read_report, start_cluster

PROBE_INTERVAL = 0.003
PROBE_ANNOTATION = b"probe"
FINAL_ANNOTATION = b"final probe"
PROBE_RANGE = (b"probe", b"probe\0")
ALL_KEYS = (b"", b"\xff")
# Seconds for the consumers to start, and for the archive to copy the rows.
START_DELAY = 4


def follow_range(addresses: str, key_range: tuple[bytes, bytes], after_version: int) -> dict[int, float]:
    """Returns the arrival time of each probe, by version."""
    arrival_times = {}
    with tillerkv.connect(addresses) as db:
        for change in db.read_changes(*key_range, after_version, timeout=60):
            if change.annotation == PROBE_ANNOTATION:
                arrival_times[change.version] = time.monotonic()
            elif change.annotation == FINAL_ANNOTATION:
                break
    return arrival_times


def commit_probe(db: tillerkv.Database, annotation: bytes) -> int:
    tx = db.begin()
    tx.set_annotation(annotation)
    tx.add(PROBE_RANGE[0], 1)
    return tx.commit()


@contextlib.contextmanager
def run_archive(cluster: LocalCluster) -> Iterator[None]:
    with tempfile.TemporaryDirectory(dir=cluster.directory) as target:
        command = cluster.build_command("backup", target, "--continuous")
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as writer:
            try:
                yield
                if writer.poll() is not None:
                    raise RuntimeError(f"backup exited with status {writer.returncode}")
            finally:
                writer.terminate()


def measure_run(cluster: LocalCluster, arguments: argparse.Namespace, feed_count: int) -> Json:
    with contextlib.ExitStack() as stack:
        db = stack.enter_context(tillerkv.connect(cluster.addresses))
        if arguments.archive and feed_count:
            stack.enter_context(run_archive(cluster))
        pool = concurrent.futures.ProcessPoolExecutor(max(feed_count, 1), multiprocessing.get_context("spawn"))
        stack.enter_context(pool)
        feed_arguments = cluster.addresses, PROBE_RANGE if arguments.narrow else ALL_KEYS, db.snapshot().version
        consumers = [pool.submit(follow_range, *feed_arguments) for _ in range(feed_count)]
        time.sleep(START_DELAY)
        traffic = ["--actors", arguments.actors, "--rate", arguments.rate, "--duration", arguments.duration]
        bench, start_time = stack.enter_context(cluster.start_traffic(*traffic, "--skip-verification"))
        acknowledgement_times = {}
        while time.time() < start_time + arguments.duration:
            version = commit_probe(db, PROBE_ANNOTATION)
            acknowledgement_times[version] = time.monotonic()
            time.sleep(PROBE_INTERVAL)
        commit_probe(db, FINAL_ANNOTATION)
        report = read_report(bench)
        result = {"feeds": feed_count} | {name: report[name] for name in ("commits_per_second", "p50_ms", "p99_ms")}
        delays = [
            1000 * (consumer.result()[version] - acknowledgement_time)
            for consumer in consumers
            for version, acknowledgement_time in acknowledgement_times.items()
        ]
    if delays:
        percentiles = statistics.quantiles(delays, n=100)
        result |= {"feed_p50_ms": round(percentiles[49], 2), "feed_p99_ms": round(percentiles[98], 2)}
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--base-port", type=int, default=7100)
    parser.add_argument("--actors", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--duration", type=float, default=10)
    parser.add_argument("--repeats", type=int, default=3, help="pairs of runs, without and with the consumers")
    parser.add_argument("--feeds", type=int, default=2, help="Python processes that each follow all keys")
    parser.add_argument("--narrow", action="store_true", help="the feeds follow only the key of the probes")
    parser.add_argument("--archive", action="store_true", help="run a continuous backup beside the feeds")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(arguments.binary, Path(directory), ["--base-port", arguments.base_port]) as cluster:
            cluster.run_bench("--actors", arguments.actors, "--load-only")
            for feed_count in [0, arguments.feeds] * arguments.repeats:
                print(json.dumps(measure_run(cluster, arguments, feed_count)), flush=True)


if __name__ == "__main__":
    main()
