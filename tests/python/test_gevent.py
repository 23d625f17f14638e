"""With gevent's patches, a blocking call lets other greenlets run."""

import pytest
from test_blocking import run_script


def test_greenlets_wait_concurrently(db, shared_cluster, client_id):
    result = run_script(
        f"""
import gevent.monkey
gevent.monkey.patch_all()
import os, tillerkv
db = tillerkv.connect("{shared_cluster.addresses}")
def add_one(tx):
    tx.add(b"count", 1)
def wait_for_writers():
    watcher = gevent.spawn(db.snapshot().watch(b"count", timeout=100).wait)
    writers = [gevent.spawn_later(0.1, db.run, add_one) for _ in range(2000)]
    gevent.joinall([watcher, *writers], raise_error=True)
wait_for_writers()
if (child_id := os.fork()) == 0:
    wait_for_writers()
    os._exit(0)
wait_for_writers()
assert os.waitpid(child_id, 0)[1] == 0
db.open_session({client_id!r}, cache_ranges=[(b"a", b"z")]).submit(add_one)
"""
    )
    assert (result.returncode, result.stderr) == (0, "")
    assert db.snapshot().get(b"count") == (6001).to_bytes(8, "little")


def test_pending_snapshot_lets_other_greenlets_run(unused_address):
    result = run_script(
        f"""
import gevent.monkey
gevent.monkey.patch_all()
import tillerkv
db = tillerkv.connect("{unused_address}")
gevent.spawn(db.close, 0)
try:
    db.snapshot(timeout=60)
except tillerkv.ClosedError:
    pass
"""
    )
    assert (result.returncode, result.stderr) == (0, "")


def test_calls_from_the_native_thread_pool_return(db, shared_cluster, client_id):
    result = run_script(
        f"""
import gevent.monkey
gevent.monkey.patch_all()
import faulthandler, tillerkv
faulthandler.dump_traceback_later(100, exit=True)
db, pool = tillerkv.connect("{shared_cluster.addresses}"), gevent.get_hub().threadpool
def add_one(tx):
    tx.add(b"count", 1)
session = pool.apply(lambda: db.open_session({client_id!r}, cache_ranges=[(b"a", b"z")]))
pool.apply(lambda: session.submit(add_one).result())
db.run(add_one)
pool.map(db.run, [add_one] * 200)
session.submit(add_one).result()
"""
    )
    assert (result.returncode, result.stderr) == (0, "")
    assert db.snapshot().get(b"count") == (203).to_bytes(8, "little")


def test_waiting_timer_fails_only_the_commit_of_a_transaction_that_it_holds(db, shared_cluster):
    result = run_script(
        f"""
import gevent.monkey
gevent.monkey.patch_all()
import threading, tillerkv
db = tillerkv.connect("{shared_cluster.addresses}")
for key in b"held", b"unrelated":
    try:
        with db.begin() as tx:
            tx.set(key, b"")
            timer = threading.Timer(3600, print, [tx if key == b"held" else None])
            timer.start()
    except tillerkv.InvalidArgumentError:
        pass
    finally:
        timer.cancel()
"""
    )
    assert (result.returncode, result.stderr) == (0, "")
    assert db.snapshot().get_range(b"a", b"z") == [(b"unrelated", b"")]


def test_scheduled_greenlet_fails_only_the_commit_of_a_transaction_that_it_holds(db, shared_cluster):
    result = run_script(
        f"""
import gevent.monkey
gevent.monkey.patch_all()
import gc, tillerkv
gc.disable()
db = tillerkv.connect("{shared_cluster.addresses}")
functions = {{
    b"spawned": lambda tx: gevent.spawn(gevent.sleep, 3600, tx),
    b"delayed": lambda tx: gevent.spawn_later(3600, lambda: tx.set(b"credit", b"")),
    b"joined": lambda tx: gevent.joinall([gevent.spawn(tx.get, b"key")]),
    b"killed": lambda tx: gevent.spawn_later(3600, print, tx).kill(),
    b"unrelated": lambda tx: gevent.spawn_later(3600, print),
}}
for key, function in functions.items():
    try:
        with db.begin() as tx:
            tx.set(key, b"")
            work = function(tx)
    except tillerkv.InvalidArgumentError:
        pass
"""
    )
    assert (result.returncode, result.stderr) == (0, "")
    assert [key for key, _ in db.snapshot().get_range(b"a", b"z")] == [b"joined", b"killed", b"unrelated"]


def test_commit_without_garbage_collection_visits_no_old_objects(db, shared_cluster):
    result = run_script(
        f"""
import gevent.monkey
gevent.monkey.patch_all()
import gc, tracemalloc, tillerkv
db = tillerkv.connect("{shared_cluster.addresses}")
gc.disable()
players = [[] for _ in range(500_000)]
tracemalloc.start()
with db.begin() as tx:
    tx.set(b"gold", b"5")
print(tracemalloc.get_traced_memory()[1])
"""
    )
    assert result.returncode == 0, result.stderr
    if (peak_size := int(result.stdout)) > 2_000_000:
        pytest.fail(f"the commit allocated {peak_size} bytes, as for a list of all objects")
