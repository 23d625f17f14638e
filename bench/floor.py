"""Measures the hardware's floor for one action: three round trips (read, forward, append) and one log sync."""

import mmap
import os
import socket
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

SAMPLE_COUNT = 1000
BLOCK_BYTES = 4096
MESSAGE = bytes(256)


def measure_median_ms(operation: Callable[[int], object]) -> float:
    samples = []
    for index in range(SAMPLE_COUNT):
        start = time.perf_counter()
        operation(index)
        samples.append(1000 * (time.perf_counter() - start))
    return statistics.median(samples)


def measure_round_trip_ms() -> float:
    """Times loopback TCP between two processes on different cores."""
    cores = sorted(os.sched_getaffinity(0))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        child_pid = os.fork()
        if child_pid == 0:
            os.sched_setaffinity(0, cores[-1:])
            server = listener.accept()[0]
            while message := server.recv(len(MESSAGE)):
                server.sendall(message)
            os._exit(0)
        os.sched_setaffinity(0, cores[:1])
        with socket.create_connection(listener.getsockname()) as client:
            result = measure_median_ms(lambda _: (client.send(MESSAGE), client.recv(len(MESSAGE))))
    os.sched_setaffinity(0, cores)
    os.waitpid(child_pid, 0)
    return result


def measure_sync_ms(directory: Path) -> float:
    """Times a direct overwrite of one written block, with its fdatasync."""
    with tempfile.NamedTemporaryFile(dir=directory) as file, mmap.mmap(-1, BLOCK_BYTES) as block:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)

        def write_block(index: int) -> None:
            os.pwrite(descriptor, block, index * BLOCK_BYTES)
            os.fdatasync(descriptor)

        measure_median_ms(write_block)
        result = measure_median_ms(write_block)
        os.close(descriptor)
    return result


def measure_floor(directory: Path) -> dict[str, float]:
    round_trip_ms = measure_round_trip_ms()
    sync_ms = measure_sync_ms(directory)
    figures = {"round_trip_ms": round_trip_ms, "sync_ms": sync_ms, "floor_ms": 3 * round_trip_ms + sync_ms}
    return {name: round(value, 3) for name, value in figures.items()}
