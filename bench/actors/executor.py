"""The executor for Python; see __main__.py. A first argument selects `blocking` or `asyncio`."""

import asyncio
import concurrent.futures
import dataclasses
import queue
import random
import sys
import time

import tillerkv
import tillerkv.aio

READ_COUNT = 4
WRITE_COUNT = 2
PAYLOAD = random.randbytes(150)


def make_prefix(actor: int) -> bytes:
    return b"actor/%d/" % actor


@dataclasses.dataclass
class Workload:
    addresses: str
    actor_count: int
    row_count: int
    call_count: int
    is_cached: bool
    duration: float

    def get_cache_ranges(self, actor: int) -> list[tuple[bytes, bytes]]:
        return [tillerkv.get_prefix_range(make_prefix(actor))] if self.is_cached else []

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

    def submit_action(session: tillerkv.Session, prefix: bytes) -> None:
        future = session.submit(lambda tx: update_state(tx, prefix))
        future.add_done_callback(lambda _: completions.put((future, session, prefix)))

    completions: queue.SimpleQueue[
        tuple[concurrent.futures.Future[None], tillerkv.Session, bytes]
    ] = queue.SimpleQueue()
    database = tillerkv.connect(workload.addresses)
    open_time = time.monotonic()
    sessions = [
        database.open_session(make_prefix(actor), cache_ranges=workload.get_cache_ranges(actor))
        for actor in range(workload.actor_count)
    ]
    start_time = time.monotonic()
    commit_count = 0
    pending_count = 0
    if workload.actor_count * workload.call_count == 1:
        while time.monotonic() < start_time + workload.duration:
            sessions[0].run(lambda tx: update_state(tx, make_prefix(0)))
            commit_count += 1
    else:
        for session in sessions * workload.call_count:
            submit_action(session, session.client_id)
            pending_count += 1
    while pending_count > 0:
        future, session, prefix = completions.get()
        future.result()
        commit_count += 1
        if time.monotonic() < start_time + workload.duration:
            submit_action(session, prefix)
        else:
            pending_count -= 1
    print(commit_count, start_time - open_time, time.monotonic() - start_time)


async def run_asynchronously(workload: Workload) -> None:
    async def repeat_action(session: tillerkv.aio.Session) -> int:
        async def update_state(tx: tillerkv.aio.Transaction) -> None:
            keys = workload.draw_keys(prefix)
            write_rows(tx, keys, await tx.get_many(keys))

        prefix = session.client_id
        commit_count = 0
        while time.monotonic() < start_time + workload.duration:
            await session.run(update_state)
            commit_count += 1
        return commit_count

    database = tillerkv.aio.connect(workload.addresses)
    open_time = time.monotonic()
    openings = [
        database.open_session(make_prefix(actor), cache_ranges=workload.get_cache_ranges(actor))
        for actor in range(workload.actor_count)
    ]
    sessions = await asyncio.gather(*openings)
    start_time = time.monotonic()
    commit_counts = await asyncio.gather(*map(repeat_action, sessions * workload.call_count))
    print(sum(commit_counts), start_time - open_time, time.monotonic() - start_time)


def main() -> None:
    interface, addresses, actor_count, row_count, call_count, is_cached, duration = sys.argv[1:]
    workload = Workload(addresses, int(actor_count), int(row_count), int(call_count), is_cached == "1", float(duration))
    if interface == "asyncio":
        asyncio.run(run_asynchronously(workload))
    else:
        run_blocking(workload)


if __name__ == "__main__":
    main()
