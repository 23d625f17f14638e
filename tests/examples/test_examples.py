import os
import pathlib
import signal
import subprocess
import sys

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


def test_paused_arcade_actor_cannot_duplicate_an_item(shared_cluster):
    expect_single_sword(start_example("arcade/migration.py", shared_cluster.addresses))


def test_arcade_actor_cannot_give_an_item_that_an_operator_removed(db, shared_cluster):
    with start_example("arcade/actor_server.py", shared_cluster.addresses, "alice", stdin=subprocess.PIPE) as actor:
        assert "started" in actor.stdout.readline()
        print("mint sword", file=actor.stdin, flush=True)
        assert "minted sword" in actor.stdout.readline()
        db.run(lambda tx: tx.clear(b"arcade/inventory/alice/sword"))
        print("give sword bob", file=actor.stdin, flush=True)
        assert "refused" in actor.stdout.readline()
    assert db.snapshot().get_range(*tillerkv.get_prefix_range(b"arcade/")) == []


def test_arcade_actor_executes_pipelined_commands_in_order(db, shared_cluster):
    actor = start_example("arcade/actor_server.py", shared_cluster.addresses, "alice", stdin=subprocess.PIPE)
    output, errors = actor.communicate("mint sword\ngive sword bob\ngive sword bob\n" * 100, timeout=120)
    assert (actor.returncode, errors) == (0, "")
    events = ["alice minted sword", "alice gave sword to bob", "alice refused: the inventory has no sword"]
    assert output.splitlines()[1:] == events * 100
    assert len(db.snapshot().get_range(*tillerkv.get_prefix_range(b"arcade/"))) == 100


def test_arcade_actor_keeps_every_item_with_the_same_name(db, shared_cluster):
    mail_count = 1001  # More than one batch of the actor.
    db.run(lambda tx: [tx.append_row(b"arcade/mailbox/alice/", b"sword") for _ in range(mail_count)])
    with start_example("arcade/actor_server.py", shared_cluster.addresses, "alice", stdin=subprocess.PIPE) as actor:
        assert "started" in actor.stdout.readline()
        for _ in range(mail_count):
            assert "received sword" in actor.stdout.readline()
        output, errors = actor.communicate("mint sword\n" * 2 + "give sword bob\n" * (mail_count + 3), timeout=120)
    assert (actor.returncode, errors, output.count("refused")) == (0, "", 1)
    rows = db.snapshot().get_range(*tillerkv.get_prefix_range(b"arcade/"))
    assert [value for _, value in rows] == [b"sword"] * (mail_count + 2)


def test_arcade_actor_refuses_a_recipient_whose_client_id_would_be_too_long(db, shared_cluster):
    actor = start_example(
        "arcade/actor_server.py", shared_cluster.addresses, "alice", stdin=subprocess.PIPE, encoding="utf-8"
    )
    output, errors = actor.communicate("mint sword\ngive sword " + 100 * "\u5263" + "\n", timeout=120)
    assert (actor.returncode, errors, output.count("refused")) == (0, "", 1)
    assert db.snapshot().get_range(b"", b"\xff") == [(b"arcade/inventory/alice/sword", b"")]


def test_idle_arcade_actor_stops_when_it_is_fenced(db, shared_cluster):
    with start_example("arcade/actor_server.py", shared_cluster.addresses, "alice", stdin=subprocess.PIPE) as actor:
        assert "started" in actor.stdout.readline()
        db.open_session(b"arcade/alice")
        assert "stopped" in actor.stdout.readline()
        assert actor.wait(timeout=120) == 0
