"""Restores from a continuous archive, compared with a model."""

import datetime
import os
import pty
import random
import signal
import subprocess
import time
import types

import pytest
import tillerkv
from archive_support import format_time, start_archiver, wait_for_version
from held_transfer import start_held_transfer
from restore_support import SHORT_LOG, Workload, trim_log
from test_backup import LARGE_ROWS, read_rows, require_failure, require_success, write_rows
from test_import import write_file


@pytest.fixture(scope="module")
def history(start_shared_cluster, tmp_path_factory):
    """An archive that was written while the leader, a table server and the archiver were killed."""
    source = start_shared_cluster()
    directory = tmp_path_factory.mktemp("history")
    workload = Workload(source)
    with workload.run_writers():
        for server in (source.get_leader(), source.tables[0]):
            with start_archiver(source, directory / "archive"):
                workload.wait_for_commits()
                server.stop_process()
                workload.wait_for_commits()
                server.start_if_stopped()
                import_version = workload.import_rows(directory)
                wait_for_version(directory / "archive", workload.wait_for_commits())
    summary = require_success(source, "restore", directory / "archive", "--verify-only")
    intervals = [range(interval["min_version"], interval["max_version"] + 1) for interval in summary["intervals"]]
    versions = [version for interval in intervals for version in interval]
    return types.SimpleNamespace(
        workload=workload, archive=directory / "archive", versions=versions, import_version=import_version
    )


@pytest.mark.parametrize("seed", range(3))
def test_full_restore_equals_model_at_end_of_batch(history, start_cluster, seed):
    version = random.Random(seed).choice(history.versions)
    # The archive differs in each run, so a failure is repeated from its files, and not from the seed.
    print(f"restore {history.archive} --version {version}")
    target = start_cluster()
    result = require_success(target, "restore", history.archive, "--version", version)
    assert result["backup_version"] <= version
    # A batch has at most one commit of each of the four writers.
    assert sum(result["backup_version"] < committed <= version for committed in history.workload.commits) <= 4
    history.workload.check_cluster(target, result["backup_version"])
    # That version ends a batch, so a request for it must not end a batch earlier.
    exact_result = require_success(start_cluster(), "restore", history.archive, "--version", result["backup_version"])
    assert exact_result["backup_version"] == result["backup_version"]


def test_full_restore_ends_exactly_at_last_version_of_batch(start_cluster, tmp_path):
    source, target, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with tillerkv.connect(source.addresses) as db, start_archiver(source, archive):
        wait_for_version(archive, commit_rows(db, {b"key": b"initial"}))
        # Each commit is alone in its batch.
        versions = [commit_rows(db, {b"key": b"%d" % index}) for index in range(3)]
        wait_for_version(archive, versions[-1])
    assert require_success(target, "restore", archive, "--version", versions[1])["backup_version"] == versions[1]
    assert read_rows(target) == [(b"key", b"1")]


def test_prefix_restore_equals_model_at_any_version(history, start_cluster):
    target = start_cluster()
    import_versions = {history.import_version - 1, history.import_version} & set(history.versions)
    for version in [*random.Random(0).sample(history.versions, 8), *import_versions, history.versions[0]]:
        require_success(target, "restore", history.archive, "--prefix", "m/", "--version", version, "--yes", "--force")
        assert read_rows(target) == history.workload.compute_rows(version)


def test_backup_time_is_that_of_restored_version(start_cluster, tmp_path):
    cluster, archive = start_cluster(), tmp_path / "archive"
    with tillerkv.connect(cluster.addresses) as db, start_archiver(cluster, archive):
        versions = [commit_rows(db, {b"key": b"%d" % index}) for index in range(3)]
        wait_for_version(archive, versions[-1])
        for change in db.read_changes(b"", b"\xff", after_version=versions[0] - 1, until_version=versions[-1]):
            result = require_success(cluster, "restore", archive, "--verify-only", "--version", change.version)
            backup_time = datetime.datetime.fromisoformat(result["backup_time"]).timestamp()
            assert backup_time == pytest.approx(change.commit_time, abs=0.0005)


def test_version_outside_archive_is_refused_and_default_is_newest(history, start_cluster):
    target = start_cluster()
    summary = require_success(target, "restore", history.archive, "--verify-only")
    for arguments in [
        ("--version", summary["min_version"] - 1),
        ("--version", summary["max_version"] + 1),
        ("--time", "2001-01-01T00:00:00Z"),
        ("--time", "2201-01-01T00:00:00Z"),
    ]:
        for mode in [(), ("--prefix", "m/", "--yes", "--force"), ("--verify-only",)]:
            assert "is not restorable" in require_failure(target, "restore", history.archive, *arguments, *mode)
    assert require_success(target, "restore", history.archive)["backup_version"] == summary["max_version"]
    history.workload.check_cluster(target, summary["max_version"])


def test_restored_clusters_reuse_no_number_of_original_or_each_other(start_cluster, tmp_path):
    def take_numbers(cluster):
        with tillerkv.connect(cluster.addresses) as db:
            return db.snapshot().version, db.open_session(b"actor").generation, db.open_lease(b"engine").id

    clusters = [start_cluster() for _ in range(3)]
    require_success(clusters[0], "backup", tmp_path / "backup")
    for cluster in clusters[1:]:
        require_success(cluster, "restore", tmp_path / "backup")
    for original, first, second in zip(*map(take_numbers, clusters)):
        assert min(first, second) > original + 2**40 and abs(first - second) > 1000


def commit_rows(db, rows, annotation=b""):
    """Clears the keys whose value is None, and returns the version."""
    transaction = db.begin()
    transaction.set_annotation(annotation)
    for key, value in rows.items():
        transaction.clear(key) if value is None else transaction.set(key, value)
    return transaction.commit()


def test_prefix_restore_needs_force_only_after_commit_that_also_wrote_outside(start_cluster, tmp_path):
    cluster, archive = start_cluster(), tmp_path / "archive"
    with tillerkv.connect(cluster.addresses) as db:
        with start_archiver(cluster, archive):
            version = commit_rows(db, {b"alice/sword": b"+3", b"bob/gold": b"9"})
            (change,) = db.read_changes(b"", b"\xff", after_version=version - 1, until_version=version)
            time.sleep(0.1)  # Separates the commit times.
            command = (
                "restore",
                archive,
                "--prefix",
                "alice/",
                "--time",
                format_time(change.commit_time + 0.0005),
                "--yes",
            )
            commit_rows(db, {b"bob/gold": b"8"})
            wait_for_version(archive, commit_rows(db, {b"alice/sword": b"broken"}))
            result = require_success(cluster, *command)
            assert (result["overwritten_rows"], result["crossing_commits"]) == (1, [])
            assert read_rows(cluster) == [(b"alice/sword", b"+3"), (b"bob/gold", b"8")]

            archived_version = commit_rows(db, {b"alice/sword": None, b"bob/sword": b"+3"}, b"trade:17")
            wait_for_version(archive, archived_version)
        transaction = db.begin()
        transaction.clear_range(b"alice/x", b"b")
        live_version = transaction.commit()

    process = subprocess.run(cluster.build_command(*command), capture_output=True, text=True, timeout=300)
    assert process.returncode == 2 and "--force" in process.stdout
    for text in (f"version {archived_version} at", f"version {live_version} at", '"trade:17"', '"bob/sword"'):
        assert text in process.stderr
    assert read_rows(cluster, b"alice/", b"alice0") == []
    commits = require_success(cluster, *command, "--force")["crossing_commits"]
    assert [commit["version"] for commit in commits] == [archived_version, live_version]
    assert read_rows(cluster, b"alice/", b"alice0") == [(b"alice/sword", b"+3")]


def test_prefix_restore_finds_trade_between_preview_and_reservation(start_cluster, tmp_path):
    cluster = start_cluster()
    controller, terminal = pty.openpty()
    with tillerkv.connect(cluster.addresses) as db, open(controller) as output, open(terminal):
        commit_rows(db, {b"alice/sword": b"+3"})
        require_success(cluster, "backup", tmp_path / "backup")
        commit_rows(db, {b"alice/gold": b"1"})
        command = cluster.build_command("restore", tmp_path / "backup", "--prefix", "alice/")
        with subprocess.Popen(command, stdin=terminal, stderr=terminal, stdout=subprocess.PIPE, text=True) as process:
            assert "type yes" in next(line for line in output if "type yes" in line or "--force" in line)
            version = commit_rows(db, {b"alice/sword": None, b"bob/sword": b"+3"})
            os.write(controller, b"yes\n")
            assert f"version(s) {version}," in process.communicate(timeout=300)[0]
        commit_rows(db, {b"alice/gold": b"2"})
    assert read_rows(cluster) == [(b"alice/gold", b"2"), (b"bob/sword", b"+3")]


def test_prefix_restore_needs_force_once_later_commits_are_unknown(start_cluster, tmp_path):
    cluster = start_cluster(*SHORT_LOG)
    require_success(cluster, "backup", tmp_path / "backup")
    trim_log(cluster, require_success(cluster, "set", "alice/gold", 1)["version"])
    command = ("restore", tmp_path / "backup", "--prefix", "alice/", "--yes")
    assert "neither the backup nor the live log holds versions" in require_failure(cluster, *command)
    assert not require_success(cluster, *command, "--force")["are_crossing_commits_known"]
    assert read_rows(cluster) == []


def test_tuple_prefix_excludes_longer_last_element(start_cluster, tmp_path):
    cluster = start_cluster()
    require_success(cluster, "backup", tmp_path / "backup")
    for key, value in (('["alice", 1]', "undone"), (r'["alice\u0000x", 1]', "kept")):
        require_success(cluster, "set", "--tuple", key, value)
    require_success(cluster, "restore", tmp_path / "backup", "--tuple", "--prefix", '["alice"]', "--yes")
    assert [value for _, value in read_rows(cluster)] == [b"kept"]


@pytest.mark.parametrize("is_archived", [False, True])
def test_prefix_restore_needs_force_after_later_restore_of_prefix(start_cluster, tmp_path, is_archived):
    cluster, archive = start_cluster(), tmp_path / "archive"
    with tillerkv.connect(cluster.addresses) as db, start_archiver(cluster, archive) as archiver:
        early_version = commit_rows(db, {b"bob/sword": b"+3"})
        trade_version = commit_rows(db, {b"bob/sword": None, b"alice/sword": b"+3"})
        wait_for_version(archive, trade_version)
        if not is_archived:
            archiver.send_signal(signal.SIGSTOP)
        for prefix in ("alice/", "bob/"):
            arguments = ("--prefix", prefix, "--version", early_version, "--yes", "--force")
            version = require_success(cluster, "restore", archive, *arguments)["version"]
        if is_archived:
            wait_for_version(archive, version)
        arguments = ("--prefix", "alice/", "--version", trade_version, "--yes")
        assert "add --force" in require_failure(cluster, "restore", archive, *arguments)
    assert read_rows(cluster) == [(b"bob/sword", b"+3")]


def test_prefix_restore_without_changes_fails_after_write_during_prompt(start_cluster, tmp_path):
    cluster = start_cluster()
    controller, terminal = pty.openpty()
    require_success(cluster, "set", "alice/sword", "+3")
    require_success(cluster, "backup", tmp_path / "backup")
    command = cluster.build_command("restore", tmp_path / "backup", "--prefix", "alice/")
    with open(controller) as output, open(terminal):
        with subprocess.Popen(command, stdin=terminal, stderr=terminal, stdout=subprocess.PIPE, text=True) as process:
            assert any("type yes" in line for line in output)
            require_success(cluster, "set", "alice/sword", "broken")
            os.write(controller, b"yes\n")
            assert "written after the preview" in process.communicate(timeout=300)[0]
    assert process.returncode != 0 and read_rows(cluster) == [(b"alice/sword", b"broken")]


@pytest.mark.parametrize("has_changes", [False, True])
def test_prefix_restore_of_other_version_replaces_interrupted_one(start_cluster, tmp_path, has_changes):
    source, target, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    command = ("restore", archive, "--prefix", "large/", "--yes", "--force")
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, LARGE_ROWS)
        with start_archiver(source, archive):
            with start_held_transfer(target, *command):
                pass
            transaction = db.begin()
            transaction.clear_range(b"large/001" if has_changes else b"large/", b"large0")
            wait_for_version(archive, transaction.commit())
    assert require_success(target, *command)["transactions"] == has_changes
    require_success(target, "set", "large/later", "")
    assert read_rows(target) == read_rows(source) + [(b"large/later", b"")]


def test_longest_keys_survive_import_backup_and_every_restore(start_cluster, tmp_path):
    source, target = start_cluster("--tables", 4), start_cluster("--tables", 4)
    prefix = b"k" * 9990
    rows = [(prefix + b"%010d" % index, b"v" * 10_000) for index in range(1500)]
    require_success(source, "import", "--prefix", prefix.decode(), write_file(tmp_path / "rows.jsonl", rows))
    later_rows = [(prefix + b"9%09d" % index, value) for index, (_, value) in enumerate(LARGE_ROWS)]
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, later_rows)
    require_success(source, "backup", tmp_path / "backup")
    require_success(start_cluster(), "restore", tmp_path / "backup", "--prefix", "k", "--yes", "--force")
    require_success(target, "restore", tmp_path / "backup")
    assert read_rows(target) == rows + later_rows
