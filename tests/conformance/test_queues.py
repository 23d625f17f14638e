"""Timers and mail: each message takes effect once, and never early."""

import concurrent.futures
import contextlib
import json
import signal
import threading
import time

import pytest
from local_cluster import wait_until
from process_support import run_binary

import tillerkv

TIMEOUT = 60
MAX_NAME_BYTES = 9967


@pytest.fixture
def executor():
    executor = concurrent.futures.ThreadPoolExecutor(8)
    yield executor
    executor.shutdown(wait=False)


@pytest.fixture(params=["database", "cached_session"])
def source(request, db, connect, shared_cluster, client_id):
    database = connect(shared_cluster.addresses)
    return database if request.param == "database" else database.open_session(client_id, cache_ranges=[(b"a", b"z")])


def log_message(tx, message):
    tx.append_row(b"log/", message.value)


def read_log(db):
    return [value for _, value in db.snapshot().get_range(b"log/", b"log0")]


def wait_for_value(db, value):
    wait_until(lambda: value in read_log(db), f"the delivery of {value}")


def test_messages_arrive_in_order_and_leave_no_rows(db, source, executor):
    db.run(
        lambda tx: [tx.enqueue(b"mail", b"%d" % index, message_id=b"id" if index == 3 else None) for index in range(9)]
    )
    consumer = executor.submit(source.consume, b"mail", log_message)
    wait_for_value(db, b"8")
    source.run(lambda tx: tx.enqueue(b"mail", b"9"))
    wait_for_value(db, b"9")
    source.close()
    assert consumer.result(TIMEOUT) is None
    assert read_log(db) == [b"%d" % index for index in range(10)]
    assert db.snapshot().get_range(b"mail", b"maim") == []


def test_replacement_takes_its_own_position(db, source, executor):
    for value, message_id in [(b"1", b"id"), (b"2", None), (b"1", b"id")]:
        db.run(lambda tx: tx.enqueue(b"mail", value, message_id=message_id))
    executor.submit(source.consume, b"mail", log_message)
    wait_for_value(db, b"1")
    assert read_log(db) == [b"2", b"1"]


def test_repeated_commit_of_a_message_with_an_id_gets_its_outcome(db, connect, shared_cluster, client_id, executor):
    def commit_message(database, sequence, value=b"receipt", message_id=b"order"):
        tx = database.begin()
        tx.enqueue(b"mail", value, message_id=message_id)
        return tx.commit(client_id, sequence)

    assert commit_message(db, 1) == commit_message(connect(shared_cluster.addresses), 1)
    commit_message(db, 2, b"other", None)
    commit_message(db, 3)
    executor.submit(db.consume, b"mail", log_message)
    wait_for_value(db, b"receipt")
    assert read_log(db) == [b"other", b"receipt"]


def test_timer_can_be_replaced_and_cancelled(db, source, executor):
    def log_time(tx, message):
        deliveries.append((time.time() >= due_time, message))
        log_message(tx, message)

    deliveries, due_time = [], time.time() + 0.5
    db.run(lambda tx: [tx.enqueue(b"mail", b"old", None, message_id) for message_id in (b"craft", b"buff")])
    db.run(lambda tx: [tx.enqueue(b"mail", b"new", due_time, b"craft"), tx.cancel_message(b"mail", b"buff")])
    db.run(lambda tx: tx.enqueue(b"mail", b"newest", due_time, b"craft"))
    executor.submit(source.consume, b"mail", log_time)
    wait_for_value(db, b"newest")
    assert (set(deliveries), read_log(db)) == ({(True, (b"newest", b"craft", 1))}, [b"newest"])


def test_failing_message_moves_to_the_dead_letter_queue(db, source, executor):
    def refuse_poison(tx, message):
        log_message(tx, message)
        if message.value == b"poison":
            attempt_counts.add(message.attempt_count)
            raise LookupError

    attempt_counts = set()
    db.run(lambda tx: [tx.enqueue(b"mail", value) for value in (b"poison", b"valid")])
    executor.submit(source.consume, b"mail", refuse_poison, max_attempts=2)
    executor.submit(db.consume, b"mail/dead", log_message)
    wait_for_value(db, b"poison")
    assert (attempt_counts, read_log(db)) == ({1, 2}, [b"valid", b"poison"])


@pytest.mark.parametrize("id_size", [5, 9988])
def test_dead_letters_with_the_same_id_do_not_replace_each_other(db, source, executor, id_size):
    def refuse_message(tx, message):
        raise LookupError

    def log_id(tx, message):
        tx.append_row(b"log/", message.value + message.message_id)

    message_id = b"i" * id_size
    executor.submit(source.consume, b"mail", refuse_message, max_attempts=1)
    for value in (b"sword", b"shield"):
        db.run(lambda tx: tx.enqueue(b"mail", value, message_id=message_id))
        wait_until(lambda: not db.snapshot().get_range(b"mail", b"mail/"), "the move to the dead-letter queue")
    executor.submit(source.consume, b"mail/dead", log_id)
    wait_for_value(db, b"shield" + message_id)
    assert read_log(db) == [b"sword" + message_id, b"shield" + message_id]
    assert db.snapshot().get_range(b"mail", b"maim") == []


def test_longest_name_has_a_dead_letter_queue_that_keeps_its_messages(db, executor):
    def refuse_first_attempt(tx, message):
        if message.attempt_count == 1:
            raise LookupError
        log_message(tx, message)

    name = b"m" * MAX_NAME_BYTES
    with pytest.raises(tillerkv.TooLargeError, match=f"the limit is {MAX_NAME_BYTES}"):
        db.run(lambda tx: tx.enqueue(name + b"m", b"refused"))
    db.run(lambda tx: tx.enqueue(name, b"sword", message_id=b"id"))
    executor.submit(db.consume, name, refuse_first_attempt, max_attempts=1)
    wait_until(lambda: db.snapshot().get_range(name + b"/", name + b"0"), "the move to the dead-letter queue")
    executor.submit(db.consume, name + b"/dead", refuse_first_attempt, max_attempts=1)
    wait_for_value(db, b"sword")
    assert db.snapshot().get_range(b"m", b"n") == []


def test_queue_ignores_others_whose_names_add_an_integer(db, executor):
    db.run(lambda tx: [tx.enqueue(b"mail" + (index << 8).to_bytes(8, "little"), b"other") for index in range(256)])
    db.run(lambda tx: tx.enqueue(b"mail", b"own"))
    executor.submit(db.consume, b"mail", log_message)
    wait_for_value(db, b"own")
    assert read_log(db) == [b"own"]


@pytest.mark.parametrize("message_id", [None, b"id"])
def test_expired_claim_passes_to_another_consumer(db, source, executor, message_id):
    def log_and_wait(tx, message):
        log_message(tx, message)
        has_started.set()
        is_released.wait(TIMEOUT)

    has_started, is_released = threading.Event(), threading.Event()
    db.run(lambda tx: tx.enqueue(b"mail", b"gift", message_id=message_id))
    consumer = executor.submit(source.consume, b"mail", log_and_wait, 2, max_attempts=1000)
    assert has_started.wait(TIMEOUT)
    source.close()
    executor.submit(db.consume, b"mail", log_message, max_attempts=1000)
    wait_for_value(db, b"gift")
    is_released.set()
    assert (consumer.result(TIMEOUT), read_log(db)) == (None, [b"gift"])


def test_first_timeout_of_a_handler_uses_no_attempt(db, source, executor):
    def wait_for_release(tx, message):
        has_started.set()
        is_released.wait(TIMEOUT)

    has_started, is_released = threading.Event(), threading.Event()
    db.run(lambda tx: tx.enqueue(b"mail", b"gift"))
    consumer = executor.submit(source.consume, b"mail", wait_for_release, 2, max_attempts=1)
    assert has_started.wait(TIMEOUT)
    source.close()
    executor.submit(db.consume, b"mail", log_message, max_attempts=1)
    wait_until(lambda: not db.snapshot().get_range(b"mail", b"mail/"), "an empty queue")
    is_released.set()
    assert (consumer.result(TIMEOUT), read_log(db)) == (None, [b"gift"])


def test_idle_consumer_commits_nothing_and_ends_at_a_fence(db, connect, shared_cluster, client_id, executor):
    database = connect(shared_cluster.addresses)
    consumer = executor.submit(
        database.open_session(client_id, cache_ranges=[(b"a", b"z")]).consume, b"mail", log_message
    )
    time.sleep(0.5)
    assert database.get_statistics().commit_count <= 1  # The claim that finds no message.
    db.open_session(client_id)
    assert isinstance(consumer.exception(TIMEOUT), tillerkv.SessionFencedError)


def test_consumer_of_a_leased_session_returns_when_its_database_closes(
    db, connect, shared_cluster, client_id, executor
):
    database = connect(shared_cluster.addresses)
    session = database.open_session(client_id, lease=database.open_lease(client_id, ttl=60.0))
    db.run(lambda tx: tx.enqueue(b"mail", b"gift"))
    consumer = executor.submit(session.consume, b"mail", log_message)
    wait_for_value(db, b"gift")
    database.close()
    assert consumer.result(TIMEOUT) is None


def test_competing_consumers_apply_each_message_once_across_a_failover(connect, disposable_cluster, executor):
    db, values = connect(disposable_cluster.addresses), [b"%03d" % index for index in range(300)]
    leader_address = disposable_cluster.get_leader_address()
    db.run(lambda tx: [tx.enqueue(b"mail", value, None, value if value < b"150" else None) for value in values])
    for _ in range(3):
        executor.submit(connect(disposable_cluster.addresses).consume, b"mail", log_message)
    wait_for_value(db, b"010")
    disposable_cluster.send_signal([leader_address], signal.SIGKILL)
    wait_until(lambda: not db.snapshot().get_range(b"mail", b"maim", 1), "an empty queue")
    assert sorted(read_log(db)) == values


@pytest.mark.parametrize("closed_class", ["Database", "Session"])
def test_close_uses_no_attempt_and_keeps_the_order(db, connect, shared_cluster, client_id, executor, closed_class):
    values = [b"%03d" % index for index in range(120)]
    db.run(lambda tx: [tx.enqueue(b"mail", value) for value in values])
    while db.snapshot().get_range(b"mail\0", b"mail\1", 1):
        has_started = threading.Event()
        database = connect(shared_cluster.addresses)
        source = database if closed_class == "Database" else database.open_session(client_id)

        def log_and_signal(tx, message):
            log_message(tx, message)
            has_started.set()

        consumer = executor.submit(source.consume, b"mail", log_and_signal, 1e6, max_attempts=1)
        assert has_started.wait(TIMEOUT)
        # Spreads the closes over the phases of a claim.
        for _ in range(len(read_log(db)) % 4):
            db.snapshot()
        source.close()
        assert consumer.result(TIMEOUT) is None
        database.close()
    assert read_log(db) == values


@contextlib.contextmanager
def reserve_prefix(cluster, prefix, directory):
    path = directory / "rows.jsonl"
    path.write_text(json.dumps({"key": prefix + "imported", "value": ""}) + "\n")
    command = ["import", "--addresses", cluster.addresses, "--prefix", prefix]
    result = run_binary(*command, "--job", directory.name, "--part", "0/2", path)
    assert result.returncode == 0, result.stderr
    try:
        yield
    finally:
        assert run_binary(*command, "--abort").returncode == 0


def test_reserved_range_uses_no_attempt_and_blocks_no_other_message(db, source, shared_cluster, executor, tmp_path):
    def store_message(tx, message):
        attempt_counts.append(message.attempt_count)
        tx.set(message.value, b"")
        log_message(tx, message)

    attempt_counts = []
    db.run(lambda tx: [tx.enqueue(b"mail", value) for value in (b"player/gift", b"other")])
    with reserve_prefix(shared_cluster, "player/", tmp_path):
        executor.submit(source.consume, b"mail", store_message, max_attempts=1)
        wait_for_value(db, b"other")
        wait_until(lambda: len(attempt_counts) >= 3, "another call of the handler")
    wait_for_value(db, b"player/gift")
    assert set(attempt_counts) == {1}


def test_consumer_removes_the_rows_of_replaced_timers_before_their_time(db, executor):
    def set_timers(tx):
        for index in range(300):
            tx.enqueue(b"mail", b"reminder", time.time() + 1e6, b"%d" % (index % 3))
        tx.cancel_message(b"mail", b"0")
        tx.enqueue(b"mail", b"anonymous", time.time() + 1e6)

    db.run(set_timers)
    executor.submit(db.consume, b"mail", log_message)
    wait_until(lambda: len(db.snapshot().get_range(b"mail", b"maim")) == 5, "the removal of the outdated rows")
