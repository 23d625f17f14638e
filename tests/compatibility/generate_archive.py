"""Writes the archive of one release for test_stored_data.py, in about 40 s.

Usage, with the binary and the Python package of that release:
    PYTHONPATH=RELEASE/python:bench:tests/support python3 tests/compatibility/generate_archive.py BINARY ARCHIVE

The archive holds `cluster` (the data directory of three killed table servers), `backup` and `expected.json`. The rows
of the first phase are flushed to row files. Those of the second phase exist only in the log.
From release 0.3.0 on, it also holds `continuous`, and the rows include queues, an import and an ended owner lease.
"""

import contextlib
import json
import pathlib
import signal
import struct
import subprocess
import sys
import tarfile
import tempfile
import threading
import time

import tillerkv
from archive_support import start_archiver
from local_cluster import start_cluster, wait_until
from process_support import find_base_port

SEQUENCES_PER_PHASE = 6  # More than a client row holds, so that outcomes overflow into rows of their own.


def write_phase(db, phase):
    """Uses each mutation type and each kind of outcome. Returns what the test needs to check the outcomes."""

    def write_rows(transaction):
        for index in range(200):
            transaction.set(b"%s/row/%03d" % (phase, index), b"value-%d" % index * (index % 7))
        transaction.set(phase + b"/large", bytes(range(256)) * 400)
        for name in (b"flushed", b"logged"):
            transaction.set(b"%s/long-counter/%s" % (phase, name), struct.pack("<q", 40) + b"suffix")
            transaction.set(b"%s/short-counter/%s" % (phase, name), b"\x01")

    def change_rows(transaction):
        for target in (b"flushed", b"logged"):
            first_index = 10 if phase == b"flushed" else 50
            transaction.clear(b"%s/row/%03d" % (target, first_index))
            transaction.clear_range(*(b"%s/row/%03d" % (target, first_index + offset) for offset in (10, 20)))
            for counter in (b"long-counter", b"short-counter", b"absent-counter"):
                transaction.add(b"%s/%s/%s" % (target, counter, phase), 2)
        transaction.append_row(b"mailbox/", phase)

    db.run(write_rows)
    db.run(change_rows)

    client_id = b"billing-" + phase
    commit_versions = []
    for sequence in range(1, SEQUENCES_PER_PHASE + 1):
        transaction = db.begin()
        transaction.add(b"count/" + client_id, 1)
        commit_versions.append(transaction.commit(client_id=client_id, sequence=sequence))
    db.acknowledge_outcomes(client_id, 1)
    assert not db.get_outcome(client_id, 100).is_committed

    db.open_session(b"actor-" + phase)
    session = db.open_session(b"actor-" + phase)
    session.run(lambda transaction: transaction.set(b"actor/" + phase, b"state"))
    return {
        "client_id": client_id.decode(),
        "discarded_sequence": 1,
        "aborted_sequence": 100,
        "commit_versions": commit_versions,
        "session_id": session.client_id.decode(),
        "generation": session.generation,
        "last_committed_sequence": session.last_committed_sequence,
    }


def write_queue_and_lease(db):
    """Leaves one dead letter, three due messages, a replaced timer, and an ended lease that owns one client ID."""
    db.run(lambda transaction: transaction.enqueue(b"queue", b"failed", message_id=b"failed"))
    session = db.open_session(b"consumer")

    def consume_messages():
        with contextlib.suppress(tillerkv.Error):
            session.consume(b"queue", lambda transaction, message: 1 / 0, max_attempts=1)

    consumer = threading.Thread(target=consume_messages)
    consumer.start()
    wait_until(lambda: db.snapshot().get_range(*tillerkv.get_prefix_range(b"queue/dead")), "the dead letter")
    session.close()
    consumer.join()
    db.run(lambda transaction: transaction.enqueue(b"queue", b"first"))
    db.run(lambda transaction: transaction.enqueue(b"queue", b"second", message_id=b"second"))
    for value, delay in ((b"replaced", 1e9), (b"third", 0)):
        db.run(
            lambda transaction: transaction.enqueue(b"queue", value, deliver_at=time.time() + delay, message_id=b"t")
        )
    lease = db.open_lease(b"engine", ttl=10, value=b"address")
    db.open_session(b"owned", lease=lease)
    db.revoke_lease(lease.id)


def import_row(cluster, directory):
    (directory / "row").write_text('{"key": "imported/row", "value": "value"}')
    subprocess.run(cluster.build_command("import", "--prefix", "imported/", directory / "row"), check=True)


def read_rows(db):
    with db.snapshot() as snapshot:
        return snapshot.version, {key.hex(): value.hex() for key, value in snapshot.get_range(b"", b"\xff")}


def write_data(binary, directory):
    arguments = ["--nodes", 1, "--base-port", find_base_port(), f"--table-arg=--marker-dir={directory}"]
    with start_cluster(binary, directory / "cluster", arguments) as cluster, contextlib.ExitStack() as stack:
        db = stack.enter_context(tillerkv.connect(cluster.addresses))
        archiver = stack.enter_context(start_archiver(cluster, directory / "continuous"))
        import_row(cluster, directory)
        write_queue_and_lease(db)

        def get_indexes(name):
            return [table[name] for table in cluster.get_status()["tables"]]

        db.run(lambda transaction: [transaction.set(key, key) for key in (b"", b"\x00", b"\xfe\xff")])
        phases = [write_phase(db, b"flushed")]
        expected = {"phases": phases}
        expected["flushed_version"], expected["flushed_rows"] = read_rows(db)
        last_index = max(get_indexes("last_index"))
        wait_until(lambda: min(get_indexes("flushed_index")) >= last_index, "a flush")
        flushed_indexes = get_indexes("flushed_index")
        phases.append(write_phase(db, b"logged"))
        subprocess.run(cluster.build_command("backup", directory / "backup"), check=True)
        expected["version"], expected["rows"] = read_rows(db)
        (directory / "expected.json").write_text(json.dumps(expected))
        archiver.terminate()
        assert archiver.wait() == 0
        assert get_indexes("flushed_index") == flushed_indexes
        for table in cluster.tables:
            table.stop_process(signal.SIGKILL)


def filter_member(member):
    """Omits the files that describe the processes and the machine, and the reserved space."""
    path = pathlib.PurePath(member.name)
    if (
        path.name in ("processes.json", "LOG")
        or "reserve" in path.name
        or (path.suffix == ".log" and path.parent.name == "cluster")
    ):
        return None
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def main():
    binary, archive_path = map(pathlib.Path, sys.argv[1:])
    with tempfile.TemporaryDirectory() as directory_name:
        directory = pathlib.Path(directory_name)
        write_data(binary.resolve(), directory)
        with tarfile.open(archive_path, "w:xz") as archive:
            for name in ("cluster", "backup", "continuous", "expected.json"):
                archive.add(directory / name, name, filter=filter_member)


if __name__ == "__main__":
    main()
