"""The executor for Python; see __main__.py. A first argument selects `blocking` or `asyncio`."""

import asyncio
import concurrent.futures
import dataclasses
import functools
import queue
import random
import sys
import time
from collections.abc import Callable
from typing import Any

import tillerkv
import tillerkv.aio

READ_COUNT = 4
WRITE_COUNT = 2
PAYLOAD = random.randbytes(150)
HOST_NAMES = b"actors", b"executor"
CACHE_PREFIXES = [b"actor/{}/"]

# `run` or `submit`, for one actor.
StartCall = Callable[..., Any]


def make_prefix(actor: int) -> bytes:
    return b"actor/%d/" % actor


@dataclasses.dataclass
class Workload:
    addresses: str
    actor_count: int
    row_count: int
    call_count: int
    mode: str
    duration: float

    def get_cache_ranges(self, actor: int) -> list[tuple[bytes, bytes]]:
        return [tillerkv.get_prefix_range(make_prefix(actor))] if self.mode == "cached" else []

    def draw_keys(self, prefix: bytes) -> list[bytes]:
        first_row = int(random.random() * self.row_count)
        return [b"%s%d" % (prefix, (first_row + offset) % self.row_count) for offset in range(READ_COUNT)]


def write_rows(
    tx: tillerkv.Transaction | tillerkv.aio.Transaction, keys: list[bytes], values: list[bytes | None]
) -> None:
    for key, value in zip(keys[:WRITE_COUNT], values):
        tx.set(key, (int.from_bytes((value or b"")[:8], "little") + 1).to_bytes(8, "little") + PAYLOAD)


def run_blocking(workload: Workload) -> None:
    def update_state(tx: tillerkv.Transaction, prefix: bytes) -> None:
        keys = workload.draw_keys(prefix)
        write_rows(tx, keys, tx.get_many(keys))

    def submit_action(submit: StartCall, prefix: bytes) -> None:
        future = submit(lambda tx: update_state(tx, prefix))
        future.add_done_callback(lambda _: completions.put((future, submit, prefix)))

    def open_actor(actor: int) -> StartCall:
        if host:
            return functools.partial(host.run if is_serial else host.submit, b"%d" % actor)
        session = database.open_session(make_prefix(actor), cache_ranges=workload.get_cache_ranges(actor))
        return session.run if is_serial else session.submit

    completions: queue.SimpleQueue[tuple[concurrent.futures.Future[None], StartCall, bytes]] = queue.SimpleQueue()
    is_serial = workload.actor_count * workload.call_count == 1
    database = tillerkv.connect(workload.addresses)
    open_time = time.monotonic()
    host = database.open_actor_host(*HOST_NAMES, cache_prefixes=CACHE_PREFIXES) if workload.mode == "hosted" else None
    actors = [(open_actor(actor), make_prefix(actor)) for actor in range(workload.actor_count)]
    start_time = time.monotonic()
    commit_count = 0
    pending_count = 0
    if is_serial:
        while time.monotonic() < start_time + workload.duration:
            actors[0][0](lambda tx: update_state(tx, make_prefix(0)))
            commit_count += 1
    else:
        for submit, prefix in actors * workload.call_count:
            submit_action(submit, prefix)
            pending_count += 1
    while pending_count > 0:
        future, submit, prefix = completions.get()
        future.result()
        commit_count += 1
        if time.monotonic() < start_time + workload.duration:
            submit_action(submit, prefix)
        else:
            pending_count -= 1
    print(commit_count, start_time - open_time, time.monotonic() - start_time)


async def run_asynchronously(workload: Workload) -> None:
    async def repeat_action(run: StartCall, prefix: bytes) -> int:
        async def update_state(tx: tillerkv.aio.Transaction) -> None:
            keys = workload.draw_keys(prefix)
            write_rows(tx, keys, await tx.get_many(keys))

        commit_count = 0
        while time.monotonic() < start_time + workload.duration:
            await run(update_state)
            commit_count += 1
        return commit_count

    async def open_actor(actor: int) -> tuple[StartCall, bytes]:
        if host:
            return functools.partial(host.run, b"%d" % actor), make_prefix(actor)
        session = await database.open_session(make_prefix(actor), cache_ranges=workload.get_cache_ranges(actor))
        return session.run, make_prefix(actor)

    database = tillerkv.aio.connect(workload.addresses)
    open_time = time.monotonic()
    is_hosted = workload.mode == "hosted"
    host = await database.open_actor_host(*HOST_NAMES, cache_prefixes=CACHE_PREFIXES) if is_hosted else None
    actors = await asyncio.gather(*map(open_actor, range(workload.actor_count)))
    start_time = time.monotonic()
    commit_counts = await asyncio.gather(*(repeat_action(*actor) for actor in actors * workload.call_count))
    print(sum(commit_counts), start_time - open_time, time.monotonic() - start_time)


def main() -> None:
    interface, addresses, actor_count, row_count, call_count, mode, duration = sys.argv[1:]
    workload = Workload(addresses, int(actor_count), int(row_count), int(call_count), mode, float(duration))
    if interface == "asyncio":
        asyncio.run(run_asynchronously(workload))
    else:
        run_blocking(workload)


if __name__ == "__main__":
    main()
