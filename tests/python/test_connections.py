import concurrent.futures
import os
import pathlib
import signal
import socket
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
    return subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize("addresses", ["", "host", "host:", ":1", "host:0", "host:65536", "127.0.0.1:15000,,"])
def test_rejects_malformed_address(addresses):
    with pytest.raises(tillerkv.InvalidArgumentError, match="address"):
        tillerkv.connect(addresses)


def test_one_live_address_is_enough(db, shared_cluster, unused_address):
    assert tillerkv.connect([unused_address, shared_cluster.node_addresses[1]]).run(increment) == 1


def test_unsent_commit_is_retryable_unless_the_caller_owns_its_id(unused_address):
    tx = tillerkv.connect(unused_address).begin(timeout=0.1)
    tx.set(b"key", b"")
    with pytest.raises(tillerkv.UnavailableError, match=unused_address) as raised:
        tx.commit()
    assert raised.value.is_retryable
    with pytest.raises(tillerkv.UnknownOutcomeError) as raised:
        tx.commit(client_id=b"id", sequence=7)
    assert (raised.value.is_retryable, raised.value.client_id, raised.value.sequence) == (False, b"id", 7)


def test_rejects_another_cluster(shared_cluster):
    with pytest.raises(tillerkv.WrongClusterError, match="other-cluster"):
        tillerkv.connect(shared_cluster.addresses, cluster_id="other-cluster").snapshot()


def test_rejects_another_protocol(unused_address):
    host, port = unused_address.split(":")
    with socket.create_server((host, int(port) + 1)) as server, concurrent.futures.ThreadPoolExecutor() as executor:
        with tillerkv.connect(f"{host}:{int(port) + 1}") as db:
            snapshot = executor.submit(db.snapshot)
            server.settimeout(0.05)
            connections = []
            while not snapshot.done():
                try:
                    connections.append(server.accept()[0])
                    connections[-1].sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")
                except OSError:
                    continue
        for connection in connections:
            connection.close()
    assert isinstance(snapshot.exception(), tillerkv.ProtocolError)


def test_close_ends_calls_in_progress(unused_address):
    db = tillerkv.connect(unused_address)
    threading.Timer(0.05, db.close).start()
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
