"""`tillerkv restore --follow` and `tillerkv promote`."""

import contextlib
import fcntl
import itertools
import json
import os
import resource
import signal
import subprocess

import pytest
import tillerkv
from archive_support import archive_log_until_write, read_lines, start_archiver, wait_for_version
from held_transfer import start_held_transfer
from local_cluster import wait_until
from restore_support import SHORT_LOG, BackgroundCommand, Workload, trim_log
from test_backup import LARGE_ROWS, read_rows, require_failure, require_success, write_rows
from test_import import generate_rows, write_file

marker_numbers = itertools.count()


def wait_until_replayed(source, standby):
    """Waits for a commit that follows all earlier ones."""
    marker = str(next(marker_numbers))
    require_success(source, "set", "marker", marker)

    def has_marker():
        with contextlib.suppress(tillerkv.Error):
            return db.snapshot(allow_stale=True, timeout=5).get(b"marker") == marker.encode()

    with tillerkv.connect(standby.addresses) as db:
        wait_until(has_marker, "the replay of the marker", timeout=300)


@contextlib.contextmanager
def start_follower(source, standby, archive, *arguments):
    with BackgroundCommand(standby, "restore", archive, "--follow", *arguments) as follower:
        wait_until_replayed(source, standby)
        yield follower


@contextlib.contextmanager
def run_until_report(cluster, text, *arguments):
    """Yields a command's process once it has written `text` to standard error, and kills it afterwards."""
    with subprocess.Popen(cluster.build_command(*arguments), stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any(text in line for line in process.stderr)
            yield process
        finally:
            process.kill()


def follow_until_report(standby, archive, text):
    return run_until_report(standby, text, "restore", archive, "--follow")


def block_manifest_reads(archive):
    """Makes each follower of a stopped archive block in its next refresh. Returns the file to remove afterwards."""
    last_number = max(int(path.name) for path in (archive / "manifests").iterdir() if path.name.isdigit())
    os.mkfifo(fifo := archive / "manifests" / f"{last_number + 1:016}")
    return fifo


def require_running(process, duration):
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(duration)


def wait_for_follower_report(standby):
    """Requires that the standby cluster cannot reach the end of its archive."""
    wait_until(lambda: "the archive at" in require_failure(standby, "promote", "--timeout", 5), "the report", 300)


def test_two_followers_under_faults_equal_model_at_promotion(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    workload = Workload(source)
    with (
        workload.run_writers(),
        start_archiver(source, archive),
        start_follower(source, standby, archive) as first,
        start_follower(source, standby, archive) as second,
    ):
        for server in (standby.get_leader(), standby.tables[0], source.get_leader()):
            workload.import_rows(tmp_path)
            server.stop_process()
            workload.wait_for_commits()
            second.process.send_signal(signal.SIGSTOP)
            first.restart_process()
            server.start_if_stopped()
            version = workload.wait_for_commits()
            wait_until_replayed(source, standby)
            second.process.send_signal(signal.SIGCONT)
        promoted_version = require_success(standby, "promote")["backup_version"]
        assert promoted_version >= version
        assert first.process.wait(300) == second.process.wait(300) == 0
    workload.check_cluster(standby, promoted_version)
    assert require_success(standby, "promote")["backup_version"] == promoted_version
    assert "not a standby cluster" in require_failure(standby, "restore", archive, "--follow")


def test_standby_refuses_clients_until_promotion_ends_leases_and_skips_ahead(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    assert "not a standby cluster" in require_failure(source, "promote")
    with tillerkv.connect(source.addresses) as db:
        with start_archiver(source, archive), start_follower(source, standby, archive):
            lease = db.open_lease(b"engine", ttl=600)
            session = db.open_session(b"actor", lease=lease)
            session.run(lambda transaction: transaction.set(b"actor", b"replayed"))
            sequence = session.last_committed_sequence
            wait_until_replayed(source, standby)
        expected_rows = read_rows(source)
        lost_session = db.open_session(b"actor", lease=lease)
        lost_session.run(lambda transaction: transaction.set(b"actor", b"lost"))
        lost_sequence = lost_session.last_committed_sequence

    assert standby.wait_until_healthy(needs_history=False)["is_standby_cluster"]
    path = write_file(tmp_path / "rows.jsonl", [(b"p/1", b"")])
    for arguments in (
        ("get", "actor"),
        ("set", "key", "value"),
        ("outcome", "actor", 1),
        ("import", "--prefix", "p/", path),
    ):
        assert "standby cluster" in require_failure(standby, *arguments, "--timeout", 3)

    # Only a follower can show that the archive has no later commit.
    assert "add --force" in require_failure(standby, "promote", "--timeout", 20)
    with BackgroundCommand(standby, "restore", archive, "--follow"):
        require_success(standby, "promote")
    assert read_rows(standby) == expected_rows
    with tillerkv.connect(standby.addresses) as db:
        assert db.snapshot().version > 2**40
        assert db.list_leases() == [(lease.id, b"engine", b"", False)]
        assert db.list_sessions(lease.id) == [b"actor"]
        successor = db.open_lease(b"engine", ttl=600)
        session = db.open_session(b"actor", lease=successor)
        assert min(successor.id, session.generation) > 2**40 and session.last_committed_sequence == sequence
        session.run(lambda transaction: transaction.set(b"actor", b"promoted"))
        assert session.last_committed_sequence > lost_sequence + 2**40
        assert not db.get_outcome(b"actor", lost_sequence).is_committed


def test_follower_loads_all_rows_again_after_gap_in_archive(start_cluster, tmp_path):
    source, standby, archive = start_cluster(*SHORT_LOG), start_cluster(), tmp_path / "archive"
    workload = Workload(source)
    with start_archiver(source, archive) as archiver, start_follower(source, standby, archive):
        with workload.run_writers():
            wait_until_replayed(source, standby)
            archiver.kill()
            archiver.wait()
            version = workload.wait_for_commits()
        trim_log(source, version)
        with start_archiver(source, archive), workload.run_writers():
            wait_until_replayed(source, standby)
            promoted_version = require_success(standby, "promote")["backup_version"]
    assert promoted_version > version
    workload.check_cluster(standby, promoted_version)


def test_promotion_behind_archive_needs_force_and_frees_range_of_import(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    path = write_file(tmp_path / "rows.jsonl", generate_rows(b"p/", 6, 1_000_000))
    with start_archiver(source, archive):
        with start_follower(source, standby, archive):
            pass
        version = require_success(source, "import", "--prefix", "p/", path)["version"]
    with start_held_transfer(standby, "restore", archive, "--follow"):
        assert standby.get_status()["imports"]
    assert "add --force" in require_failure(standby, "promote", "--timeout", 10)
    assert require_success(standby, "promote", "--force")["backup_version"] == version - 1
    require_success(standby, "set", "p/later", "")
    assert read_rows(standby, b"p/") == [(b"p/later", b"")]


def test_promotion_waits_for_commits_that_were_archived_during_import(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    path = write_file(tmp_path / "rows.jsonl", generate_rows(b"p/", 6, 1_000_000))
    with start_archiver(source, archive), start_follower(source, standby, archive, "--max-mib-per-second", 1):
        for prefix_path in (
            ("p/", path),
            ("q/", write_file(tmp_path / "more.jsonl", generate_rows(b"q/", 3, 1_000_000))),
        ):
            version = require_success(source, "import", "--prefix", *prefix_path)["version"]
            wait_for_version(archive, version)
        assert require_success(standby, "promote")["backup_version"] >= version
    assert read_rows(standby) == read_rows(source)


def archive_uncopied_import(source, archive, tmp_path, has_trade=False):
    """Leaves a stopped archive whose log continues after an import of p/ that it lacks.

    Returns the rows outside p/ from before the first write to p/.
    """
    rows = [(b"p/%02d" % index, os.urandom(250_000).hex().encode()) for index in range(12)]
    result = require_success(source, "import", "--prefix", "p/", write_file(tmp_path / "rows.jsonl", rows))
    assert not result["is_archived"]
    require_success(source, "set", "later", "value")
    other_rows = [row for row in read_rows(source) if not row[0].startswith(b"p/")]
    with tillerkv.connect(source.addresses) as db:
        if has_trade:
            db.run(lambda transaction: [transaction.clear(b"p/00"), transaction.set(b"buyer", b"item")])
        db.run(lambda transaction: [transaction.set(b"p/written", b"inside"), transaction.set(b"q", b"outside")])
    archive_log_until_write(source, archive, "q")
    return other_rows


def test_promotion_needs_force_while_later_commits_wait_for_copy_of_import(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive) as archiver, start_follower(source, standby, archive):
        archiver.kill()
        archive_uncopied_import(source, archive, tmp_path)
        assert "add --force" in require_failure(standby, "promote", "--timeout", 5)


def test_forced_promotion_keeps_commits_after_uncopied_import(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive) as archiver, start_follower(source, standby, archive):
        archiver.kill()
        archive_uncopied_import(source, archive, tmp_path)
        wait_for_follower_report(standby)
        require_success(standby, "promote", "--force")
    assert dict(read_rows(standby, b"later"))[b"later"] == b"value"


@pytest.mark.parametrize("command", ["import", "restore"])
def test_promotion_keeps_trade_directly_after_publication(start_cluster, tmp_path, command):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    rows = [(b"p/%02d" % index, os.urandom(250_000).hex().encode()) for index in range(12)]
    arguments = [write_file(tmp_path / "rows.jsonl", rows)]
    with tillerkv.connect(source.addresses) as db:
        if command == "restore":
            write_rows(db, rows)
            require_success(source, "backup", tmp_path / "backup")
            db.run(lambda transaction: transaction.clear_range(b"p/", b"p0"))
            arguments = [tmp_path / "backup", "--yes"]
        with start_archiver(source, archive) as archiver, start_follower(source, standby, archive):
            with BackgroundCommand(source, command, "--prefix", "p/", *arguments):
                wait_until(lambda: db.snapshot().get(b"p/00"), "the publication", timeout=300)
                # From now on the writer can store the log, and no file of the published rows.
                resource.prlimit(archiver.pid, resource.RLIMIT_FSIZE, (200_000, 200_000))
            db.run(lambda transaction: [transaction.clear(b"p/00"), transaction.set(b"buyer", b"item")])
            wait_for_version(archive, require_success(source, "set", "last", "value")["version"])
            archiver.kill()
            assert require_success(standby, "promote", "--timeout", 240)["lost_ranges"] == []
    assert read_rows(standby) == read_rows(source)


def test_forced_promotion_keeps_no_half_of_trade_with_uncopied_import(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        pass
    archive_uncopied_import(source, archive, tmp_path, has_trade=True)
    with BackgroundCommand(standby, "restore", archive, "--follow"):
        wait_for_follower_report(standby)
        require_success(standby, "promote", "--force", "--timeout", 240)
    require_success(standby, "import", "--prefix", "p/", "--job", "repetition", tmp_path / "rows.jsonl")
    owner_keys = dict(read_rows(standby)).keys() & {b"p/00", b"buyer"}
    assert owner_keys == {b"p/00"}


def test_forced_restore_keeps_no_half_of_trade_with_uncopied_import(start_cluster, tmp_path):
    source, restored, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive):
        pass
    other_rows = archive_uncopied_import(source, archive, tmp_path, has_trade=True)
    (commit,) = read_lines("history", archive, "--prefix", "buyer")
    assert "only a part" in require_failure(restored, "restore", archive, "--force", "--version", commit["version"])
    result = require_success(restored, "restore", archive, "--force")
    assert result["backup_version"] < commit["version"] and result["lost_ranges"] == [{"begin": "p/", "end": "p0"}]
    assert read_rows(restored) == other_rows


def promote_after_uncopied_prefix_restore(source, standby, tmp_path, has_trade=False, has_row_files=True):
    """Returns the rows of p/ before the restore, and all rows before the trade."""
    archive = tmp_path / "archive"
    rows = [(b"p/%02d" % index, os.urandom(250_000).hex().encode()) for index in range(12)]
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, rows)
    require_success(source, "backup", tmp_path / "backup")
    require_success(source, "set", "p/mistake", "value")
    held_rows = read_rows(source, b"p/")
    with start_archiver(source, archive) as archiver, start_follower(source, standby, archive):
        archiver.kill()
        assert not require_success(source, "restore", tmp_path / "backup", "--prefix", "p/", "--yes")["is_archived"]
        require_success(source, "set", "later", "value")
        later_rows = read_rows(source)
        if has_trade:
            with tillerkv.connect(source.addresses) as db:
                db.run(lambda transaction: [transaction.clear(b"p/00"), transaction.set(b"buyer", b"item")])
            require_success(source, "set", "last", "value")
        archive_log_until_write(source, archive, "last" if has_trade else "later")
        wait_for_follower_report(standby)
        if not has_row_files:
            for path in archive.glob("*.rows"):
                path.unlink()
        result = require_success(standby, "promote", "--force", "--timeout", 240)
    assert result["lost_ranges"] == ([{"begin": "p/", "end": "p0"}] if has_row_files else [])
    return held_rows, later_rows


def test_forced_promotion_keeps_commits_after_uncopied_prefix_restore(start_cluster, tmp_path):
    standby, archive = start_cluster(), tmp_path / "archive"
    held_rows, later_rows = promote_after_uncopied_prefix_restore(start_cluster(), standby, tmp_path)
    assert read_rows(standby) == [row for row in later_rows if not row[0].startswith(b"p/")]

    # The promoted cluster can load both the replaced rows and the restored ones.
    version = require_success(standby, "restore", archive, "--verify-only")["max_version"]
    require_success(standby, "restore", archive, "--prefix", "p/", "--version", version, "--yes", "--force")
    assert read_rows(standby, b"p/") == held_rows
    require_success(standby, "restore", tmp_path / "backup", "--prefix", "p/", "--yes", "--force")
    assert read_rows(standby) == later_rows


def test_forced_promotion_keeps_last_copy_of_uncopied_prefix(start_cluster, tmp_path):
    standby = start_cluster()
    held_rows, _ = promote_after_uncopied_prefix_restore(start_cluster(), standby, tmp_path, has_row_files=False)
    assert read_rows(standby, b"p/") == held_rows


def test_forced_promotion_keeps_no_half_of_trade_with_uncopied_prefix(start_cluster, tmp_path):
    standby = start_cluster()
    _, later_rows = promote_after_uncopied_prefix_restore(start_cluster(), standby, tmp_path, has_trade=True)
    require_success(standby, "restore", tmp_path / "backup", "--prefix", "p/", "--yes", "--force")
    assert read_rows(standby) == later_rows


def test_forced_promotion_never_empties_copied_prefix_restore(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, [(key, os.urandom(500_000)) for key in (b"other", b"p/1", b"p/2", b"p/3", b"p/4")])
    with start_archiver(source, archive):
        first_paths = list(archive.glob("*.rows"))
        version = require_success(source, "set", "earlier", "value")["version"]
        require_success(source, "set", "p/mistake", "value")
        with start_follower(source, standby, archive):
            pass
        require_success(source, "restore", archive, "--prefix", "p/", "--version", version, "--yes")
        wait_for_version(archive, require_success(source, "set", "p/later", "value")["version"])
    for path in first_paths:
        path.unlink()
    # The limit lets the writer mark the files, and not copy the rows.
    command = ["prlimit", "--fsize=200000", *source.build_command("backup", archive, "--continuous")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as writer:
        try:
            assert any("is missing" in line for line in writer.stderr)
        finally:
            writer.kill()

    def has_promotion_ended():
        # The promotion's timeout could expire at any of these states.
        with contextlib.suppress(tillerkv.TransactionTooOldError):
            assert db.snapshot(allow_stale=True).get(b"p/1") is not None
        return promotion.process.poll() is not None

    with BackgroundCommand(standby, "restore", archive, "--follow", "--max-mib-per-second", 1):
        wait_for_follower_report(standby)
        with tillerkv.connect(standby.addresses) as db:
            with BackgroundCommand(standby, "promote", "--force", "--timeout", 240) as promotion:
                wait_until(has_promotion_ended, "the promotion", timeout=300)
                assert promotion.process.returncode == 0
    assert read_rows(standby) == read_rows(source)


def has_crossed_after_interrupted_promotion(standby, follower):
    """Kills a forced promotion between its request to the follower and its commit."""
    follower.process.send_signal(signal.SIGSTOP)
    with run_until_report(standby, "waiting for the follower", "promote", "--force", "--timeout", 240) as promotion:
        promotion.stderr.readline()
    follower.process.send_signal(signal.SIGCONT)
    return "lacks the imported range" in require_failure(standby, "promote", "--timeout", 2)


@pytest.mark.parametrize("is_promoted", [True, False])
def test_range_of_crossed_import_is_reported_as_lost_or_loaded_later(start_cluster, tmp_path, is_promoted):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        pass
    expected_rows = archive_uncopied_import(source, archive, tmp_path)
    with BackgroundCommand(standby, "restore", archive, "--follow") as follower:
        wait_for_follower_report(standby)
        if is_promoted:
            result = require_success(standby, "promote", "--force", "--timeout", 240)
            assert result["lost_ranges"] == [{"begin": "p/", "end": "p0"}]
            assert read_rows(standby) == expected_rows
            return
        wait_until(lambda: has_crossed_after_interrupted_promotion(standby, follower), "the crossing", timeout=300)
        with start_archiver(source, archive):
            wait_until_replayed(source, standby)
            assert require_success(standby, "promote", "--timeout", 240)["lost_ranges"] == []
    assert read_rows(standby) == read_rows(source)


def test_promotion_and_followers_wait_while_archive_is_unmounted(start_cluster, tmp_path):
    source, standby, archive, mount = start_cluster(), start_cluster(), tmp_path / "archive", tmp_path / "mount"
    assert "has no manifest" in require_failure(standby, "restore", mount, "--follow")
    mount.symlink_to(archive)
    with start_archiver(source, archive), start_follower(source, standby, mount) as follower:
        mount.unlink()
        wait_for_version(archive, require_success(source, "set", "later", "value")["version"])
        assert "add --force" in require_failure(standby, "promote", "--timeout", 5)
        with follow_until_report(standby, mount, "retrying") as late_follower:
            mount.symlink_to(archive)
            require_success(standby, "promote")
            assert follower.process.wait(300) == late_follower.wait(300) == 0
    assert read_rows(standby) == read_rows(source)


def test_promotion_does_not_take_end_of_resumed_reload_for_end_of_archive(start_cluster, tmp_path):
    source, standby, archive = start_cluster(*SHORT_LOG), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        pass
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, LARGE_ROWS)
    trim_log(source, require_success(source, "set", "gap", "value")["version"])
    with start_archiver(source, archive):
        with start_held_transfer(standby, "restore", archive, "--follow"):
            pass
        wait_for_version(archive, require_success(source, "set", "later", "value")["version"])

    with run_until_report(standby, "waiting for the follower", "promote", "--timeout", 300) as promotion:
        with start_held_transfer(standby, "restore", archive, "--follow") as follower:
            fifo = block_manifest_reads(archive)
            follower.release_transfer()
            wait_until(lambda: not standby.get_status()["imports"], "the end of the reload", timeout=300)
            with contextlib.suppress(subprocess.TimeoutExpired):
                promotion.wait(3)
        fifo.unlink()
        with BackgroundCommand(standby, "restore", archive, "--follow"):
            assert promotion.wait(300) == 0
    assert read_rows(standby, b"later", b"later0") == [(b"later", b"value")]


@pytest.mark.parametrize("has_outage", [False, True])
def test_first_load_outlasts_second_follower_and_outage_of_archive(start_cluster, tmp_path, has_outage):
    source, standby, archive, mount = start_cluster(), start_cluster(), tmp_path / "archive", tmp_path / "mount"
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, LARGE_ROWS)
    mount.symlink_to(archive)
    with start_archiver(source, archive):
        with start_held_transfer(standby, "restore", mount, "--follow", stderr=subprocess.PIPE) as follower:
            if has_outage:
                mount.unlink()
                follower.release_transfer()
                assert any("retrying" in line for line in follower.stderr)
                follower.hold_transfer()
                mount.symlink_to(archive)
            follower.send_signal(signal.SIGSTOP)
            with start_follower(source, standby, archive):
                follower.release_transfer()
                follower.send_signal(signal.SIGCONT)
            wait_until_replayed(source, standby)
            require_success(standby, "promote")
            assert follower.wait(300) == 0
    assert read_rows(standby) == read_rows(source)


def test_feed_yields_no_replayed_commit(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        with tillerkv.connect(standby.addresses) as db:
            version = db.snapshot(allow_stale=True).version
            wait_until_replayed(source, standby)
            with pytest.raises(tillerkv.RequestTimeoutError):
                next(db.read_changes(b"", b"\xff", after_version=version, timeout=2))
            require_success(standby, "promote")
            version_after_promotion = db.snapshot().version
            later_version = require_success(standby, "set", "later", "value")["version"]
            assert next(db.read_changes(b"", b"\xff", after_version=version_after_promotion)).version == later_version
            with pytest.raises(tillerkv.TransactionTooOldError):
                next(db.read_changes(b"", b"\xff", after_version=version))


def test_promotion_ignores_reports_that_were_sent_before_it(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with contextlib.ExitStack() as stack:
        with start_archiver(source, archive):
            followers = [stack.enter_context(start_follower(source, standby, archive)).process for _ in range(3)]
            # An idle follower has read the manifest, and is about to report that it is current.
            require_running(followers[-1], 2)
            for follower in followers:
                follower.send_signal(signal.SIGSTOP)
            wait_for_version(archive, require_success(source, "set", "later", "value")["version"])
        fifo = block_manifest_reads(archive)
        with run_until_report(standby, "waiting for the follower", "promote", "--timeout", 300) as promotion:
            for follower in followers:
                follower.send_signal(signal.SIGCONT)
                require_running(promotion, 1.5)
            fifo.unlink()
            with BackgroundCommand(standby, "restore", archive, "--follow"):
                assert promotion.wait(300) == 0
    assert read_rows(standby) == read_rows(source)


def archive_in_new_log_files(source, archive, *arguments):
    """Runs a command that commits, and returns the log files that hold it."""
    earlier_paths = set(archive.glob("*.log"))
    with start_archiver(source, archive):
        wait_for_version(archive, require_success(source, *arguments)["version"])
    return sorted(set(archive.glob("*.log")) - earlier_paths)


def test_reload_advances_version_before_its_rows_appear(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster("--table-arg=--version-retention=600"), tmp_path / "a"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        pass
    source_version, path = 1 << 50, tmp_path / "rows.jsonl"
    path.write_text(json.dumps({"key": "p/1", "value": "sword", "snapshot_version": source_version}))
    for log_path in archive_in_new_log_files(source, archive, "import", "--prefix", "p/", path):
        log_path.unlink()
    with start_archiver(source, archive), start_follower(source, standby, archive):
        with tillerkv.connect(standby.addresses) as db:
            assert db.snapshot(allow_stale=True).get(b"p/1") == b"sword"
            # A promotion can follow any commit that holds the row.
            assert db.snapshot(version=source_version).get(b"p/1") is None


def test_follower_outlasts_log_file_that_is_marked_during_its_read(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        pass
    log_path = archive_in_new_log_files(source, archive, "set", "key", "value")[-1]
    with log_path.open("r+b") as file:
        # The lease blocks the follower's open(). Its notification is a signal that is ignored by default.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with BackgroundCommand(standby, "restore", archive, "--follow") as follower:
            wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the read", timeout=300)
            log_path.unlink()
            file.truncate(0)
            with start_archiver(source, archive):
                file.close()
                require_success(standby, "promote")
            assert follower.process.wait(300) == 0
    assert read_rows(standby) == read_rows(source)


def interrupt_first_load(source, target, archive, *arguments):
    """The archive receives another commit after `target` has begun to load it."""
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, LARGE_ROWS)
    with start_archiver(source, archive):
        version = require_success(source, "set", "earlier", "value")["version"]
        wait_for_version(archive, version)
        with start_held_transfer(target, "restore", archive, *(argument.format(version) for argument in arguments)):
            pass
        wait_for_version(archive, require_success(source, "set", "later", "value")["version"])


@pytest.mark.parametrize("arguments", [("--follow",), ("--version", "{}"), ()], ids=["follow", "version", "abort"])
def test_restore_does_not_complete_older_version_of_another_command(start_cluster, tmp_path, arguments):
    source, target, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    interrupt_first_load(source, target, archive, *arguments)
    if not arguments:
        require_success(target, "restore", archive, "--abort")
    require_success(target, "restore", archive)
    assert read_rows(target) == read_rows(source)


def test_restore_does_not_complete_its_older_version_after_a_follower(start_cluster, tmp_path):
    source, target, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    interrupt_first_load(source, target, archive)
    require_success(target, "restore", archive, "--abort")
    with start_held_transfer(target, "restore", archive, "--follow"):
        pass
    require_success(target, "restore", archive)
    assert read_rows(target) == read_rows(source)


def test_first_load_restarts_after_its_version_has_become_unrestorable(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    interrupt_first_load(source, standby, archive, "--follow")
    for path in archive.glob("*.rows"):
        path.unlink()
    with start_archiver(source, archive), BackgroundCommand(standby, "restore", archive, "--follow") as follower:
        wait_until(lambda: follower.process.poll() or standby.get_status().get("is_standby_cluster"), "a load", 300)
        assert follower.process.poll() is None
        wait_until_replayed(source, standby)
        require_success(standby, "promote")
    assert read_rows(standby) == read_rows(source)
