"""The messages that a consumer claims together use up none of each other's attempts."""

import asyncio
import logging
import subprocess
import sys
import time

import pytest
from local_cluster import wait_until

import tillerkv
import tillerkv.aio
from tillerkv import _native

TIMEOUT = 60
CRASHING_CONSUMER = """
import asyncio, os, sys
sys.path.insert(0, sys.argv[2])
import tillerkv.aio

async def handle_message(tx, message):
    if message.value == b"poison":
        os._exit(9)
    await asyncio.sleep(0.01)
    tx.append_row(b"log/", message.value)

asyncio.run(tillerkv.aio.connect(sys.argv[1]).consume(b"mail", handle_message, 3, max_attempts=1, concurrency=8))
"""


def read_values(db, prefix):
    return [value for _, value in db.snapshot().get_range(*tillerkv.get_prefix_range(prefix))]


def log_message(tx, message):
    tx.append_row(b"log/", message.value)


def drain_queue(db, cluster, queue, handler, cache_ranges=None, **options):
    async def consume_messages():
        async with tillerkv.aio.connect(cluster.addresses) as database:
            source = await database.open_session(b"consumer", cache_ranges=cache_ranges) if cache_ranges else database
            consumer = asyncio.create_task(source.consume(queue, handler, **options))
            while not consumer.done() and await (await database.snapshot()).get_range(queue + b"\0", queue + b"\1", 1):
                await asyncio.sleep(0.01)
        await consumer

    asyncio.run(asyncio.wait_for(consume_messages(), TIMEOUT))


def test_dead_letters_with_one_id_are_all_handled_in_one_batch(db, shared_cluster):
    values = [b"sword", b"shield", b"helmet"]
    for value in values:
        db.run(lambda tx: tx.enqueue(b"mail", value, message_id=b"alice"))
        drain_queue(db, shared_cluster, b"mail", lambda tx, message: 1 / 0, max_attempts=1)
    drain_queue(db, shared_cluster, b"mail/dead", log_message, concurrency=8)
    assert (sorted(read_values(db, b"log/")), read_values(db, b"mail")) == (sorted(values), [])


def test_batch_of_messages_with_long_ids_fits_in_a_transaction(db, shared_cluster):
    for first_index in range(0, 1100, 275):
        message_ids = [b"%09000d" % index for index in range(first_index, first_index + 275)]
        db.run(lambda tx: [tx.enqueue(b"mail", b"", message_id=message_id) for message_id in message_ids])
    drain_queue(db, shared_cluster, b"mail", log_message, concurrency=1024)
    assert len(read_values(db, b"log/")) == 1100


def test_crash_makes_a_dead_letter_only_of_its_own_message(db, shared_cluster):
    def keep_consumer_running():
        if not consumers or consumers[-1].poll() is not None:
            consumers.append(subprocess.Popen(command))
        return not read_values(db, b"mail\0")

    command = [sys.executable, "-c", CRASHING_CONSUMER, shared_cluster.addresses, tillerkv.__path__[0] + "/.."]
    consumers, values = [], [b"0", b"1", b"2", b"3", b"poison"]
    db.run(lambda tx: [tx.enqueue(b"mail", value, message_id=value if value < b"2" else None) for value in values])
    try:
        wait_until(keep_consumer_running, "an empty queue", TIMEOUT)
    finally:
        consumers[-1].kill()
        consumers[-1].wait()
    assert sorted(read_values(db, b"log/")) == values[:4]
    drain_queue(db, shared_cluster, b"mail/dead", log_message)
    assert sorted(read_values(db, b"log/")) == values


def test_wait_for_other_handlers_of_a_cached_session_uses_no_attempt(db, shared_cluster, caplog):
    async def block_batch(tx, message):
        if message.value == b"slow":
            await asyncio.Event().wait()
        log_message(tx, message)

    caplog.set_level(logging.CRITICAL)
    db.run(lambda tx: [tx.enqueue(b"mail", value) for value in (b"slow", b"1", b"2")])
    drain_queue(db, shared_cluster, b"mail", block_batch, [(b"a", b"z")], timeout=3, max_attempts=1, concurrency=8)
    assert (sorted(read_values(db, b"log/")), len(read_values(db, b"mail/dead"))) == ([b"1", b"2"], 1)


@pytest.mark.parametrize("concurrency", [1, 8])
def test_cancelled_consumer_returns_its_messages_unused(db, shared_cluster, concurrency):
    async def cancel_consumer():
        async def wait_forever(tx, message):
            has_started.set()
            await asyncio.Event().wait()

        has_started = asyncio.Event()
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            consumer = asyncio.create_task(database.consume(b"mail", wait_forever, 1e6, concurrency=concurrency))
            await has_started.wait()
            consumer.cancel()
            await asyncio.wait([consumer])

    values = [b"1", b"2", b"3"]
    db.run(lambda tx: [tx.enqueue(b"mail", value) for value in values])
    asyncio.run(cancel_consumer())
    drain_queue(db, shared_cluster, b"mail", log_message, max_attempts=1)
    assert read_values(db, b"log/") == values


@pytest.mark.parametrize("cache_ranges", [[], [(b"a", b"z")]])
def test_cancellation_between_two_attempts_of_a_run_uses_no_attempt(db, shared_cluster, cache_ranges):
    async def cancel_consumer():
        async def cause_conflict(tx, message):
            if consumer.cancelling():
                # If no step of the run has suspended, the second attempt precedes the cancellation, and must not fail.
                await asyncio.Event().wait()
            await tx.get(b"gold")
            db.run(lambda other: other.add(b"gold", 1))
            tx.set(b"gold", b"")
            consumer.cancel()
            raise LookupError("the run repeats this attempt, because its read is outdated")

        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            session = await database.open_session(b"consumer", cache_ranges=cache_ranges)
            consumer = asyncio.create_task(session.consume(b"mail", cause_conflict, 1e6, max_attempts=1))
            await asyncio.wait([consumer])
            assert consumer.cancelled()

    db.run(lambda tx: tx.enqueue(b"mail", b"1"))
    # A first claim is provisional, so only the second cancellation could use the attempt.
    for _ in range(2):
        asyncio.run(cancel_consumer())
    drain_queue(db, shared_cluster, b"mail", log_message, max_attempts=1)
    assert read_values(db, b"log/") == [b"1"]


def test_wait_for_a_handler_that_blocks_the_event_loop_uses_no_attempt(db, shared_cluster, caplog):
    async def block_batch(tx, message):
        started_values.add(message.value)
        if message.value == b"slow":
            while len(started_values) < 2:
                await asyncio.sleep(0.001)
            time.sleep(3.1)  # Exceeds the timeout of consume.
            has_blocked.set()
        await has_blocked.wait()
        log_message(tx, message)

    caplog.set_level(logging.CRITICAL)
    started_values, has_blocked = set(), asyncio.Event()
    db.run(lambda tx: [tx.enqueue(b"mail", value) for value in (b"slow", b"1")])
    drain_queue(db, shared_cluster, b"mail", block_batch, timeout=3, max_attempts=1, concurrency=8)
    assert read_values(db, b"log/") == [b"1"]


def drain_after_unused_claims(db, cluster, claim_count):
    db.run(lambda tx: tx.enqueue(b"mail", b"1"))
    # Like dead processes, these consumers neither handle nor release their claims.
    consumers = [_native.QueueConsumer(db._source, b"mail", 1, 1, 0.1) for _ in range(claim_count)]
    for consumer in consumers:
        consumer.claim_messages().wait()
    drain_queue(db, cluster, b"mail", log_message, max_attempts=1)
    return read_values(db, b"log/")


def test_consumer_that_stops_before_the_handler_uses_no_attempt(db, shared_cluster):
    assert drain_after_unused_claims(db, shared_cluster, 1) == [b"1"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a handler that crashes at once leaves the same rows")
def test_two_consumers_that_stop_before_the_handler_use_no_attempt(db, shared_cluster):
    assert drain_after_unused_claims(db, shared_cluster, 2) == [b"1"]


@pytest.mark.parametrize("is_asyncio", [False, True])
def test_keyboard_interrupt_of_a_handler_uses_no_attempt(db, shared_cluster, is_asyncio):
    def raise_interrupt(tx, message):
        attempt_counts.append(message.attempt_count)
        raise KeyboardInterrupt

    async def consume_messages():
        async with tillerkv.aio.connect(shared_cluster.addresses) as database:
            await database.consume(b"mail", raise_interrupt)

    def consume_in_blocking_client():
        with tillerkv.connect(shared_cluster.addresses) as database:
            database.consume(b"mail", raise_interrupt)

    attempt_counts = []
    db.run(lambda tx: tx.enqueue(b"mail", b"1"))
    for _ in range(3):
        with pytest.raises(KeyboardInterrupt):
            asyncio.run(asyncio.wait_for(consume_messages(), TIMEOUT)) if is_asyncio else consume_in_blocking_client()
    assert attempt_counts == [1, 1, 1]


@pytest.mark.parametrize("closes_session", [False, True])
def test_close_on_the_thread_of_a_blocking_handler_uses_no_attempt(db, shared_cluster, client_id, closes_session):
    def close_source(tx, message):
        attempt_counts.append(message.attempt_count)
        source.close()

    attempt_counts = []
    db.run(lambda tx: tx.enqueue(b"mail", b"1"))
    for _ in range(3):
        with tillerkv.connect(shared_cluster.addresses) as database:
            source = database.open_session(client_id) if closes_session else database
            source.consume(b"mail", close_source)
    assert attempt_counts == [1, 1, 1]


@pytest.mark.parametrize("cache_ranges", [None, [(b"a", b"z")]])
def test_outage_during_the_read_of_a_handler_uses_no_attempt(db, shared_cluster, cache_ranges, caplog):
    async def read_during_outage(tx, message):
        with shared_cluster.pause_servers(paused_addresses.pop() if paused_addresses else []):
            await tx.get(b"~uncached")
        log_message(tx, message)

    caplog.set_level(logging.CRITICAL)
    paused_addresses = [shared_cluster.node_addresses]
    db.run(lambda tx: tx.enqueue(b"mail", b"1"))
    drain_queue(db, shared_cluster, b"mail", read_during_outage, cache_ranges, timeout=3, max_attempts=1)
    assert read_values(db, b"log/") == [b"1"]


def test_handler_that_always_times_out_is_called_twice_for_each_attempt(db, shared_cluster, caplog):
    async def wait_forever(tx, message):
        attempt_counts.append(message.attempt_count)
        await asyncio.Event().wait()

    caplog.set_level(logging.CRITICAL)
    attempt_counts = []
    db.run(lambda tx: tx.enqueue(b"mail", b"1"))
    drain_queue(db, shared_cluster, b"mail", wait_forever, timeout=1, max_attempts=2)
    # A run that times out before its handler starts causes further calls.
    assert attempt_counts.count(1) >= 2 and attempt_counts.count(2) >= 2 and max(attempt_counts) == 2
    assert len(read_values(db, b"mail/dead")) == 1


def test_handler_that_awaits_a_cancelled_future_fails_only_its_message(db, shared_cluster, caplog):
    async def await_cancelled_future(tx, message):
        if message.value == b"poison":
            (future := asyncio.Future()).cancel()
            await future
        log_message(tx, message)

    db.run(lambda tx: [tx.enqueue(b"mail", value) for value in (b"poison", b"1")])
    drain_queue(db, shared_cluster, b"mail", await_cancelled_future, max_attempts=1)
    assert (read_values(db, b"log/"), len(read_values(db, b"mail/dead"))) == ([b"1"], 1)
    assert "CancelledError" in caplog.text
