"""With gevent's patches, a blocking call lets other greenlets run."""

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
