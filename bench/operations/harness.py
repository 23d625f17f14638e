"""Runs jobs in executor processes, checks their answers against a model of the rows, and prints the timings."""

import bisect
import contextlib
import itertools
import json
import operator
import random
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

import tillerkv

from bench.local_cluster import LocalCluster, wait_until
from bench.operations.hardware import MEBIBYTE, Hardware
from bench.operations.job import Job, JobResult, Step, compute_checksum

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
DOTNET_EXECUTOR = BUILD_DIRECTORY / "dotnet/bin/OperationsExecutor/release/OperationsExecutor.dll"
READ_OPERATIONS = {"get", "get_many", "scan", "iterate"}
COMMAND_OPERATIONS = {"get", "scan", "set", "clear", "clear_range"}
MAX_COMMAND_COUNT = 5
LOAD_BATCH_SIZE = 5000


class Model:
    """The expected rows. `add` and `increment` are checked by their final sums instead."""

    def __init__(self, rows: dict[str, str]) -> None:
        self.rows = dict(rows)
        # May include deleted keys. None after an insertion.
        self.sorted_keys: list[str] | None = None

    def list_keys(self, begin: str, end: str, limit: int = 0, is_reverse: bool = False) -> list[str]:
        keys = self.sorted_keys = self.sorted_keys or sorted(self.rows)
        indexes = range(bisect.bisect_left(keys, begin), bisect.bisect_left(keys, end))
        present_keys = (keys[index] for index in (reversed(indexes) if is_reverse else indexes))
        return list(itertools.islice(filter(self.rows.__contains__, present_keys), limit or None))

    def apply_steps(self, steps: Iterable[Step]) -> list[str]:
        """Returns the answer of the last read."""
        answer: list[str] = []
        for step in steps:
            arguments = step.arguments
            if step.operation == "set":
                if arguments[0] not in self.rows:
                    self.sorted_keys = None
                self.rows[arguments[0]] = arguments[1]
            elif step.operation == "clear":
                self.rows.pop(arguments[0], None)
            elif step.operation == "clear_range":
                for key in self.list_keys(arguments[0], arguments[1]):
                    del self.rows[key]
            elif step.operation in ("scan", "iterate"):
                keys = self.list_keys(arguments[0], arguments[1], step.number, step.is_reverse)
                answer = [text for key in keys for text in (key, self.rows[key])]
            elif step.operation in ("get", "get_many"):
                answer = [self.rows.get(key, "") for key in arguments]
        return answer


class Harness:
    def __init__(self, cluster: LocalCluster, hardware: Hardware, interface: str, executor: Path, seed: int) -> None:
        self.cluster = cluster
        self.hardware = hardware
        self.random = random.Random(seed)
        self.model = Model({})
        self.database = tillerkv.connect(cluster.addresses)
        self.interface = interface
        self.case_pattern = ""
        self.flush_generations: list[int] = []
        self.status = cluster.wait_until_healthy()
        # The first address is not the leader's, as for most clients of a large cluster.
        leader_address: str = self.status["leader"]["address"]
        nodes = sorted(cluster.nodes, key=lambda node: node.address == leader_address)
        addresses = ",".join(node.address for node in nodes)
        python_command = [sys.executable, "-m", "bench.operations.executor", addresses]
        self.command = {
            "cpp": [str(executor), addresses],
            "python": python_command,
            "go": [str(BUILD_DIRECTORY / "go/go_executor"), addresses],
            "dotnet": ["dotnet", str(DOTNET_EXECUTOR), addresses],
            "cli": [*python_command, str(cluster.binary)],
        }[interface]

    def draw_text(self, size: int) -> str:
        return self.random.randbytes(size // 2).hex()

    def load_steps(self, steps: Sequence[Step]) -> None:
        """Applies writes, untimed."""
        for offset in range(0, len(steps), LOAD_BATCH_SIZE):
            with self.database.begin() as transaction:
                for step in steps[offset : offset + LOAD_BATCH_SIZE]:
                    getattr(transaction, step.operation)(*map(str.encode, step.arguments))
        self.model.apply_steps(steps)

    def flush_rows(self) -> None:
        """Overfills a write buffer of 256 MiB, and waits until every table server has flushed it.

        The new rows are live, so that deleted rows are too small a fraction to start a full compaction.
        A small store flushes whenever it doubles, so call this also before loading rows that must stay unflushed.
        """
        old_generations = self.read_flush_generations()
        for batch_index in range(34):
            with self.database.begin() as transaction:
                for index in range(8):
                    transaction.set(b"~filler/%d/%d" % (batch_index, index), bytes(MEBIBYTE))
        wait_until(lambda: all(map(operator.gt, self.read_flush_generations(), old_generations)), "a flush")
        # A flushed buffer serves reads for another 200 ms.
        time.sleep(1)
        self.flush_generations = self.read_flush_generations()

    def read_flush_generations(self) -> list[int]:
        histories = (Path(table.data_dir or "") / "rows/history" for table in self.cluster.tables)
        return [
            max((int(path.name.split("-")[0]) for path in history.glob("*.rows")), default=0) for history in histories
        ]

    def execute_jobs(self, jobs: Sequence[Job]) -> list[JobResult]:
        """Runs the jobs at the same time, each in its own process."""
        with contextlib.ExitStack() as stack:
            processes = []
            for job in jobs:
                process = stack.enter_context(
                    subprocess.Popen(self.command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
                )
                print(job.encode_json(), file=process.stdin, flush=True)
                if not process.stdout or process.stdout.readline() != "ready\n":
                    raise RuntimeError(f"the {self.interface} executor did not become ready")
                processes.append(process)
            for process in processes:
                print(file=process.stdin, flush=True)
            outputs = [process.communicate()[0] for process in processes]
        return [JobResult(**json.loads(output)) for output in outputs]

    def measure_case(self, name: str, *jobs: Job, model: Model | None = None) -> list[JobResult]:
        """Prints a line for each job. Returns no results if the case is not selected or the interface lacks it.

        The answers must not depend on the order of concurrent transactions.
        """
        if not re.search(self.case_pattern, name):
            return []
        if self.interface == "cli":
            job = jobs[0]
            is_single_command = all(len(steps) == 1 for steps in job.transactions) and not job.duration
            if not is_single_command or job.client_id or job.transactions[0][0].operation not in COMMAND_OPERATIONS:
                return []
            jobs = (Job(job.transactions[:MAX_COMMAND_COUNT], version=job.version),)
        results = self.execute_jobs(jobs)
        if "unflushed" in name and self.read_flush_generations() != self.flush_generations:
            name += " (flushed early)"
        for job_index, (job, result) in enumerate(zip(jobs, results)):
            answers = [(model or self.model).apply_steps(steps) for steps in job.transactions[: len(result.checksums)]]
            checksums = [compute_checksum(map(str.encode, answer)) for answer in answers]
            for index, (checksum, expected) in enumerate(zip(result.checksums, itertools.cycle(checksums))):
                if checksum != expected:
                    raise AssertionError(f"{name}: transaction {index} has checksum {checksum}, expected {expected}")
            label = f"{name} [{job_index}]" if len(jobs) > 1 else name
            print_result(self.interface, label, result, self.compute_floor(job, answers[0]))
        return results

    def compute_floor(self, job: Job, answer: list[str]) -> float:
        """Returns the least latency of the job's first transaction on an idle cluster."""
        reads = [step for step in job.transactions[0] if step.operation in READ_OPERATIONS | {"increment"}]
        writes = [step for step in job.transactions[0] if step.operation not in READ_OPERATIONS]
        floor = 0.0
        for step in reads:
            byte_count = sum(map(len, step.arguments + answer))
            floor += self.hardware.compute_read_floor(byte_count, len(step.arguments), len(answer) // 2)
        if job.mode != "read":
            byte_count = sum(len(argument) for step in writes for argument in step.arguments)
            floor += self.hardware.compute_commit_floor(byte_count, len(writes))
        return floor + sum(step.number / 1000 for step in writes)

    def check_rows(self, prefix: str) -> None:
        rows = self.database.snapshot().get_range(prefix.encode(), prefix.encode() + b"~")
        expected = self.model.apply_steps([Step("scan", [prefix, prefix + "~"])])
        if [text.decode() for row in rows for text in row] != expected:
            raise AssertionError(f"the {len(rows)} rows of prefix {prefix} differ from the model")

    def check_leader(self) -> None:
        if (leader := self.cluster.wait_until_healthy()["leader"]) != self.status["leader"]:
            logs = "".join(path.read_text() for path in sorted(self.cluster.directory.glob("node-*.log")))
            raise AssertionError(f"the leader changed from {self.status['leader']} to {leader}. Node logs:\n{logs}")


def print_header() -> None:
    titles = "".join(f"{title:>10}" for title in ("per_second", "p50_ms", "p99_ms", "max_ms", "floor_ms", "gap"))
    print(f"{'case':48}{'interface':9}{titles}")


def print_result(interface: str, name: str, result: JobResult, floor: float) -> None:
    latencies = sorted(result.latencies)
    median = statistics.median(latencies)
    durations = (median, latencies[len(latencies) * 99 // 100], latencies[-1], floor)
    columns = "".join(f"{seconds * 1000:10.3f}" for seconds in durations)
    print(f"{name:48}{interface:9}{len(latencies) / result.elapsed:10.0f}{columns}{median / floor:10.1f}", flush=True)
