"""Moves alice's actor to a new process while the old one is paused. Both try to give her sword away; one succeeds.

Usage: migration.py [ADDRESSES]
"""

import contextlib
import os
import pathlib
import signal
import subprocess
import sys

import tillerkv

ADDRESSES = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7100,127.0.0.1:7101,127.0.0.1:7102"
ARCADE_RANGE = tillerkv.get_prefix_range(b"arcade/")


class ActorProcess:
    def __init__(self, player: str, cleanup: contextlib.ExitStack) -> None:
        command = [sys.executable, str(pathlib.Path(__file__).with_name("actor_server.py")), ADDRESSES, player]
        self.process = cleanup.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        cleanup.callback(self.process.kill)
        self.expect_event("started")

    def send_command(self, command: str) -> None:
        print(command, file=self.process.stdin, flush=True)

    def expect_event(self, expected_event: str) -> None:
        assert self.process.stdout
        event = self.process.stdout.readline().strip()
        print(f"[pid {self.process.pid}] {event}")
        if expected_event not in event:
            sys.exit(f"expected the event {expected_event!r}")


with tillerkv.connect(ADDRESSES) as db, contextlib.ExitStack() as cleanup:
    db.run(lambda tx: tx.clear_range(*ARCADE_RANGE))
    old_alice, bob, carol = (ActorProcess(player, cleanup) for player in ("alice", "bob", "carol"))
    bob.send_command("mint sword")
    bob.expect_event("minted sword")
    bob.send_command("give sword alice")
    bob.expect_event("gave sword")
    old_alice.expect_event("received sword")

    print("Pausing alice's process, with a gift to carol in its input, and starting another.")
    old_alice.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, old_alice.process.pid, os.WSTOPPED)
    old_alice.send_command("give sword carol")
    new_alice = ActorProcess("alice", cleanup)
    new_alice.send_command("give sword bob")
    new_alice.expect_event("gave sword")
    bob.expect_event("received sword")

    print("Resuming the old process, which has not learned of its successor.")
    old_alice.process.send_signal(signal.SIGCONT)
    old_alice.expect_event("stopped")

    rows = db.snapshot().get_range(*ARCADE_RANGE)
    assert rows == [(b"arcade/inventory/bob/sword", b"")], rows
    print("The sword exists exactly once, in bob's inventory.")
