"""Executes one job through the Python package or the command line, with the protocol of executor.cpp."""

import concurrent.futures
import itertools
import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterable

import tillerkv

from bench.operations.job import Job, JobResult, Step, compute_checksum

Answer = Iterable[bytes]


class PythonExecutor:
    def __init__(self, job: Job, addresses: str) -> None:
        self.job = job
        self.database = tillerkv.connect(addresses)
        self.snapshot = self.database.snapshot(job.version or None)
        self.source: tillerkv.Database | tillerkv.Session = self.database
        if job.mode in ("session", "cached"):
            cache_ranges = [(b"", b"\xff")] if job.mode == "cached" else []
            self.source = self.database.open_session(job.client_id.encode(), cache_ranges=cache_ranges)
        self.transactions = [
            [(step, [argument.encode() for argument in step.arguments]) for step in steps] for steps in job.transactions
        ]

    def execute_transaction(self, index: int) -> Answer:
        steps = self.transactions[index % len(self.transactions)]
        if self.job.mode == "read":
            return execute_read(self.snapshot, *steps[0])
        if self.job.mode == "snapshot":
            with self.database.snapshot() as snapshot:
                return execute_read(snapshot, *steps[0])
        if self.job.mode != "owned_id":
            return self.source.run(lambda transaction: execute_steps(transaction, steps))
        transaction = self.database.begin(allow_stale=True)
        answer = execute_steps(transaction, steps)
        transaction.commit(self.job.client_id.encode(), index + 1)
        return answer


def execute_read(reader: tillerkv.Snapshot | tillerkv.Transaction, step: Step, arguments: list[bytes]) -> Answer:
    if step.operation == "get":
        return [reader.get(arguments[0]) or b""]
    if step.operation == "get_many":
        return filter(None, reader.get_many(arguments))
    if step.operation == "iterate":
        return itertools.chain.from_iterable(list(reader.iterate_range(arguments[0], arguments[1])))
    return itertools.chain.from_iterable(reader.get_range(arguments[0], arguments[1], step.number, step.is_reverse))


def execute_steps(transaction: tillerkv.Transaction, steps: list[tuple[Step, list[bytes]]]) -> Answer:
    answer: Answer = []
    for step, arguments in steps:
        if step.operation == "set":
            transaction.set(*arguments)
        elif step.operation == "clear":
            transaction.clear(*arguments)
        elif step.operation == "clear_range":
            transaction.clear_range(*arguments)
        elif step.operation == "add":
            transaction.add(arguments[0], 1)
        elif step.operation == "increment":
            value = int(transaction.get(arguments[0]) or 0)
            if step.number:
                time.sleep(step.number / 1000)
            transaction.set(arguments[0], b"%d" % (value + 1))
        else:
            answer = execute_read(transaction, step, arguments)
    return answer


def execute_command(job: Job, addresses: str, binary: str, index: int) -> Answer:
    (step,) = job.transactions[index]
    first, last = step.arguments[0], step.arguments[-1]
    arguments = {
        "get": ["get", first, "--raw"],
        "scan": ["scan", first, last, f"--limit={step.number}", *["--reverse"] * step.is_reverse],
        "set": ["set", first, "--file", "-"],
        "clear": ["clear", first],
        "clear_range": ["clear", first, "--end", last],
    }[step.operation]
    if job.version:
        arguments.append(f"--version={job.version}")
    output = subprocess.run(
        [binary, *arguments, "--addresses", addresses],
        input=last.encode() if step.operation == "set" else b"",
        stdout=subprocess.PIPE,
        check=True,
    ).stdout
    return (line.translate(None, b"\t\n") for line in [output] if step.operation in ("get", "scan"))


def execute_job(job: Job, execute_transaction: Callable[[int], Answer]) -> JobResult:
    indexes = itertools.count()
    samples: list[tuple[int, float, int]] = []
    job_start_time = time.perf_counter()

    def run_worker() -> None:
        while not job.duration or time.perf_counter() < job_start_time + job.duration:
            if (index := next(indexes)) >= len(job.transactions) and not job.duration:
                return
            start_time = time.perf_counter()
            answer = execute_transaction(index)
            samples.append((index, time.perf_counter() - start_time, compute_checksum(answer)))
            del answer

    with concurrent.futures.ThreadPoolExecutor(job.concurrency) as pool:
        for worker in [pool.submit(run_worker) for _ in range(job.concurrency)]:
            worker.result()
    elapsed = time.perf_counter() - job_start_time
    samples.sort()
    return JobResult([sample[1] for sample in samples], [sample[2] for sample in samples], elapsed)


def main() -> None:
    """The arguments are the addresses and, to use the command line, the path of the binary."""
    addresses, *binary = sys.argv[1:]
    job = Job.decode_json(input())
    execute_transaction: Callable[[int], Answer] = (
        (lambda index: execute_command(job, addresses, binary[0], index))
        if binary
        else PythonExecutor(job, addresses).execute_transaction
    )
    print("ready", flush=True)
    input()
    print(json.dumps(vars(execute_job(job, execute_transaction))))


if __name__ == "__main__":
    main()
