import concurrent.futures
import functools
import itertools
import random
import signal
import threading

import pytest

import tillerkv

CACHED_RANGE = (b"cached/", b"cached0")
COUNT_KEY = b"cached/count"
TIMEOUT = 60
# For a call that must reach a state before its timeout. The next is used only if the machine was too slow for that.
INCREASING_TIMEOUTS = (0.2, 1, 4, 16)


@pytest.fixture
def session(db, client_id):
    return db.open_session(client_id, cache_ranges=[CACHED_RANGE])


def decode_integer(value):
    return int.from_bytes(value or b"", "little")


def encode_integer(number):
    return number.to_bytes(8, "little")


def increment_count(tx):
    count = decode_integer(tx.get(COUNT_KEY)) + 1
    tx.set(COUNT_KEY, encode_integer(count))
    return count


def read_count(db):
    return decode_integer(db.snapshot().get(COUNT_KEY))


def get_results(futures):
    return [future.result(TIMEOUT) for future in futures]


class BlockedCall:
    """Submits `function`, whose first attempt does not return until `release_function` is called."""

    def __init__(self, session, function, timeout=TIMEOUT):
        self.is_released = threading.Event()
        has_started = threading.Event()

        def call_and_wait(tx):
            result = function(tx)
            has_started.set()
            assert self.is_released.wait(TIMEOUT)
            return result

        self.future = session.submit(call_and_wait, timeout)
        assert has_started.wait(TIMEOUT)

    def release_function(self):
        self.is_released.set()
        return self.future


def test_calls_execute_in_call_order(db, session):
    assert get_results([session.submit(increment_count) for _ in range(100)]) == list(range(1, 101))
    assert (session.run(increment_count), read_count(db)) == (101, 101)
    assert db.get_statistics().abort_count == 0


def test_functions_run_without_the_servers_up_to_the_pipeline_depth(db, shared_cluster, client_id):
    db.run(lambda tx: tx.set(b"cached/item", b"sword"))
    session = db.open_session(client_id, cache_ranges=[CACHED_RANGE], pipeline_depth=4)
    attempts = []
    has_finished = threading.Semaphore(0)

    def read_and_increment(tx):
        attempts.append((tx.get_range(b"cached/i", b"cached/j"), increment_count(tx)))
        has_finished.release()

    with shared_cluster.pause_servers(shared_cluster.node_addresses):
        futures = [session.submit(read_and_increment, TIMEOUT) for _ in range(6)]
        assert all(has_finished.acquire(timeout=TIMEOUT) for _ in range(4))
        assert not has_finished.acquire(timeout=0.1)
        assert attempts == [([(b"cached/item", b"sword")], count) for count in (1, 2, 3, 4)]
        assert not any(future.done() for future in futures)
    get_results(futures)
    assert read_count(db) == 6


class ModelTransaction:
    """The operations of `generate_program` on a dictionary. An appended row appears only at the commit."""

    def __init__(self, rows, index):
        self.rows = rows
        self.index = index
        self.appended_rows = {}

    def get(self, key):
        return self.rows.get(key)

    def get_range(self, begin, end, limit, reverse):
        return sorted((row for row in self.rows.items() if begin <= row[0] < end), reverse=reverse)[: limit or None]

    def set(self, key, value):
        self.rows[key] = value

    def clear(self, key):
        self.rows.pop(key, None)

    def clear_range(self, begin, end):
        for key, _ in self.get_range(begin, end, 0, False):
            del self.rows[key]

    def add(self, key, delta):
        self.rows[key] = encode_integer(decode_integer(self.rows.get(key)) + delta)

    def append_row(self, prefix, value):
        self.appended_rows[prefix + b"%06d%06d" % (self.index, len(self.appended_rows))] = value


def generate_program(generator):
    """Returns (method, arguments) pairs on keys before, inside and after CACHED_RANGE."""
    keys = [prefix + suffix for prefix in (b"b/", b"cached/", b"d/") for suffix in (b"a", b"f", b"k", b"n", b"z")]
    operations = []
    for _ in range(generator.randint(1, 5)):
        key, value = generator.choice(keys), encode_integer(generator.randrange(1000))
        begin, end = sorted(generator.sample(keys, 2))
        range_read = ("get_range", (begin, end, generator.choice([0, 1, 3]), generator.random() < 0.5))
        choices = [("get", (key,)), range_read, ("set", (key, value))] * 2
        choices += [("clear", (key,)), ("add", (key, 3)), ("clear_range", (begin, end))]
        operations.append(generator.choice(choices))
    if generator.random() < 0.3:
        operations.append(("append_row", (generator.choice([b"cached/log/", b"d/log/"]), value)))
    return operations


def remove_versionstamps(rows):
    return [(key.partition(b"/log/")[0], value) for key, value in rows]


def run_program(program, tx):
    results = [getattr(tx, method)(*arguments) for method, arguments in program]
    return [remove_versionstamps(result) if isinstance(result, list) else result for result in results]


@pytest.mark.parametrize("cache_memory_bytes", [None, 1], ids=["cached", "over_the_memory_limit"])
def test_random_pipelines_match_a_model(db, connect, shared_cluster, client_id, cache_memory_bytes):
    seed = random.randrange(2**32)
    print(f"seed {seed}")
    generator = random.Random(seed)
    rows = {key: encode_integer(7) for key in (b"b/f", b"cached/a", b"cached/k", b"cached/z", b"d/n")}
    db.run(lambda tx: [tx.set(*row) for row in rows.items()])
    database = connect(shared_cluster.addresses, cache_memory_bytes=cache_memory_bytes)
    session = database.open_session(client_id, cache_ranges=[CACHED_RANGE, (b"cached/k", b"d/f")])
    programs = [generate_program(generator) for _ in range(150)]
    results = get_results([session.submit(functools.partial(run_program, program)) for program in programs])
    for index, program in enumerate(programs):
        model = ModelTransaction(rows, index)
        assert results[index] == run_program(program, model), f"program {index}: {program}"
        rows.update(model.appended_rows)
    assert remove_versionstamps(db.snapshot().get_range(b"", b"\xff")) == remove_versionstamps(sorted(rows.items()))


def test_range_that_outgrows_the_memory_limit_stays_readable(db, connect, shared_cluster, client_id):
    database = connect(shared_cluster.addresses, cache_memory_bytes=100_000)
    session = database.open_session(client_id, cache_ranges=[CACHED_RANGE])
    rows = [(b"cached/%d" % index, bytes([index]) * 30_000) for index in range(8)]
    for index, row in enumerate(rows):
        (db if index % 2 else session).run(lambda tx: tx.set(*row))
        assert session.run(lambda tx: tx.get_range(*CACHED_RANGE)) == rows[: index + 1]
    db.run(lambda tx: tx.clear_range(*CACHED_RANGE))
    assert session.run(lambda tx: tx.get_range(*CACHED_RANGE)) == []


def test_call_sees_every_acknowledged_write_from_outside(db, connect, shared_cluster, session):
    writer = connect(shared_cluster.node_addresses[-1])

    def require_gold(tx):
        if tx.get(b"cached/gold") is None:
            raise LookupError("not enough gold")
        tx.clear(b"cached/gold")

    for count in range(1, 11):
        writer.run(lambda tx: tx.add(COUNT_KEY, 1))
        assert session.run(lambda tx: tx.get(COUNT_KEY)) == encode_integer(count)
        writer.run(lambda tx: tx.append_row(b"cached/mail/", b"letter"))
        assert len(session.run(lambda tx: tx.get_range(b"cached/mail/", b"cached/mail0"))) == count
        writer.run(lambda tx: tx.set(b"cached/gold", b"1"))
        session.run(require_gold)
        with pytest.raises(LookupError):
            session.run(require_gold)
    writer.run(lambda tx: tx.clear_range(b"c", b"d"))
    assert session.run(lambda tx: tx.get_range(*CACHED_RANGE)) == []


def test_own_add_does_not_hide_one_from_outside(db, session):
    call = BlockedCall(session, lambda tx: tx.add(COUNT_KEY, 1))
    later_future = session.submit(increment_count)
    db.run(lambda tx: tx.add(COUNT_KEY, 10))
    get_results([call.release_function()])
    assert later_future.result(TIMEOUT) == read_count(db) == 12


def test_rejection_runs_that_call_and_the_later_ones_again_in_order(db, session):
    call = BlockedCall(session, increment_count)
    futures = [session.submit(increment_count) for _ in range(20)]
    db.run(lambda tx: tx.set(COUNT_KEY, encode_integer(100)))
    assert get_results([call.release_function(), *futures]) == list(range(101, 122))
    assert read_count(db) == 121


def test_failed_call_writes_nothing_and_the_later_ones_continue(db, session):
    def raise_after_write(tx):
        increment_count(tx)
        raise LookupError

    def write_too_much(tx):
        increment_count(tx)
        for index in range(11):
            tx.set(b"cached/%d" % index, bytes(1 << 20))

    functions = [increment_count, raise_after_write, increment_count, write_too_much, increment_count]
    futures = [session.submit(function) for function in functions]
    assert get_results(futures[::2]) == [1, 2, 3]
    assert [type(future.exception(TIMEOUT)) for future in futures[1::2]] == [LookupError, tillerkv.TooLargeError]
    assert db.snapshot().get_range(*CACHED_RANGE) == [(COUNT_KEY, encode_integer(3))]


@pytest.mark.parametrize("function", [lambda tx: None, lambda tx: tx.get(COUNT_KEY), increment_count, lambda tx: 1 / 0])
def test_fenced_session_fails_every_call(db, session, client_id, function):
    session.run(increment_count)
    successor = db.open_session(client_id, cache_ranges=[CACHED_RANGE])
    for future in [session.submit(function), session.submit(function)]:
        assert isinstance(future.exception(TIMEOUT), tillerkv.SessionFencedError)
    with pytest.raises(tillerkv.SessionFencedError) as raised:
        session.run(function)
    assert not raised.value.is_retryable
    assert successor.run(increment_count) == read_count(db) == 2


def test_fence_splits_a_pipeline_into_committed_and_fenced_calls(db, session, client_id):
    futures = [session.submit(increment_count) for _ in range(100)]
    futures[10].result(TIMEOUT)
    successor = db.open_session(client_id, cache_ranges=[CACHED_RANGE])
    count = successor.run(increment_count) - 1
    assert get_results(futures[:count]) == list(range(1, count + 1))
    assert all(isinstance(future.exception(TIMEOUT), tillerkv.SessionFencedError) for future in futures[count:])
    assert read_count(db) == count + 1


@pytest.mark.parametrize("cache_ranges", [[], [CACHED_RANGE]], ids=["uncached", "cached"])
def test_wait_until_fenced(db, client_id, cache_ranges):
    session = db.open_session(client_id, cache_ranges=cache_ranges)
    with pytest.raises(tillerkv.RequestTimeoutError):
        session.wait_until_fenced(timeout=0.05)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        waiting = executor.submit(session.wait_until_fenced, TIMEOUT)
        assert session.run(increment_count) == 1
        assert not waiting.done()
        successor = db.open_session(client_id, cache_ranges=cache_ranges)
        waiting.result(TIMEOUT)
        session.wait_until_fenced()
        with pytest.raises(tillerkv.SessionFencedError):
            session.run(lambda tx: None)

        waiting = executor.submit(successor.wait_until_fenced, TIMEOUT)
        assert successor.run(increment_count) == 2
        successor.close()
        assert isinstance(waiting.exception(TIMEOUT), tillerkv.ClosedError)


def test_timeout_covers_the_wait_for_earlier_calls(db, session):
    call = BlockedCall(session, increment_count)
    attempts = []
    with pytest.raises(tillerkv.RequestTimeoutError) as raised:
        session.run(attempts.append, timeout=0.05)
    assert raised.value.is_retryable
    assert get_results([call.release_function(), session.submit(increment_count)]) == [1, 2]
    assert attempts == []


def test_function_that_exceeds_its_timeout_blocks_no_later_call_and_writes_nothing(db, session):
    has_written, is_released = threading.Event(), threading.Event()

    def write_and_wait(tx):
        tx.add(COUNT_KEY, 100)
        has_written.set()
        assert is_released.wait(TIMEOUT)

    futures = []
    for timeout in INCREASING_TIMEOUTS:
        futures.append(session.submit(write_and_wait, timeout))
        assert session.run(increment_count) == len(futures)
        if has_written.is_set():
            break
    is_released.set()
    assert has_written.is_set()
    assert all(future.exception(TIMEOUT).is_retryable for future in futures)
    assert session.run(increment_count) == read_count(db) == len(futures) + 1


def test_timeout_of_a_pending_commit_is_an_unknown_outcome_only_with_writes(db, shared_cluster, session, client_id):
    def read_count_key(tx):
        tx.get(COUNT_KEY)

    for initial_count, timeout in enumerate(INCREASING_TIMEOUTS[1:]):
        with shared_cluster.pause_servers(shared_cluster.node_addresses):
            futures = [session.submit(function, timeout) for function in (increment_count, read_count_key)]
            later_future = session.submit(increment_count, TIMEOUT)
            write_error, read_error = (future.exception(TIMEOUT) for future in futures)
        count = later_future.result(TIMEOUT)
        if not isinstance(write_error, tillerkv.RequestTimeoutError):
            break
        # The timeout has expired before the commit started.
        assert count == initial_count + 1
    assert isinstance(write_error, tillerkv.UnknownOutcomeError)
    assert (write_error.client_id, write_error.is_retryable, read_error.is_retryable) == (client_id, False, True)
    get_results([session.submit(increment_count) for _ in range(40)])
    session.close()
    assert db.get_outcome(client_id, write_error.sequence).is_committed == (count == initial_count + 2)
    assert read_count(db) == count + 40


def test_close_waits_for_the_earlier_calls_and_refuses_later_ones(db, session):
    futures = [session.submit(increment_count) for _ in range(40)]
    session.close()
    assert read_count(db) == 40
    assert get_results(futures) == list(range(1, 41))
    with pytest.raises(tillerkv.ClosedError):
        session.run(increment_count)
    session.close()


def test_closing_the_database_with_timeout_zero_ends_the_queued_calls(connect, shared_cluster, db, client_id):
    database = connect(shared_cluster.addresses)
    session = database.open_session(client_id, cache_ranges=[CACHED_RANGE])
    call = BlockedCall(session, increment_count)
    queued_future = session.submit(increment_count)
    database.close(timeout=0)
    for future in (queued_future, call.release_function()):
        assert isinstance(future.exception(TIMEOUT), tillerkv.ClosedError)
    assert read_count(db) == 0


def test_commit_of_begin_joins_the_order_and_has_no_caller_owned_sequence(db, session, client_id):
    tx = session.begin()
    increment_count(tx)
    tx.commit()
    assert session.run(increment_count) == 2
    tx = session.begin()
    increment_count(tx)
    assert session.run(increment_count) == 3
    with pytest.raises(tillerkv.ConflictError):
        tx.commit()
    tx = session.begin()
    increment_count(tx)
    with pytest.raises(tillerkv.InvalidArgumentError):
        tx.commit(client_id=client_id, sequence=1)
    assert session.run(increment_count) == read_count(db) == 4


def test_watch_from_a_cached_read_sees_a_later_write(db, session):
    def increment_and_watch(tx):
        increment_count(tx)
        return tx.watch(COUNT_KEY, TIMEOUT)

    for function in (increment_and_watch, lambda tx: tx.watch(COUNT_KEY, TIMEOUT)):
        _, watch = get_results([session.submit(increment_count), session.submit(function)])
        tx = db.begin()
        tx.add(COUNT_KEY, 1)
        assert tx.commit() <= watch.wait()


@pytest.mark.parametrize(
    "options",
    [
        {"cache_ranges": [(b"b", b"a")]},
        {"cache_ranges": [(b"a", b"\xff\xff")]},
        {"cache_ranges": [(b"%d" % index, b"%d/" % index) for index in range(65)]},
        {"cache_ranges": [CACHED_RANGE], "pipeline_depth": 0},
        {"cache_ranges": [CACHED_RANGE], "pipeline_depth": 257},
    ],
)
def test_invalid_options_fence_nothing(db, session, client_id, options):
    with pytest.raises((tillerkv.InvalidArgumentError, tillerkv.TooLargeError)):
        db.open_session(client_id, **options)
    assert session.run(increment_count) == 1


def test_calls_apply_once_and_in_order_through_a_leader_pause_and_kill(connect, disposable_cluster, client_id):
    cluster = disposable_cluster
    database = connect(f"{cluster.get_leader_address()},{cluster.addresses}")
    session = database.open_session(client_id, cache_ranges=[CACHED_RANGE])
    indexes = itertools.count()
    futures = []

    def append_index(index, tx):
        count = increment_count(tx)
        tx.append_row(b"cached/log/", encode_integer(index))
        return count

    def submit_calls():
        futures.extend(session.submit(functools.partial(append_index, next(indexes)), TIMEOUT) for _ in range(60))
        futures[-50].result(TIMEOUT)

    def write_from_outside():
        writer.run(lambda tx: tx.add(COUNT_KEY, 1000), timeout=TIMEOUT)

    with tillerkv.connect(cluster.addresses) as writer:
        leader_address = cluster.get_leader_address()
        submit_calls()
        with cluster.pause_servers([leader_address]):
            write_from_outside()
            submit_calls()
            leader_address = cluster.get_leader_address()
        submit_calls()
        cluster.send_signal([leader_address], signal.SIGKILL)
        write_from_outside()
        submit_calls()
        assert [count % 1000 for count in get_results(futures)] == list(range(1, 241))
        assert session.run(increment_count) == read_count(writer) == 2241
        log = writer.snapshot().get_range(*tillerkv.get_prefix_range(b"cached/log/"))
        assert [decode_integer(value) for _, value in log] == list(range(240))
