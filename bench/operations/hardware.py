"""Measures the machine, and computes from that the least time that an operation can take."""

import dataclasses
import os
import socket
import statistics
import time
from collections.abc import Callable
from pathlib import Path

MEBIBYTE = 1 << 20
# One DRAM access for a point lookup or insertion. Sequential rows cost one allocation in the client.
KEY_SECONDS = 100e-9
ROW_SECONDS = 20e-9


@dataclasses.dataclass
class Hardware:
    round_trip_seconds: float
    seconds_per_byte: float
    sync_seconds: float

    def compute_read_floor(self, byte_count: int, key_count: int, row_count: int) -> float:
        """Client to node to shard. The bytes of the two hops can be pipelined."""
        transfer_seconds = 2 * self.round_trip_seconds + byte_count * self.seconds_per_byte
        return transfer_seconds + key_count * KEY_SECONDS + row_count * ROW_SECONDS

    def compute_commit_floor(self, byte_count: int, key_count: int) -> float:
        """Client to node to leader to log. The leader sends the bytes to a quorum of two."""
        transfer_seconds = 3 * self.round_trip_seconds + 2 * byte_count * self.seconds_per_byte
        return transfer_seconds + key_count * KEY_SECONDS + self.sync_seconds


def measure_median(function: Callable[[], object], count: int) -> float:
    durations = []
    for _ in range(count):
        start_time = time.perf_counter()
        function()
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)


def measure_exchange(byte_count: int, count: int) -> float:
    """Returns the time to send `byte_count` bytes to another process over loopback TCP and to receive one."""
    buffer = bytearray(byte_count)
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if (pid := os.fork()) == 0:
            client.close()
            server = listener.accept()[0]
            while server.recv_into(buffer, byte_count, socket.MSG_WAITALL):
                server.send(b"1")
            os._exit(0)

        def exchange_bytes() -> None:
            client.sendall(buffer)
            client.recv(1)

        seconds = measure_median(exchange_bytes, count)
    os.waitpid(pid, 0)
    return seconds


def measure_hardware(directory: Path) -> Hardware:
    descriptor = os.open(directory / "sync-probe", os.O_CREAT | os.O_WRONLY | os.O_DSYNC)
    sync_seconds = measure_median(lambda: os.pwrite(descriptor, bytes(4096), 0), 100)
    os.close(descriptor)
    return Hardware(measure_exchange(1, 2000), measure_exchange(MEBIBYTE, 100) / MEBIBYTE, sync_seconds)
