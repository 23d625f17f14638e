"""Times one client process whose actors update their own rows, in sessions without and with a cache, and on a host.

An action reads 4 rows and increments the counters of 2. The sum of the counters is checked after each run.
An executor takes ADDRESSES ACTOR_COUNT ROW_COUNT CALL_COUNT MODE SECONDS, keeps CALL_COUNT calls of each actor in
progress, and prints its commit count, and the seconds that it took to open the sessions and to run the actions.
"""

import argparse
import itertools
import resource
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import tillerkv

from bench.actors.executor import PAYLOAD, WRITE_COUNT, make_prefix
from bench.local_cluster import DEFAULT_BINARY, start_cluster

LOAD_BATCH_SIZE = 10_000
MODES = ("uncached", "cached", "hosted")


class Case(NamedTuple):
    actor_count: int
    row_count: int  # Of each actor.
    # Of each actor with a cache. Without one, an actor's concurrent calls would conflict and reorder, so it makes one.
    call_count: int


CASES = {
    "serial": Case(1, 20, 1),
    "one_actor": Case(1, 20, 32),
    "large_cache": Case(1, 200_000, 32),
    "many_actors": Case(500, 20, 1),
}


def build_commands(binary: Path) -> dict[str, list[object]]:
    python_command = [sys.executable, "-m", "bench.actors.executor"]
    return {
        "cpp": [binary.with_name("actors_executor")],
        "python": [*python_command, "blocking"],
        "asyncio": [*python_command, "asyncio"],
        "nodejs": ["node", Path(__file__).with_name("executor.mjs")],
    }


def load_rows(database: tillerkv.Database, case: Case) -> None:
    database.run(lambda tx: tx.clear_range(b"", b"\xff"))
    keys = [make_prefix(actor) + b"%d" % row for actor in range(case.actor_count) for row in range(case.row_count)]
    for offset in range(0, len(keys), LOAD_BATCH_SIZE):
        with database.begin() as transaction:
            for key in keys[offset : offset + LOAD_BATCH_SIZE]:
                transaction.set(key, bytes(8) + PAYLOAD)


def sum_counters(database: tillerkv.Database) -> int:
    return sum(int.from_bytes(value[:8], "little") for _, value in database.snapshot().get_range(b"actor/", b"actor0"))


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_run(database: tillerkv.Database, command: list[object]) -> str:
    initial_sum, initial_cpu_seconds = sum_counters(database), get_child_cpu_seconds()
    commit_count, open_seconds, run_seconds = map(float, subprocess.check_output(list(map(str, command))).split())
    cpu_us = 1e6 * (get_child_cpu_seconds() - initial_cpu_seconds) / commit_count
    if (increment_count := sum_counters(database) - initial_sum) != WRITE_COUNT * commit_count:
        raise AssertionError(f"{commit_count:.0f} commits added {increment_count} to the counters")
    return f"{commit_count / run_seconds:11.0f}{cpu_us:7.1f}{1000 * open_seconds:8.0f}"


def main() -> None:
    clients = list(build_commands(DEFAULT_BINARY))
    parser = argparse.ArgumentParser(prog="python3 -m bench.actors", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--clients", nargs="+", choices=clients, default=clients)
    parser.add_argument("--duration", type=float, default=3, help="seconds of each run")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--cluster", default="--nodes 3", help="options of `tillerkv cluster`")
    options = parser.parse_args()
    print(f"{'case':12}{'client':8}" + "".join(f"{mode + '/s':>11} cpu_us open_ms" for mode in MODES))
    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(options.binary, Path(directory), shlex.split(options.cluster)) as cluster:
            # As for most clients of a large cluster, the node is not the leader.
            address = cluster.find_nodes(cluster.wait_until_healthy(), "standby")[0].address
            database = tillerkv.connect(cluster.addresses)
            for name, client in itertools.product(options.cases, options.clients):
                case = CASES[name]
                if client == options.clients[0]:
                    load_rows(database, case)
                command = [*build_commands(options.binary)[client], address, case.actor_count, case.row_count]
                columns = [
                    measure_run(
                        database, [*command, 1 if mode == "uncached" else case.call_count, mode, options.duration]
                    )
                    for mode in MODES
                ]
                print(f"{name:12}{client:8}{''.join(columns)}", flush=True)
            database.close()


if __name__ == "__main__":
    main()
