"""Measures `arcade` latency on one machine while a table server is added, drained or lost, and bulk loads."""

import argparse
import json
import shlex
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from bench.local_cluster import DEFAULT_BINARY, Json, LocalCluster, Server, read_report, start_cluster

WARM_UP_SECONDS = 5
POLL_SECONDS = 0.5
# Shard sizes are measured once a second, so a pause between two moves is shorter than this.
STABLE_SECONDS = 3


def wait_for_placement(cluster: LocalCluster, is_complete: Callable[[list[Json]], bool], timeout: float) -> float:
    """Returns the Unix time since which no shard has been moving and `is_complete` has held for the table servers."""
    deadline = time.time() + timeout
    change_time = time.time()
    while time.time() - change_time < STABLE_SECONDS:
        if change_time > deadline:
            raise TimeoutError(f"shards still move after {timeout:.0f} s")
        time.sleep(POLL_SECONDS)
        tables = cluster.get_status()["tables"]
        if any(table["incoming_shard_count"] for table in tables) or not is_complete(tables):
            change_time = time.time()
    return change_time


def sum_field(cluster: LocalCluster, field: str, excluded: Server | None = None) -> int:
    tables = cluster.get_status()["tables"]
    return sum(table.get(field, 0) for table in tables if not excluded or table["address"] != excluded.address)


def has_role(tables: list[Json], server: Server) -> bool:
    matches = [table for table in tables if table["name"] == server.get_option("--name")]
    return any(table["shard_count"] or table["log_role"] != "none" for table in matches)


def select_table(cluster: LocalCluster, log_role: str) -> Server:
    """Returns the running table server with `log_role` that has the most shards."""
    tables = [table for table in cluster.get_status()["tables"] if table["log_role"] == log_role]
    address = max(tables, key=lambda table: table["shard_count"])["address"]
    return next(server for server in cluster.tables if server.address == address)


def create_table(cluster: LocalCluster) -> Server:
    port = max(int(server.address.split(":")[1]) for server in cluster.servers) + 1
    server = cluster.tables[0].create_copy(f"table-{len(cluster.tables)}", f"127.0.0.1:{port}", cluster.directory)
    cluster.servers.append(server)
    cluster.tables.append(server)
    return server


def change_table(cluster: LocalCluster, operation: str, server: Server) -> None:
    if operation == "add":
        server.start_if_stopped()
    elif operation == "drain":
        command = cluster.build_command("drain", server.get_option("--name"), "--no-wait")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    else:
        server.stop_process()


def measure_change(cluster: LocalCluster, operation: str, options: argparse.Namespace, arguments: list[str]) -> Json:
    server = create_table(cluster) if operation == "add" else select_table(cluster, options.log_role)
    copied_bytes = sum_field(cluster, "copied_bytes", server)
    times_path = cluster.directory / "operation.times"
    start_time = time.time() + 2
    duration = WARM_UP_SECONDS + options.baseline + options.timeout
    arguments = [*arguments, "--skip-verification"]
    if options.timelines:
        arguments += ["--timeline", str(options.timelines / f"{operation}.csv")]
    with cluster.start_bench(
        "--rate",
        options.rate,
        "--start-time",
        start_time,
        "--duration",
        duration,
        "--fault-times",
        times_path,
        *arguments,
    ) as bench:
        times = [start_time + WARM_UP_SECONDS, start_time + WARM_UP_SECONDS + options.baseline]
        time.sleep(times[1] - time.time())
        change_table(cluster, operation, server)
        times_path.write_text("".join(f"{value}\n" for value in times))
        times.append(
            wait_for_placement(
                cluster,
                lambda tables: has_role(tables, server) == (operation == "add"),
                options.timeout - 2 * STABLE_SECONDS,
            )
        )
        # The servers that lost shards delete the rows after the last move.
        times_path.write_text("".join(f"{value}\n" for value in [*times[:2], times[2] + STABLE_SECONDS]))
        report = read_report(bench)
    before, during = report["faults"][:2]
    result = {
        "operation": operation,
        "seconds": round(times[2] - times[1], 1),
        "copied_mb": (sum_field(cluster, "copied_bytes", None if operation == "add" else server) - copied_bytes)
        // 10**6,
        "p99_ms": [before["period_p99_ms"], during["period_p99_ms"]],
        "ratio": round(during["period_p99_ms"] / before["period_p99_ms"], 2),
        "worst_second_p99_ms": [before["worst_second_p99_ms"], during["worst_second_p99_ms"]],
        **{field: report[field] for field in ("commits_per_second", "error_count")},
    }
    if operation != "add":
        if server.is_running():
            server.stop_process()
        shutil.rmtree(server.get_option("--data-dir"))
    return result


def measure_load(cluster: LocalCluster, arguments: list[str]) -> Json:
    start_time = time.time()
    peak_bytes = 0
    with cluster.start_bench("--load-only", *arguments) as bench:
        while bench.poll() is None:
            time.sleep(POLL_SECONDS)
            peak_bytes = max(peak_bytes, *(table.get("disk_bytes", 0) for table in cluster.get_status()["tables"]))
        read_report(bench)
    load_time = time.time()
    placement_time = wait_for_placement(cluster, lambda tables: True, timeout=900)
    status = cluster.get_status()
    return {
        "operation": "load",
        "seconds": round(load_time - start_time, 1),
        "placement_seconds": round(placement_time - load_time, 1),
        "shard_counts": [table["shard_count"] for table in status["tables"]],
        "peak_disk_mb": max(peak_bytes, *(table["disk_bytes"] for table in status["tables"])) // 10**6,
        "copied_mb": sum_field(cluster, "copied_bytes") // 10**6,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `tillerkv bench`.")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--operations", nargs="*", choices=["add", "drain", "lose"], default=["add", "drain", "lose"])
    parser.add_argument("--cluster", default="--nodes 8 --tables 6", help="options of `tillerkv cluster`")
    parser.add_argument("--log-role", choices=["member", "none"], default="member", help="of the removed servers")
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--warm-up", type=float, default=60, help="seconds of traffic after the load")
    parser.add_argument("--baseline", type=float, default=30, help="seconds of measured traffic before each operation")
    parser.add_argument("--timeout", type=float, default=120, help="seconds of traffic from the start of an operation")
    parser.add_argument("--timelines", type=Path, help="directory for the timelines and the servers' logs")
    options, arguments = parser.parse_known_args()

    def print_result(result: Json) -> None:
        print(json.dumps(result, separators=(",", ":")), flush=True)

    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(options.binary, Path(directory), shlex.split(options.cluster)) as cluster:
            try:
                print_result(measure_load(cluster, arguments))
                if options.operations:
                    cluster.run_bench(
                        "--rate", options.rate, "--duration", options.warm_up, "--skip-verification", *arguments
                    )
                    wait_for_placement(cluster, lambda tables: True, timeout=900)
                for operation in options.operations:
                    print_result(measure_change(cluster, operation, options, arguments))
                print_result({"verified": cluster.run_bench("--verify-only", *arguments)["verified"]})
            finally:
                for path in cluster.directory.glob("*.log") if options.timelines else ():
                    shutil.copy(path, options.timelines)


if __name__ == "__main__":
    main()
