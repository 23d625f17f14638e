"""What only the blocking Python interface has. tests/conformance covers the operations."""

import concurrent.futures
import os
import pathlib
import pickle
import signal
import subprocess
import sys
import threading

import pytest

import tillerkv


def increment(tx):
    count = int(tx.get(b"count") or 0) + 1
    tx.set(b"count", b"%d" % count)
    return count


def run_script(script):
    environment = os.environ | {"PYTHONPATH": str(pathlib.Path(tillerkv.__file__).parents[1])}
    # From 3.12 on, Python warns about a fork in a process with threads.
    command = [sys.executable, "-W", "ignore:This process", "-c", script]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)


def test_close_ends_calls_in_progress(unused_address):
    db = tillerkv.connect(unused_address)
    threading.Timer(0.05, db.close, [0]).start()
    for _ in range(2):
        with pytest.raises(tillerkv.ClosedError):
            db.run(increment, timeout=float("inf"))


def test_signal_interrupts_a_wait(unused_address):
    result = run_script(
        f"""
import os, signal, threading, tillerkv
signal.signal(signal.SIGINT, signal.default_int_handler)
db = tillerkv.connect("{unused_address}")
threading.Thread(target=lambda: db.snapshot(timeout=1000), daemon=True).start()
try:
    threading.Timer(0.1, os.kill, [os.getpid(), signal.SIGINT]).start()
    db.run(lambda tx: tx.get(b"key"), timeout=1000)
except KeyboardInterrupt:
    print("interrupted")
"""
    )
    assert (result.returncode, result.stdout, result.stderr) == (0, "interrupted\n", "")


def test_forked_child_reconnects_under_new_client_ids(db, shared_cluster):
    result = run_script(
        f"""
import os, sys, tillerkv
db = tillerkv.connect("{shared_cluster.addresses}")
def print_client_id():
    with db.begin() as tx:
        tx.add(b"count", 1)
    print(tx.commit_id.client_id, flush=True)
print_client_id()
inherited_snapshot = db.snapshot()
if os.fork() == 0:
    try:
        inherited_snapshot.get(b"count")
    except tillerkv.ClosedError:
        print_client_id()
    sys.exit()
assert os.wait()[1] == 0
print_client_id()
"""
    )
    assert (result.returncode, result.stderr) == (0, "")
    parent_id, child_id, later_parent_id = result.stdout.splitlines()
    assert parent_id == later_parent_id != child_id
    assert db.snapshot().get(b"count") == (3).to_bytes(8, "little")


def test_watch_from_before_a_fork_fails_in_the_child(db, shared_cluster):
    result = run_script(
        f"""
import os, signal, tillerkv
watch = tillerkv.connect("{shared_cluster.addresses}").snapshot().watch(b"key", timeout=1000)
if os.fork() == 0:
    signal.alarm(60)
    try:
        watch.wait()
    except tillerkv.ClosedError:
        os._exit(0)
    os._exit(1)
assert os.wait()[1] == 0
"""
    )
    assert (result.returncode, result.stderr) == (0, "")


def test_close_releases_the_gil(unused_address):
    result = run_script(
        f"""
import sys, threading, time, tillerkv
db = tillerkv.connect("{unused_address}")
sys.setswitchinterval(1000)  # The second thread then runs only if the first releases the GIL.
is_released = threading.Event()
results = []
threading.Thread(target=lambda: results.append(is_released.wait())).start()
is_released.set()
deadline = time.monotonic() + 60
while not results and time.monotonic() < deadline:
    db.close()
assert results
"""
    )
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_run_applies_once_when_its_only_given_node_fails(disposable_cluster, signal_number):
    tillerkv.connect(disposable_cluster.addresses).snapshot()
    leader_address = disposable_cluster.get_leader_address()
    db = tillerkv.connect(leader_address)

    def run_increment(index):
        if index == 300:
            disposable_cluster.send_signal([leader_address], signal_number)
        return db.run(increment, timeout=120)

    try:
        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            assert sorted(executor.map(run_increment, range(400))) == list(range(1, 401))
    finally:
        if signal_number == signal.SIGSTOP:
            disposable_cluster.send_signal([leader_address], signal.SIGCONT)


def test_reads_need_no_leader(disposable_cluster):
    db = tillerkv.connect(disposable_cluster.addresses)
    with db.begin() as tx:
        tx.set(b"key", b"value")
    for address in disposable_cluster.get_table_addresses()[1:]:
        # The remaining replica may lag, so the commit must reach it first.
        with disposable_cluster.pause_servers([address]):
            db.run(increment)
    disposable_cluster.send_signal(disposable_cluster.get_table_addresses()[1:], signal.SIGKILL)
    assert db.snapshot(version=tx.commit()).get(b"key") == b"value"
    assert db.snapshot(allow_stale=True).get(b"key") == b"value"
    with pytest.raises(tillerkv.Error) as raised:
        db.snapshot(timeout=1)
    assert raised.value.is_retryable


@pytest.mark.parametrize("has_session", [False, True])
def test_threads_increment_one_hot_key(db, client_id, has_session):
    source = db.open_session(client_id) if has_session else db
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        assert sorted(executor.map(lambda _: source.run(increment, timeout=120), range(200))) == list(range(1, 201))
    statistics = db.get_statistics()
    assert statistics.commit_attempt_count == statistics.commit_count + statistics.abort_count


def test_context_managers_commit_and_close(db):
    with db.begin() as tx:
        increment(tx)
    with pytest.raises(LookupError), db.begin() as tx:
        increment(tx)
        raise LookupError
    with db.snapshot() as snapshot:
        assert snapshot.get(b"count") == b"1"
    with pytest.raises(tillerkv.ClosedError):
        snapshot.get(b"count")


def test_error_can_be_pickled(db, client_id):
    db.acknowledge_outcomes(client_id, 1)
    with pytest.raises(tillerkv.OutcomeDiscardedError) as raised:
        db.get_outcome(client_id, 1)
    error = pickle.loads(pickle.dumps(raised.value))
    assert (type(error), error.client_id, error.sequence) == (tillerkv.OutcomeDiscardedError, client_id, 1)


@pytest.mark.parametrize(
    "call, error_class",
    [
        (lambda db: db.begin().get("text"), TypeError),
        (lambda db: db.begin().get_many(b"key"), TypeError),
        (lambda db: db.begin().get_range(b"a", b"b", limit=-1), tillerkv.InvalidArgumentError),
        (lambda db: db.begin().add(b"key", 2**63), tillerkv.InvalidArgumentError),
        (lambda db: db.begin().add(b"key", 1.5), TypeError),
        (lambda db: db.begin(timeout=float("nan")), tillerkv.InvalidArgumentError),
    ],
)
def test_rejects_invalid_argument(db, call, error_class):
    with pytest.raises(error_class):
        call(db)


def test_watch_quota_is_freed_by_garbage_collection(db):
    snapshot = db.snapshot()
    key = bytes(10_000)
    # The bounds of a watched key are the key and its successor.
    watches = [snapshot.watch(key, timeout=600) for _ in range(64 * 2**20 // (2 * len(key) + 1))]
    with pytest.raises(tillerkv.OverloadedError, match=f"{len(watches)} watches"):
        snapshot.watch(key).wait()
    watches.pop()
    watches.append(snapshot.watch(key, timeout=600))
    db.run(lambda tx: tx.set(key, b""))
    assert all(watch.wait() > snapshot.version for watch in watches)


def test_submitted_call_from_before_a_fork_fails_in_the_child(db, shared_cluster, client_id):
    result = run_script(
        f"""
import contextlib, os, signal, threading, tillerkv
session = tillerkv.connect("{shared_cluster.addresses}").open_session({client_id!r}, cache_ranges=[(b"a", b"b")])
has_forked, callback_arguments = threading.Event(), []
futures = [session.submit(lambda tx: has_forked.wait(), timeout=1000) for _ in range(2)]
futures[0].add_done_callback(callback_arguments.append)
if os.fork() == 0:
    signal.alarm(60)
    assert all(isinstance(future.exception(0), tillerkv.ClosedError) for future in futures)
    with contextlib.suppress(tillerkv.ClosedError):
        session.close(timeout=1000)
    os._exit(len(callback_arguments))
has_forked.set()
assert os.wait()[1] == 0
assert all(future.result() for future in futures)
"""
    )
    assert (result.returncode, result.stderr) == (0, "")


def test_fork_inside_submit_does_not_block_the_close_of_the_child(db, shared_cluster, client_id):
    result = run_script(
        f"""
import contextlib, os, signal, sys, tillerkv
session = tillerkv.connect("{shared_cluster.addresses}").open_session({client_id!r})
statuses = []
def fork_at_line(frame, event, argument):
    if frame.f_code.co_name not in ("submit", "start_call"):
        return None
    if os.fork() == 0:
        signal.alarm(60)
        with contextlib.suppress(tillerkv.ClosedError):
            session.close(timeout=1000)
        os._exit(0)
    statuses.append(os.wait()[1])
    assert statuses[-1] == 0
    return fork_at_line
sys.settrace(fork_at_line)
session.submit(lambda tx: None, timeout=1000).result()
assert len(statuses) > 10
"""
    )
    assert (result.returncode, result.stderr) == (0, "")


def test_row_iterator_repeats_its_error(db):
    db.run(lambda tx: [tx.set(b"%04d" % index, b"") for index in range(1000)])
    with db.snapshot() as snapshot:
        rows = snapshot.iterate_range(b"0", b"1")
        next(rows)
    for _ in range(2):
        with pytest.raises(tillerkv.ClosedError):
            list(rows)


def test_record_of_a_cancelled_submit_has_its_outcome(db, client_id):
    outcomes, is_released = [], threading.Event()
    with db.open_session(client_id, cache_ranges=[(b"a", b"z")]) as session:
        session.submit(lambda tx: is_released.wait(120), timeout=120)
        for index in range(100):
            record = tillerkv.RunRecord()
            future = session.submit(increment, record=record)
            if index % 2:
                future.add_done_callback(lambda _: outcomes.append(record.is_committed))
            outcomes.append(future.cancel() and record.is_committed)
        is_released.set()
    assert outcomes == [False] * 150
