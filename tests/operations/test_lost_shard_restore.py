"""`tillerkv restore --lost-shards`."""

import contextlib
import random
import re
import resource
import signal
import subprocess

import pytest
import tillerkv
from archive_support import (
    archive_log_until_write,
    scan_backup,
    start_log_only_archiver,
    read_lines,
    start_archiver,
    wait_for_version,
)
from local_cluster import wait_until
from lost_shard_support import find_user_shard, kill_shard_replicas, kill_user_shard
from node_proxy import start_node_proxy
from process_support import BINARY
from restore_support import SHORT_LOG, BackgroundCommand, Workload, trim_log
from test_backup import read_rows, require_failure, require_success, run_command, write_rows
from test_import import generate_rows, write_file
from test_standby_cluster import (
    archive_in_new_log_files,
    archive_uncopied_import,
    run_until_report,
    start_follower,
    wait_for_follower_report,
    wait_until_replayed,
)
from test_zones import FAST_MOVES, run_successfully


def declare_disks_lost(cluster, names):
    for name in names:
        run_successfully(cluster, "drain", name, "--force")


def read_reload_decision(follower):
    return next(line for line in follower.stderr if b"could undo" in line or b"all rows of version" in line)


def lose_shard(cluster, **options):
    shard = kill_shard_replicas(cluster, **options)
    declare_disks_lost(cluster, shard["replicas"])
    return shard


def test_user_and_system_rows_return_from_archive_and_live_log(start_cluster, tmp_path):
    cluster, archive = start_cluster("--tables", 6), tmp_path / "archive"
    workload = Workload(cluster)
    with workload.run_writers():
        with start_archiver(cluster, archive):
            workload.import_rows(tmp_path)
            wait_for_version(archive, workload.wait_for_commits())
        workload.wait_for_commits()
    assert require_success(cluster, "restore", archive, "--lost-shards")["ranges"] == []
    lose_shard(cluster)

    require_success(start_cluster(), "backup", tmp_path / "other")
    assert "another cluster" in require_failure(cluster, "restore", tmp_path / "other", "--lost-shards", "--force")
    (restored,) = require_success(cluster, "restore", archive, "--lost-shards")["ranges"]
    assert (restored["begin"], restored["end"], restored["missing_versions"]) == ("", r"\xff\xff", [])
    workload.check_cluster(cluster, restored["version"])
    require_success(cluster, "set", "m/later", "value")


def test_forced_promotion_keeps_rows_and_commits_after_uncopied_refill(start_cluster, tmp_path):
    source, standby, archive = start_cluster("--tables", 6), start_cluster(), tmp_path / "archive"
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, generate_rows(b"p/", 12, 500_000))
    with start_archiver(source, archive) as archiver, start_follower(source, standby, archive):
        # The limit lets the writer store the log, and no file of the refilled rows.
        resource.prlimit(archiver.pid, resource.RLIMIT_FSIZE, (200_000, 200_000))
        lose_shard(source)
        # The repetition finds no lost range, and waits too.
        for _ in range(2):
            with run_until_report(source, "waiting until they are archived", "restore", archive, "--lost-shards"):
                pass
        version = require_success(source, "set", "p/later", "value")["version"]
        wait_until(
            lambda: any(line["version"] == version for line in read_lines("history", archive, "--prefix", "p/later")),
            "the archiving of the commit",
        )
        archiver.kill()
        wait_for_follower_report(standby)
        assert require_success(standby, "promote", "--force", "--timeout", 240)["lost_ranges"] == []
    assert read_rows(standby) == read_rows(source) == scan_backup(archive)


def import_row_below_key(cluster, directory, key):
    """A backup from before this call can refill the range of `key` only with --force."""
    path = write_file(directory / "rows.jsonl", [(key + b"/imported", b"")])
    require_success(cluster, "import", "--prefix", key.decode() + "/", path)


def promote_after_forced_refill(start_cluster, tmp_path, is_writer_stopped):
    """Returns the rows that the promoted cluster should have, and those that it has."""
    large_value = random.randbytes(500_000)
    with contextlib.ExitStack() as stack:

        def archive_imported_row(cluster, key):
            stack.close()
            # The refilled range may hold no other row, and its file must exceed the writer's limit.
            with tillerkv.connect(cluster.addresses) as db:
                write_rows(db, [(key, large_value)])
            import_row_below_key(cluster, tmp_path, key)
            archive = tmp_path / f"archive-{cluster.directory.name}"
            return archive, stack.enter_context(start_archiver(cluster, archive))

        setup = kill_user_shard(start_cluster, tmp_path, archive_imported_row)
        source, standby, (archive, archiver) = setup.cluster, start_cluster(), setup.result
        stack.enter_context(BackgroundCommand(standby, "restore", archive, "--follow"))
        wait_until(lambda: standby.get_status().get("is_standby_cluster"), "the first load", timeout=300)
        if is_writer_stopped:
            archiver.kill()
        declare_disks_lost(source, setup.shard["replicas"])
        command = ("restore", setup.backup, "--lost-shards", "--force")
        assert require_success(source, *command)["is_archived"] != is_writer_stopped
        version = require_success(source, "set", "later", "value")["version"]
        if not is_writer_stopped:
            wait_for_version(archive, version)
            archiver.kill()
            assert require_success(standby, "promote", "--timeout", 240)["lost_ranges"] == []
            return dict(read_rows(source)), dict(read_rows(standby))
        archive_log_until_write(source, archive, "later", max_file_bytes=200_000)
        wait_for_follower_report(standby)
        assert require_success(standby, "promote", "--force", "--timeout", 240)["lost_ranges"] == []
    return setup.rows | {setup.key: large_value, setup.key + b"/imported": b""}, dict(read_rows(standby))


def test_forced_promotion_stops_before_uncopied_forced_refill(start_cluster, tmp_path):
    expected_rows, promoted_rows = promote_after_forced_refill(start_cluster, tmp_path, is_writer_stopped=True)
    # The original cluster never held both the imported row and the later one.
    assert promoted_rows == expected_rows


def test_promotion_keeps_commits_after_forced_refill(start_cluster, tmp_path):
    expected_rows, promoted_rows = promote_after_forced_refill(start_cluster, tmp_path, is_writer_stopped=False)
    assert promoted_rows[b"later"] == b"value" and promoted_rows == expected_rows


def test_abort_ends_forced_and_exact_refill(start_cluster, tmp_path):
    def back_up_imported_row(cluster, key):
        import_row_below_key(cluster, tmp_path, key)
        backup = tmp_path / f"exact-{cluster.directory.name}"
        require_success(cluster, "backup", backup)
        return backup

    setup = kill_user_shard(lambda *options: start_cluster(*options, "--nodes", 1), tmp_path, back_up_imported_row)
    cluster, job_names = setup.cluster, []
    declare_disks_lost(cluster, setup.shard["replicas"])
    # The pattern matches ImportRequest.step = FINISH_PART and the next two fields, so each job stays active.
    with start_node_proxy(cluster.nodes[0], re.compile(rb"(?s)\x08\x03\x10.\x1a.{1,5}lost-shards")) as proxy:
        cluster.wait_for_leader()
        for backup in (setup.backup, setup.result, setup.backup):
            command = [BINARY, "restore", backup, "--lost-shards", "--force", "--addresses", proxy.address]
            with subprocess.Popen(command) as refill:
                try:
                    wait_until(lambda: cluster.wait_for_leader()["imports"], "the reservation", timeout=300)
                finally:
                    refill.kill()
            job_names.append(require_success(cluster, "restore", backup, "--lost-shards", "--abort")["job"])
            wait_until(lambda: not cluster.wait_for_leader()["imports"], "the end of the job")
    assert [name.rpartition("-")[0] for name in job_names] == ["lost-shards", "lost-shards-exact", "lost-shards"]


def test_live_log_replaces_missing_log_file_that_no_writer_has_marked(start_cluster, tmp_path):
    cluster, archive = start_cluster("--tables", 6), tmp_path / "archive"
    with start_archiver(cluster, archive):
        version = require_success(cluster, "set", "item/1", "sword")["version"]
        wait_for_version(archive, version)
        earlier_paths = set(archive.glob("*.log"))
        wait_for_version(archive, require_success(cluster, "set", "item/2", "shield")["version"])
    for path in set(archive.glob("*.log")) - earlier_paths:
        path.unlink()
    lose_shard(cluster)
    (restored,) = require_success(cluster, "restore", archive, "--lost-shards")["ranges"]
    assert restored["missing_versions"] == []
    assert read_rows(cluster) == [(b"item/1", b"sword"), (b"item/2", b"shield")]
    require_success(cluster, "restore", archive, "--prefix", "item/", "--version", version, "--yes", "--force")
    assert read_rows(cluster) == [(b"item/1", b"sword")]


def test_second_loss_is_refilled_from_the_same_backup(start_cluster, tmp_path):
    cluster, backup, dead_names = start_cluster("--tables", 9), tmp_path / "backup", []
    require_success(cluster, "backup", backup)
    for key in ("first", "second"):
        require_success(cluster, "set", key, "value")
        dead_names += lose_shard(cluster, dead_names=dead_names)["replicas"]
        (restored,) = require_success(cluster, "restore", backup, "--lost-shards")["ranges"]
        assert restored["missing_versions"] == []
    assert read_rows(cluster) == [(b"first", b"value"), (b"second", b"value")]


def test_import_refills_its_prefix_while_system_rows_are_lost(start_cluster, tmp_path):
    cluster = start_cluster("--tables", 6)
    assert lose_shard(cluster)["begin"] == ""
    rows = [(b"p/1", b"value")]
    require_success(cluster, "import", "--prefix", "p/", write_file(tmp_path / "rows.jsonl", rows))
    assert read_rows(cluster, b"p/", b"p0") == rows


def test_consumed_import_is_not_repeated_as_a_refill(start_cluster, tmp_path):
    source, restored = start_cluster(), start_cluster("--tables", 6)
    command = ("import", "--prefix", "p/", write_file(tmp_path / "rows.jsonl", [(b"p/1", b"gift")]))
    require_success(source, *command)
    require_success(source, "clear", "p/1")
    require_success(source, "backup", tmp_path / "backup")
    # Only the system rows of this cluster record the import.
    require_success(restored, "restore", tmp_path / "backup")
    assert lose_shard(restored)["begin"] == ""
    assert "may have published this input" in require_failure(restored, *command)


def refill_gift_without_system_rows(cluster, directory):
    """Returns the command of the import."""
    assert lose_shard(cluster)["begin"] == ""
    command = ("import", "--prefix", "p/", write_file(directory / "rows.jsonl", [(b"p/1", b"gift")]))
    require_success(cluster, *command)
    return command


def test_import_without_system_rows_is_recorded_after_many_later_jobs(start_cluster, tmp_path):
    cluster = start_cluster("--tables", 6)
    require_success(cluster, "backup", tmp_path / "backup")
    command = refill_gift_without_system_rows(cluster, tmp_path)
    # Each of these divides the lost range, and the refill has a job for each piece.
    for index in range(17):
        require_success(cluster, "import", "--prefix", f"q{index:02}/", write_file(tmp_path / "empty", []))
    require_success(cluster, "restore", tmp_path / "backup", "--lost-shards")
    require_success(cluster, "clear", "p/1")
    assert "published this input" in require_failure(cluster, *command)


def test_copy_at_refill_of_system_rows_recognizes_earlier_import(start_cluster, tmp_path):
    source, restored, archive = start_cluster("--tables", 6), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive):
        command = refill_gift_without_system_rows(source, tmp_path)
        version = require_success(source, "restore", archive, "--lost-shards")["ranges"][-1]["version"]
        wait_for_version(archive, version)
    require_success(restored, "restore", archive, "--version", version)
    require_success(restored, "clear", "p/1")
    assert "published this input" in require_failure(restored, *command)


def test_repeated_import_fails_after_forced_refill_has_omitted_its_rows(start_cluster, tmp_path):
    def import_row(cluster, key):
        import_row_below_key(cluster, tmp_path, key)
        require_success(cluster, "set", key.decode() + "/later", "")

    setup = kill_user_shard(start_cluster, tmp_path, import_row)
    declare_disks_lost(setup.cluster, setup.shard["replicas"])
    require_success(setup.cluster, "restore", setup.backup, "--lost-shards", "--force")
    command = ("import", "--prefix", setup.key.decode() + "/", tmp_path / "rows.jsonl")
    assert "has replaced its rows" in require_failure(setup.cluster, *command)


@pytest.mark.parametrize("is_refilled", [False, True])
def test_import_fails_if_its_range_is_lost_before_it_is_archived(start_cluster, tmp_path, is_refilled):
    cluster, path = start_cluster("--tables", 6), write_file(tmp_path / "rows", generate_rows(b"p/", 1, 900_000))
    archive, command = tmp_path / "archive", ("import", "--prefix", "p/", path, "--timeout", 600)
    with start_archiver(cluster, archive):
        pass
    require_success(cluster, *command)
    with start_log_only_archiver(cluster, archive, max_file_bytes=200_000):
        wait_until(lambda: read_lines("history", archive, "--prefix", "p/"), "the archiving of the import")
        with run_until_report(cluster, "cannot copy rows", *command) as importer:
            if is_refilled:
                importer.send_signal(signal.SIGSTOP)
            lose_shard(
                cluster, select_shard=lambda shards: [item for item in shards if item["begin"] in ("", "p/")][-1]
            )
            if is_refilled:
                require_success(cluster, "restore", archive, "--lost-shards", "--force", "--timeout", 300)
                importer.send_signal(signal.SIGCONT)
            assert "have been lost since" in importer.stderr.read()
            assert importer.wait() == 3


def test_gap_in_system_rows_needs_full_restore(start_cluster, tmp_path):
    cluster = start_cluster("--tables", 6, *SHORT_LOG)
    require_success(cluster, "backup", tmp_path / "backup")
    trim_log(cluster, require_success(cluster, "set", "key", "value")["version"])
    lose_shard(cluster)
    assert "full restore" in require_failure(cluster, "restore", tmp_path / "backup", "--lost-shards", "--force")

    target = start_cluster()
    require_success(cluster, "backup", tmp_path / "later")
    for arguments in ((), ("--force",)):
        assert "could apply twice" in require_failure(target, "restore", tmp_path / "later", *arguments)
    require_success(target, "restore", tmp_path / "backup")


def test_unarchived_import_is_named_and_needs_force(start_cluster, tmp_path):
    def import_row(cluster, key):
        path = write_file(tmp_path / "rows.jsonl", [(key + b"/imported", b"")])
        version = require_success(cluster, "import", "--prefix", key.decode() + "/", path)["version"]
        require_success(cluster, "set", key.decode(), "later")
        return version

    setup = kill_user_shard(start_cluster, tmp_path, import_row)
    cluster, rows, key, version = setup.cluster, setup.rows, setup.key, setup.result
    declare_disks_lost(cluster, setup.shard["replicas"])

    command = ("restore", setup.backup, "--lost-shards")
    assert f"versions {version} to {version}" in require_failure(cluster, *command)
    with pytest.raises(tillerkv.RangeLostError):
        read_rows(cluster)
    require_success(cluster, *command, "--force")
    assert dict(read_rows(cluster)) == rows | {key: b"later"}


@pytest.mark.parametrize("is_same_backup", [False, True])
def test_unarchived_prefix_restore_is_repeated_from_same_backup_or_skipped(start_cluster, tmp_path, is_same_backup):
    def roll_back_row(cluster, key):
        backup = tmp_path / f"rollback-{cluster.directory.name}"
        require_success(cluster, "set", key.decode(), "restored")
        require_success(cluster, "backup", backup)
        require_success(cluster, "set", key.decode(), "undone")
        require_success(cluster, "restore", backup, "--prefix", key.decode(), "--yes")
        require_success(cluster, "set", key.decode() + "/later", "kept")
        return backup

    setup = kill_user_shard(start_cluster, tmp_path, roll_back_row)
    declare_disks_lost(setup.cluster, setup.shard["replicas"])
    if is_same_backup:
        require_success(setup.cluster, "restore", setup.result, "--lost-shards")
    else:
        require_success(setup.cluster, "restore", setup.backup, "--lost-shards", "--force")
    later_rows = {setup.key: b"restored" if is_same_backup else b"undone", setup.key + b"/later": b"kept"}
    assert dict(read_rows(setup.cluster)) == setup.rows | later_rows


def test_range_that_backup_lacks_does_not_block_other_lost_ranges(start_cluster, tmp_path):
    setup = kill_user_shard(start_cluster, tmp_path, table_count=9)
    cluster, backup, dead_names = setup.cluster, tmp_path / "partial", set(setup.shard["replicas"])
    declare_disks_lost(cluster, dead_names)

    def have_moves_ended():
        shards = run_successfully(cluster, "shards")
        return not any(shard["incoming"] or dead_names & set(shard["replicas"]) for shard in shards)

    wait_until(have_moves_ended, "the end of the moves", timeout=300)
    lacked_ranges = require_success(cluster, "backup", backup)["lost_ranges"]
    require_success(cluster, "set", "zone", "later")
    lose_shard(cluster, dead_names=dead_names)

    assert "no restorable version" in require_failure(cluster, "restore", backup, "--lost-shards")
    require_success(cluster, "set", "zone/writable", "")
    assert require_success(cluster, "backup", tmp_path / "last")["lost_ranges"] == lacked_ranges
    assert read_rows(cluster, b"zone", b"zone/") == [(b"zone", b"later")]


@pytest.mark.parametrize("has_system_rows", [False, True])
def test_follower_refills_lost_range_of_standby_cluster_before_promotion(start_cluster, tmp_path, has_system_rows):
    source, standby, archive = start_cluster(), start_cluster("--tables", 6, *FAST_MOVES), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive) as follower:
        # The standby cluster places an import on all its servers, apart from the system rows.
        path = write_file(tmp_path / "rows.jsonl", generate_rows(b"p/", 2500, 10_000))
        require_success(source, "import", "--prefix", "p/", path)
        wait_until_replayed(source, standby)
        follower.process.send_signal(signal.SIGSTOP)
        shard = lose_shard(standby) if has_system_rows else lose_shard(standby, select_shard=find_user_shard)
        # A shard can hold only system rows, which every commit writes.
        key = "later" if shard["begin"].startswith(r"\xff") else shard["begin"] + "/later"
        wait_for_version(archive, require_success(source, "set", key, "value")["version"])
        follower.process.send_signal(signal.SIGCONT)
        require_success(standby, "promote", "--timeout", 240)
    assert read_rows(standby) == read_rows(source)


def test_promotion_outlasts_refill_during_its_read_of_the_cursor(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster("--tables", 6, "--nodes", 1), tmp_path / "archive"
    with start_archiver(source, archive):
        with start_follower(source, standby, archive):
            pass
        with start_node_proxy(standby.nodes[0], re.compile(rb"\xff/r/cursor\x00")) as proxy:
            standby.wait_for_leader()
            with subprocess.Popen([BINARY, "promote", "--timeout", "240", "--addresses", proxy.address]) as promotion:
                try:
                    assert proxy.has_discarded_request.wait(200)
                    promotion.send_signal(signal.SIGSTOP)
                    proxy.allows_request = True
                    lose_shard(standby)
                    with start_follower(source, standby, archive):
                        promotion.send_signal(signal.SIGCONT)
                        assert promotion.wait(300) == 0
                finally:
                    promotion.kill()
    assert read_rows(standby) == read_rows(source)


def test_follower_reloads_if_refill_of_standby_cluster_needs_missing_row_file(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster("--tables", 6, *FAST_MOVES), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        path = write_file(tmp_path / "rows.jsonl", generate_rows(b"p/", 2500, 10_000))
        require_success(source, "import", "--prefix", "p/", path)
        wait_until_replayed(source, standby)
    lose_shard(standby, select_shard=find_user_shard)
    require_success(source, "set", "later", "value")
    for path in archive.glob("*.rows"):
        path.unlink()
    with start_archiver(source, archive), BackgroundCommand(standby, "restore", archive, "--follow"):
        require_success(standby, "promote", "--timeout", 240)
    assert read_rows(standby) == read_rows(source)


def test_standby_without_cursor_keeps_commits_of_missing_log_file(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster("--tables", 6), tmp_path / "archive"
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, [(b"row/%d" % index, random.randbytes(500_000)) for index in range(8)])
    with start_archiver(source, archive), start_follower(source, standby, archive):
        earlier_paths = set(archive.glob("*.log"))
        wait_until_replayed(source, standby)
    for path in set(archive.glob("*.log")) - earlier_paths:
        path.unlink()
    # The limit lets the writer mark the files, and not copy the rows.
    command = ["prlimit", "--fsize=2000000", *source.build_command("backup", archive, "--continuous")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as writer:
        try:
            assert any("is missing" in line for line in writer.stderr)
        finally:
            writer.kill()
    lose_shard(standby)
    with subprocess.Popen(standby.build_command("restore", archive, "--follow"), stderr=subprocess.PIPE) as follower:
        try:
            assert b"could undo" in read_reload_decision(follower)
        finally:
            follower.kill()
    with start_archiver(source, archive), BackgroundCommand(standby, "restore", archive, "--follow"):
        require_success(standby, "promote", "--timeout", 240)
    assert read_rows(standby) == read_rows(source)


def test_standby_without_cursor_keeps_rows_of_missing_row_file(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster("--tables", 6), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        earlier_paths = set(archive.glob("*.rows"))
        path = write_file(tmp_path / "rows.jsonl", generate_rows(b"p/", 2, 1_000_000))
        require_success(source, "import", "--prefix", "p/", path)
        wait_until_replayed(source, standby)
    for path in set(archive.glob("*.rows")) - earlier_paths:
        path.unlink()
    # The limit lets the writer mark the files, and not copy the rows.
    command = ["prlimit", "--fsize=200000", *source.build_command("backup", archive, "--continuous")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as writer:
        try:
            assert any("is missing" in line for line in writer.stderr)
        finally:
            writer.kill()
    lose_shard(standby)
    with subprocess.Popen(standby.build_command("restore", archive, "--follow"), stderr=subprocess.PIPE) as follower:
        try:
            assert b"could undo" in read_reload_decision(follower)
        finally:
            follower.kill()


def test_standby_without_cursor_is_promoted_after_uncopied_import(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster("--tables", 6), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        pass
    other_rows = archive_uncopied_import(source, archive, tmp_path)
    lose_shard(standby)
    with subprocess.Popen(standby.build_command("restore", archive, "--follow"), stderr=subprocess.PIPE) as follower:
        try:
            assert b"all rows of version" in read_reload_decision(follower)
            wait_for_follower_report(standby)
            result = require_success(standby, "promote", "--force", "--timeout", 240)
        finally:
            follower.kill()
    assert result["lost_ranges"] == [{"begin": "p/", "end": "p0"}]
    assert read_rows(standby) == other_rows


@pytest.mark.xfail(strict=True, raises=ChildProcessError, reason="a reload could undo the commits of the missing file")
def test_standby_without_cursor_is_reloaded_despite_open_damage_gap(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster("--tables", 6), tmp_path / "archive"
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, [(b"row", random.randbytes(500_000))])
    with start_archiver(source, archive), start_follower(source, standby, archive):
        pass
    for path in archive_in_new_log_files(source, archive, "set", "key", "value"):
        path.unlink()
    # The limit lets the writer mark the files, and not copy the rows.
    command = ["prlimit", "--fsize=200000", *source.build_command("backup", archive, "--continuous")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as writer:
        try:
            assert any("is missing" in line for line in writer.stderr)
        finally:
            writer.kill()
    lose_shard(standby)
    with subprocess.Popen(standby.build_command("restore", archive, "--follow"), stderr=subprocess.PIPE) as follower:
        try:
            report = read_reload_decision(follower)
        finally:
            follower.kill()
    if b"could undo" in report:
        raise ChildProcessError(report)


def test_refill_of_standby_cluster_is_refused_as_invalid(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        exit_code, result = run_command(standby, "restore", archive, "--lost-shards")
    assert exit_code == 2 and "restore --follow" in result["error"]["message"]


def test_forced_promotion_lists_range_that_standby_cluster_has_lost(start_cluster, tmp_path):
    source, standby, archive = start_cluster(), start_cluster("--tables", 6, *FAST_MOVES), tmp_path / "archive"
    with start_archiver(source, archive), start_follower(source, standby, archive):
        path = write_file(tmp_path / "rows.jsonl", generate_rows(b"p/", 2500, 10_000))
        require_success(source, "import", "--prefix", "p/", path)
        wait_until_replayed(source, standby)
    lose_shard(standby, select_shard=find_user_shard)
    assert require_success(standby, "promote", "--force")["lost_ranges"]


def test_repeated_import_does_not_report_success_for_its_lost_range(start_cluster, tmp_path):
    def select_imported_shard(shards):
        return find_user_shard([shard for shard in shards if shard["begin"] > "p/"])

    cluster = start_cluster("--tables", 6, *FAST_MOVES)
    command = ("import", "--prefix", "p/", write_file(tmp_path / "rows.jsonl", generate_rows(b"p/", 2500, 10_000)))
    require_success(cluster, *command)
    lose_shard(cluster, select_shard=select_imported_shard)
    assert "nothing was changed" in require_failure(cluster, *command)
