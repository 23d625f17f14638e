import contextlib
import itertools
import os
import pathlib
import signal
import socket
import subprocess
import sys

import pytest
from local_cluster import wait_until

import tillerkv

EXAMPLE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "examples"


def start_example(path, *arguments, **options):
    environment = os.environ | {"PYTHONPATH": str(pathlib.Path(tillerkv.__file__).parents[1])}
    command = [sys.executable, EXAMPLE_DIRECTORY / path, *arguments]
    return subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, **options
    )


def expect_single_sword(process):
    output, errors = process.communicate(timeout=120)
    assert (process.returncode, errors) == (0, ""), output
    assert "The sword exists exactly once" in output


def test_trade_survives_the_loss_of_the_leader(disposable_cluster):
    process = start_example("trade.py", disposable_cluster.addresses, "2")
    assert process.stdout.readline().startswith("trade 1: alice -> bob")
    disposable_cluster.send_signal([disposable_cluster.get_leader_address()], signal.SIGKILL)
    expect_single_sword(process)


class ArcadeEngine:
    request_numbers = itertools.count()

    def __init__(self, addresses, name, lease_ttl, cleanup):
        self.process = cleanup.enter_context(start_example("arcade/engine.py", addresses, name, str(lease_ttl)))
        cleanup.callback(self.process.kill)
        connection = cleanup.enter_context(
            socket.create_connection(self.process.stdout.readline().strip().split(":"), timeout=120)
        )
        self.requests = cleanup.enter_context(connection.makefile("w", encoding="utf-8"))
        self.replies = cleanup.enter_context(connection.makefile("r", encoding="utf-8"))

    def send_request(self, player, command, number=None):
        print(player, number or next(self.request_numbers), command, file=self.requests, flush=True)

    def call(self, *request):
        self.send_request(*request)
        return self.replies.readline().strip()


@pytest.fixture
def start_engine(db, shared_cluster):
    with contextlib.ExitStack() as cleanup:
        # Only an engine whose lease must expire needs a TTL that a stall of the machine could exceed.
        yield lambda name="north", lease_ttl=60: ArcadeEngine(shared_cluster.addresses, name, lease_ttl, cleanup)
    # The engines of the next test would take these actors over.
    for lease in db.list_leases():
        if lease.name.startswith(b"arcade/"):
            db.revoke_lease(lease.id)
            for client_id in db.list_sessions(lease.id):
                db.open_session(client_id)


def read_rows(db, prefix):
    return db.snapshot().get_range(*tillerkv.get_prefix_range(prefix))


def test_arcade_survives_the_loss_of_every_engine_and_of_the_leader(disposable_cluster):
    process = start_example("arcade/play.py", disposable_cluster.addresses)
    assert process.stdout.readline().startswith("kill -9 of engine north")
    disposable_cluster.send_signal([disposable_cluster.get_leader_address()], signal.SIGKILL)
    output, errors = process.communicate(timeout=120)
    assert (process.returncode, errors) == (0, ""), output
    assert output.count("kill -9") == 2 and "exists exactly once" in output


def test_paused_arcade_engine_cannot_duplicate_an_item(db, start_engine):
    new, old = start_engine("south"), start_engine("north", lease_ttl=0.5)
    assert (old.call("alice", "mint sword"), new.call("alice", "list")) == ("ok", "retry")
    old.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, old.process.pid, os.WSTOPPED)
    old.send_request("alice", "give sword carol", 10**9)
    wait_until(lambda: (owner := db.get_owner(b"arcade/alice/")) and owner.name == b"arcade/south", "the takeover")
    assert new.call("alice", "give sword bob") == "ok"
    old.process.send_signal(signal.SIGCONT)
    assert "stopped" in old.process.stdout.readline()
    assert old.process.wait(timeout=120) == 0
    assert [key[:16] for key, value in read_rows(db, b"arcade/") if b"sword" in key + value] == [b"arcade/bob/mail/"]


def test_repeated_arcade_request_takes_effect_once(start_engine):
    assert start_engine().call("alice", "mint sword", 1) == "ok"
    restarted = start_engine()
    assert restarted.call("alice", "mint sword", 1) in ("ok", "retry")
    assert wait_until(lambda: restarted.call("alice", "list", 2).removeprefix("retry"), "a reply") == 'ok {"sword": 1}'


def test_arcade_actor_cannot_give_an_item_that_an_operator_removed(db, start_engine):
    engine = start_engine()
    assert engine.call("alice", "mint sword") == "ok"
    db.run(lambda tx: tx.clear(b"arcade/alice/item/sword"))
    assert engine.call("alice", "give sword bob").startswith("refused")
    assert read_rows(db, b"arcade/bob/") == []


def test_arcade_player_keeps_a_gift_to_itself(start_engine):
    engine = start_engine()
    replies = [engine.call("alice", command) for command in ("mint sword", "give sword alice", "list")]
    assert replies == ["ok", "ok", 'ok {"sword": 1}']


def test_arcade_actor_executes_pipelined_commands_in_order(db, start_engine):
    engine = start_engine()
    for command in ["mint sword", "give sword bob", "give sword bob"] * 100:
        engine.send_request("alice", command)
    replies = ["ok\n", "ok\n", "refused: the inventory has no sword\n"]
    assert list(itertools.islice(engine.replies, 300)) == replies * 100
    assert len(read_rows(db, b"arcade/bob/")) == 100


def test_arcade_actor_keeps_every_item_with_the_same_name(db, start_engine):
    mail_count = 1001  # More than one batch of the actor.
    engine = start_engine()
    assert engine.call("alice", "mint sword") == "ok"
    db.run(lambda tx: [tx.append_row(b"arcade/alice/mail/", b"sword") for _ in range(mail_count)])
    wait_until(lambda: not read_rows(db, b"arcade/alice/mail/"), "the delivery")
    replies = [engine.call("alice", "give sword bob") for _ in range(mail_count + 2)]
    assert replies.count("ok") == mail_count + 1
    assert [value for _, value in read_rows(db, b"arcade/bob/")] == [b"sword"] * (mail_count + 1)


def test_arcade_actor_refuses_a_recipient_whose_client_id_would_be_too_long(start_engine):
    engine = start_engine()
    assert engine.call("alice", "mint sword") == "ok"
    assert engine.call("alice", "give sword " + 100 * "\u5263").startswith("refused")
    assert engine.call("alice", "list") == 'ok {"sword": 1}'


def test_idle_arcade_engine_stops_when_its_lease_ends(db, start_engine):
    engine = start_engine()
    db.open_lease(b"arcade/north")
    assert engine.process.communicate(timeout=120) == (
        "stopped: the lease has ended, and other engines take over the actors\n",
        "",
    )
    assert engine.process.returncode == 0
