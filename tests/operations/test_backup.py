"""`tillerkv backup` and `tillerkv restore` against real clusters."""

import concurrent.futures
import dataclasses
import json
import os
import pathlib
import pty
import random
import shutil
import struct
import subprocess
import threading
import time

import pytest
from archive_support import is_restorable
from held_transfer import start_held_transfer
from local_cluster import LocalCluster, wait_until

import tillerkv

ACCOUNT_COUNT = 50
SEQUENCE_COUNT = 12  # More than a client row holds, so that outcomes overflow into rows of their own.
LARGE_ROWS = [(b"large/%03d" % index, random.Random(index).randbytes(200_000)) for index in range(100)]


def run_command(cluster, *arguments):
    """Returns the exit code and the JSON result."""
    result = subprocess.run(cluster.build_command(*arguments), capture_output=True, timeout=300)
    return result.returncode, json.loads(result.stdout)


def require_success(cluster, *arguments):
    exit_code, result = run_command(cluster, *arguments)
    assert exit_code == 0, result
    return result


def require_failure(cluster, *arguments):
    """Returns the error message."""
    exit_code, result = run_command(cluster, *arguments)
    assert exit_code != 0, result
    return result["error"]["message"]


def read_rows(cluster, begin=b"", end=b"\xff"):
    with tillerkv.connect(cluster.addresses) as db:
        return db.snapshot().get_range(begin, end)


def write_rows(db, rows):
    for key, value in rows:
        transaction = db.begin()
        transaction.set(key, value)
        transaction.commit()


def kill_leader(cluster):
    cluster.wait_until_healthy()
    leader = cluster.get_leader()
    leader.stop_process()
    return leader


def commit_increment(db, client_id, sequence):
    transaction = db.begin()
    transaction.add(b"count/" + client_id, 1)
    return transaction.commit(client_id=client_id, sequence=sequence)


@dataclasses.dataclass
class Backup:
    source: LocalCluster
    directory: pathlib.Path
    version: int
    rows: list
    commit_versions: list
    session_generation: int
    last_session_sequence: int


@pytest.fixture(scope="module")
def backup(start_shared_cluster, tmp_path_factory):
    source = start_shared_cluster()
    directory = tmp_path_factory.mktemp("backup")
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, [(b"", b""), (b"\xfe\xff", b"\x00"), *LARGE_ROWS])
        write_rows(db, [(b"player/%d/%d" % (player, item), b"old") for player in (1, 2, 10) for item in range(3)])
        commit_versions = [commit_increment(db, b"billing", sequence + 1) for sequence in range(SEQUENCE_COUNT)]
        db.acknowledge_outcomes(b"billing", 2)
        assert not db.get_outcome(b"billing", 100).is_committed
        db.open_session(b"actor")
        session = db.open_session(b"actor")
        session.run(lambda transaction: transaction.set(b"actor", b"state"))
        version = require_success(source, "backup", directory)["backup_version"]
        generation, last_sequence = session.generation, session.last_committed_sequence
    return Backup(source, directory, version, read_rows(source), commit_versions, generation, last_sequence)


@pytest.mark.parametrize("has_failover", [False, True])
def test_restore_preserves_rows_outcomes_and_sessions(backup, start_cluster, has_failover):
    target = start_cluster()
    target.wait_until_healthy()
    with tillerkv.connect(target.addresses) as db:
        require_success(target, "restore", backup.directory)
        if has_failover:
            kill_leader(target)
        assert db.snapshot().version > backup.version
        assert read_rows(target) == backup.rows
        with pytest.raises(tillerkv.TransactionTooOldError):
            db.snapshot(version=backup.version).get(b"count/billing")

        for sequence, version in list(enumerate(backup.commit_versions, 1))[2:]:
            assert db.get_outcome(b"billing", sequence).version == version
            assert commit_increment(db, b"billing", sequence) == version
        assert db.snapshot().get(b"count/billing") == struct.pack("<q", SEQUENCE_COUNT)
        with pytest.raises(tillerkv.OutcomeDiscardedError):
            commit_increment(db, b"billing", 2)
        with pytest.raises(tillerkv.AbortedError):
            commit_increment(db, b"billing", 100)
        assert commit_increment(db, b"billing", SEQUENCE_COUNT + 1) > backup.version

        with pytest.raises(tillerkv.AbortedError, match="has a session"):
            commit_increment(db, b"actor", 1)
        session = db.open_session(b"actor")
        assert session.generation > backup.session_generation + 2**40
        assert session.last_committed_sequence == backup.last_session_sequence
    assert "not empty" in require_failure(target, "restore", backup.directory)


def test_backup_under_load_outlasts_retention_and_failover(start_cluster, tmp_path):
    source = start_cluster("--table-arg=--version-retention=1", "--node-arg=--max-shard-mib=4")
    is_stopped = threading.Event()

    def transfer_gold(db, client_id):
        """Moves gold between keys on both sides of the large rows, and counts its commits."""
        sequence = 0
        while not is_stopped.is_set():
            sequence += 1
            transaction = db.begin()
            transaction.add(b"account/%d" % random.randrange(ACCOUNT_COUNT), -1)
            transaction.add(b"vault/%d" % random.randrange(ACCOUNT_COUNT), 1)
            transaction.add(b"count/" + client_id, 1)
            transaction.commit(client_id=client_id, sequence=sequence)

    client_ids = [b"client-%d" % index for index in range(4)]
    with tillerkv.connect(source.addresses) as db, concurrent.futures.ThreadPoolExecutor() as executor:
        write_rows(db, LARGE_ROWS)
        writers = [executor.submit(transfer_gold, db, client_id) for client_id in client_ids]
        try:
            wait_until(lambda: all(db.snapshot().get_many([b"count/" + name for name in client_ids])), "the load")
            with start_held_transfer(source, "backup", tmp_path / "backup") as process:
                kill_leader(source)
                source.wait_for_leader()
                # Only the backup's pin keeps its version through five retention periods of commits.
                time.sleep(5)
                process.release_transfer()
                assert process.wait() == 0
        finally:
            is_stopped.set()
        for writer in writers:
            writer.result()

    target = start_cluster()
    require_success(target, "restore", tmp_path / "backup")
    assert read_rows(target, b"large/", b"large0") == LARGE_ROWS

    def sum_values(prefix):
        return sum(struct.unpack("<q", value)[0] for _, value in read_rows(target, prefix, prefix + b"\xff"))

    assert sum_values(b"vault/") == -sum_values(b"account/") == sum_values(b"count/")
    with tillerkv.connect(target.addresses) as db:
        for client_id in client_ids:
            commit_count = sum_values(b"count/" + client_id)
            assert db.get_outcome(client_id, commit_count).is_committed
            assert not db.get_outcome(client_id, commit_count + 1).is_committed


def test_interrupted_restore_refuses_clients_until_repeated(backup, start_cluster, tmp_path):
    require_success(backup.source, "backup", tmp_path / "other")
    target = start_cluster()
    with start_held_transfer(target, "restore", backup.directory) as process:
        process.kill()
    for node in target.nodes:
        node.stop_process()
    for node in target.nodes:
        node.start_if_stopped()

    assert any("is incomplete" in problem for problem in target.wait_for_leader()["problems"])
    for arguments in (("get", ""), ("get", "", "--allow-stale"), ("set", "key", "value"), ("outcome", "billing", 5)):
        assert "is incomplete" in require_failure(target, *arguments, "--timeout", 3)
    assert "holds a part of backup" in require_failure(target, "restore", tmp_path / "other")

    with start_held_transfer(target, "restore", backup.directory) as process:
        target.get_leader().stop_process()
        process.release_transfer()
        assert process.wait() == 0
    assert read_rows(target) == backup.rows


def test_parts_of_a_restore_run_at_once(backup, start_cluster):
    target = start_cluster("--tables", 5)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        parts = [
            pool.submit(require_success, target, "restore", backup.directory, "--part", f"{index}/3")
            for index in range(3)
        ]
    assert any([part.result()["version"] for part in parts])
    assert read_rows(target) == backup.rows


def test_aborted_prefix_restore_keeps_the_rows(backup, start_cluster):
    target = start_cluster()
    require_success(target, "set", "large/000", "live")
    command = ["restore", backup.directory, "--prefix", "large/"]
    with start_held_transfer(target, *command, "--yes", "--force"):
        assert "are reserved" in require_failure(target, "set", "large/000", "rejected")
    require_success(target, *command, "--abort")
    require_success(target, "set", "large/001", "later")
    assert read_rows(target) == [(b"large/000", b"live"), (b"large/001", b"later")]


def test_restore_refuses_damaged_backup_and_used_cluster(backup, start_cluster, tmp_path):
    target = start_cluster()

    def flip_bit(path, offset):
        content = bytearray(path.read_bytes())
        content[offset] ^= 1
        path.write_bytes(content)

    damages = [
        (lambda paths: flip_bit(paths[1], -1), "is damaged"),
        (lambda paths: flip_bit(paths[-1], -1), "is damaged"),
        (lambda paths: flip_bit(paths[-1], 8), "format version"),
        (lambda paths: paths[1].write_bytes(paths[1].read_bytes()[:-1]), "is damaged"),
        (lambda paths: paths[1].write_bytes(b""), "invalid size"),
        (lambda paths: shutil.copy(paths[0], paths[1]), "not the file that the manifest lists"),
        (lambda paths: paths[1].unlink(), "No such file"),
        (lambda paths: paths[-1].unlink(), "has no manifest"),
    ]
    for damage_files, expected_message in damages:
        directory = shutil.copytree(backup.directory, tmp_path / "damaged")
        damage_files(sorted(directory.iterdir()))  # The manifest is last.
        assert expected_message in require_failure(target, "restore", directory)
        assert expected_message in require_failure(target, "restore", directory, "--verify-only")
        shutil.rmtree(directory)
    assert read_rows(target) == []

    require_success(target, "set", "key", "value")
    assert 'holds the key "key"' in require_failure(target, "restore", backup.directory)
    require_success(target, "clear", "key")
    assert "outcomes or sessions" in require_failure(target, "restore", backup.directory)
    assert read_rows(target) == []


def test_backup_refuses_directory_with_files(backup):
    assert "is not empty" in require_failure(backup.source, "backup", backup.directory)
    assert require_success(backup.source, "restore", backup.directory, "--verify-only")["rows"] > len(backup.rows)


def test_prefix_restore_that_can_undo_half_of_a_trade_needs_force(start_cluster, tmp_path):
    cluster = start_cluster()
    # As on a new volume.
    (tmp_path / "backup/lost+found").mkdir(parents=True)
    arguments = ("restore", tmp_path / "backup", "--prefix", "alice/", "--yes")
    with tillerkv.connect(cluster.addresses) as db:
        write_rows(db, [(b"alice/sword", b"+3")])
        require_success(cluster, "backup", tmp_path / "backup")
        assert require_success(cluster, *arguments)["transactions"] == 0
        db.run(lambda tx: (tx.clear(b"alice/sword"), tx.set(b"bob/sword", b"+3")))
    message = require_failure(cluster, *arguments)
    assert "can duplicate" in message and "--force" in message
    assert read_rows(cluster) == [(b"bob/sword", b"+3")]
    require_success(cluster, *arguments, "--force")
    assert read_rows(cluster) == [(b"alice/sword", b"+3"), (b"bob/sword", b"+3")]


def test_prefix_restore_replaces_only_its_keys(backup, start_cluster, tmp_path):
    target = start_cluster()
    neighbors = [(b"player/1", b"new"), (b"player/10/0", b"new")]
    with tillerkv.connect(target.addresses) as db:
        write_rows(db, [*neighbors, (b"player/1/0", b"new"), (b"player/1/9", b"new"), (b"large/050x", b"new")])

    # Only one file holds the player.
    directory = shutil.copytree(backup.directory, tmp_path / "partial")
    for path in directory.glob("*.rows"):
        content = path.read_bytes()
        path.unlink()
        if not is_restorable(directory, "--prefix", "player/1/"):
            path.write_bytes(content)
    assert len(list(directory.glob("*.rows"))) == 1
    assert (
        require_success(target, "restore", directory, "--prefix", "player/1/", "--yes", "--force")["transactions"] == 1
    )
    expected_rows = sorted([*neighbors, *((b"player/1/%d" % item, b"old") for item in range(3))])
    assert read_rows(target, b"player/") == expected_rows

    assert (
        require_success(target, "restore", backup.directory, "--prefix", "large/", "--yes", "--force")["transactions"]
        == 1
    )
    assert read_rows(target) == LARGE_ROWS + expected_rows
    for prefix in ("", r"\xff"):
        assert "must have 1 to" in require_failure(target, "restore", backup.directory, "--prefix", prefix)


def test_prefix_restore_shows_its_changes_and_needs_confirmation(backup, start_cluster):
    target = start_cluster()
    live_rows = [(b"guild/1", b"new"), (b"player/1/0", b"old"), (b"player/1/1", b"new"), (b"player/1/9", b"new")]
    with tillerkv.connect(target.addresses) as db:
        write_rows(db, live_rows)
    command = target.build_command("restore", backup.directory, "--prefix", "player/1/", "--force")

    process = subprocess.run(command, input="yes\n", capture_output=True, text=True, timeout=300)
    assert process.returncode == 2
    assert "overwrites 1, deletes 1 and creates 1 key(s), and leaves 1 unchanged" in process.stderr
    for change in ('overwrite "player/1/1"', 'delete "player/1/9"', 'create "player/1/2"'):
        assert change in process.stderr
    message = require_failure(target, "restore", backup.directory, "--prefix", "guild/", "--force")
    assert "the backup has no key with this prefix" in message and "deletes 1" in message

    def answer_prompt(answer):
        controller, terminal = pty.openpty()
        try:
            os.write(controller, answer)
            return subprocess.run(command, stdin=terminal, stderr=terminal, timeout=300).returncode
        finally:
            os.close(controller)
            os.close(terminal)

    assert answer_prompt(b"\n") == 2
    assert read_rows(target) == live_rows
    assert answer_prompt(b"yes\n") == 0
    assert (
        require_success(target, "restore", backup.directory, "--prefix", "guild/", "--yes", "--force")["deleted_rows"]
        == 1
    )
    assert read_rows(target) == [(b"player/1/%d" % item, b"old") for item in range(3)]


def test_rows_appended_after_prefix_restore_follow_restored_rows(start_cluster, tmp_path):
    def append_rows(cluster, values):
        with tillerkv.connect(cluster.addresses) as db:
            for value in values:
                db.run(lambda transaction: transaction.append_row(b"mail/", value))

    values = [b"%d" % index for index in range(100)]
    source, target = start_cluster(), start_cluster()
    append_rows(source, values[:50])
    require_success(source, "backup", tmp_path / "backup")
    require_success(target, "restore", tmp_path / "backup", "--prefix", "mail/", "--yes", "--force")
    kill_leader(target)
    append_rows(target, values[50:])
    assert [value for _, value in read_rows(target)] == values


def test_prefix_restore_of_many_keys_is_one_commit(start_cluster, tmp_path):
    def write_keys(db, indexes):
        for offset in range(0, len(indexes), 10_000):
            db.run(lambda tx: [tx.set(b"p/%06d" % index, b"") for index in indexes[offset : offset + 10_000]])

    cluster = start_cluster()
    with tillerkv.connect(cluster.addresses) as db:
        write_keys(db, range(40_000, 100_000, 2))
        expected_rows = read_rows(cluster)
        require_success(cluster, "backup", tmp_path / "backup")
        db.run(lambda transaction: transaction.clear_range(b"p/040000", b"p/050000"))
        for indexes in (range(40_000), range(40_001, 100_000, 2), range(100_000, 125_000)):
            write_keys(db, indexes)
    result = require_success(cluster, "restore", tmp_path / "backup", "--prefix", "p/", "--yes", "--force")
    assert (result["deleted_rows"], result["created_rows"], result["overwritten_rows"]) == (95_000, 5_000, 0)
    with tillerkv.connect(cluster.addresses) as db:
        assert len(db.snapshot(version=result["version"] - 1).get_range(b"p/", b"p0")) == 120_000
    assert read_rows(cluster) == expected_rows


def test_backup_refuses_targets_that_are_not_local_paths(backup, tmp_path):
    def run_backup(target):
        command = backup.source.build_command("backup", target)
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)

    for target in ("gs:/bucket", "file:///backup", "user@host:backup", "remote:", "-", "~/backup"):
        process = run_backup(target)
        assert process.returncode == 2 and "is not a local path" in process.stderr, target
    assert list(tmp_path.iterdir()) == []
    for target in ("2027-01-08T06:30:00", "./s3:/bucket"):
        assert run_backup(target).returncode == 0
        assert (tmp_path / target / "manifest").exists()


def test_only_prefix_restore_works_without_admin_role(start_cluster, tmp_path):
    source, target = start_cluster("--tls"), start_cluster("--tls")

    def select_role(cluster, role):
        return "--tls-dir", cluster.directory / "tls" / role

    require_success(source, "set", "player/1/gold", 5, *select_role(source, "read-write"))
    assert "admin role" in require_failure(source, "backup", tmp_path / "refused", *select_role(source, "read-write"))
    assert not (tmp_path / "refused/manifest").exists()
    require_success(source, "backup", tmp_path / "backup", *select_role(source, "admin"))
    assert "admin role" in require_failure(target, "restore", tmp_path / "backup", *select_role(target, "read-write"))
    require_success(target, "restore", tmp_path / "backup", *select_role(target, "admin"))
    arguments = ("restore", tmp_path / "backup", "--lost-shards")
    assert "admin role" in require_failure(source, *arguments, *select_role(source, "read-write"))
    require_success(target, "set", "player/1/gold", 6, *select_role(target, "read-write"))
    arguments = ("restore", tmp_path / "backup", "--prefix", "player/1/", "--yes", "--force")
    assert "read-write role" in require_failure(target, *arguments, *select_role(target, "read-only"))
    assert require_success(target, *arguments, *select_role(target, "read-write"))["rows"] == 1
