"""The transactions that an executor process runs. Keys and values are ASCII text."""

import dataclasses
import json
import zlib
from collections.abc import Iterable
from typing import Literal


@dataclasses.dataclass
class Step:
    # `increment` reads a decimal value and writes the next one. `add` adds 1.
    operation: Literal["get", "get_many", "scan", "iterate", "set", "clear", "clear_range", "add", "increment"]
    arguments: list[str]
    # scan: the limit. increment: milliseconds between the read and the write.
    number: int = 0
    is_reverse: bool = False


@dataclasses.dataclass
class Job:
    transactions: list[list[Step]]
    # read: one snapshot serves all transactions. snapshot: each opens its own. owned_id: commits under `client_id`.
    # cached: a session that caches all rows.
    mode: Literal["read", "snapshot", "run", "session", "cached", "owned_id"] = "run"
    concurrency: int = 1
    # Seconds for which the transactions are repeated. 0: each runs once.
    duration: float = 0
    # Of the mode `read`. 0: the newest.
    version: int = 0
    client_id: str = ""

    def encode_json(self) -> str:
        return json.dumps(self, default=vars)

    @staticmethod
    def decode_json(text: str) -> "Job":
        fields = json.loads(text)
        fields["transactions"] = [[Step(**step) for step in steps] for steps in fields["transactions"]]
        return Job(**fields)


@dataclasses.dataclass
class JobResult:
    """Has one latency in seconds, and one checksum of the last read, for each transaction in starting order."""

    latencies: list[float]
    checksums: list[int]
    elapsed: float


def compute_checksum(answer: Iterable[bytes]) -> int:
    """`answer` is the values of a point read, or the keys and values of a scan."""
    return zlib.crc32(b"".join(answer))
