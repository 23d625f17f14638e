"""Archives through damaged files, wrong clocks, an uncopied import and faults of the target."""

import json
import os
import random
import resource
import shutil
import subprocess
import time

import pytest
import tillerkv
from archive_support import (
    format_time,
    is_restorable,
    read_lines,
    run_offline,
    scan_backup,
    start_archiver,
    start_log_only_archiver,
    wait_for_version,
)
from held_transfer import start_held_transfer
from local_cluster import wait_until
from process_support import BINARY, find_base_port
from s3_stub import start_s3_stub
from test_archive import commit_rows, get_metric
from test_backup import read_rows, require_failure, require_success, run_command
from test_import import write_file
from test_standby_cluster import run_until_report, start_follower, wait_until_replayed


def test_writer_is_ready_only_after_it_has_replaced_missing_files(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    for pattern in ("*.log", "*.rows"):
        with start_archiver(cluster, target):
            wait_for_version(target, require_success(cluster, "set", pattern, "value")["version"])
        for path in target.glob(pattern):
            path.unlink()
        with start_archiver(cluster, target):
            assert scan_backup(target) == read_rows(cluster)
            assert run_offline("restore", target, "--verify-only").returncode == 0


def test_running_writer_replaces_a_damaged_log_file(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    with tillerkv.connect(cluster.addresses) as db, start_archiver(cluster, target):
        wait_for_version(target, commit_rows(db, {b"first": b"row"}))
        for path in target.glob("*.log"):
            path.write_bytes(bytes(path.stat().st_size))
        assert not is_restorable(target)
        wait_until(lambda: commit_rows(db, {b"busy": b""}) and is_restorable(target), "the new copy", timeout=180)
        wait_for_version(target, commit_rows(db, {b"busy": None}))
        assert scan_backup(target) == [(b"first", b"row")]


def test_running_writer_finds_a_damaged_row_file(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    require_success(cluster, "set", "first", "row")
    with start_archiver(cluster, target):
        pass
    for path in target.glob("*.rows"):
        path.write_bytes(bytes(path.stat().st_size))
    assert not is_restorable(target)
    # No row has changed, so only the scrub reads the files. A pass takes 2 s.
    with start_archiver(cluster, target, "--retention-days", 8 / 86400):
        wait_until(lambda: run_offline("restore", target, "--verify-only").returncode == 0, "the new copy", timeout=180)
    assert scan_backup(target) == [(b"first", b"row")]


def test_restarted_writer_waits_for_an_unmounted_target(start_cluster, tmp_path):
    cluster, target, volume = start_cluster(), tmp_path / "archive", tmp_path / "volume"
    with start_archiver(cluster, target):
        pass
    (summary,) = read_lines("restore", target, "--verify-only")
    target.rename(volume)
    target.mkdir()
    with run_until_report(cluster, "it is not mounted", "backup", f"{target}/", "--continuous"):
        assert not any(target.iterdir())
        volume.rename(target)
        wait_for_version(target, require_success(cluster, "set", "later", "row")["version"])
    assert read_lines("restore", target, "--verify-only")[0]["backup_id"] == summary["backup_id"]

    shutil.rmtree(target)
    with start_archiver(cluster, target, "--new-archive"):
        assert scan_backup(target) == [(b"later", b"row")]


def test_uncopied_import_costs_only_its_range(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    rows = [(b"catalog/%02d" % index, random.randbytes(250_000).hex().encode()) for index in range(40)]
    with start_archiver(cluster, target):
        require_success(cluster, "set", "first", "row")
    require_success(cluster, "import", "--prefix", "catalog/", write_file(tmp_path / "rows.jsonl", rows))
    version = require_success(cluster, "set", "item/1", "sword")["version"]
    # The limit lets the writer store the log, and no file of the imported rows.
    command = ["prlimit", "--fsize=2000000", *cluster.build_command("backup", target, "--continuous")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as writer:
        try:
            wait_until(lambda: is_restorable(target, "--prefix", "item/", "--version", version), "the later commit")
            writer.terminate()
            assert writer.wait(120) != 0
            assert "may lack acknowledged commits" in json.loads(writer.stdout.read())["error"]["message"]
        finally:
            writer.kill()
    assert scan_backup(target, "--prefix", "item/") == [(b"item/1", b"sword")]
    assert "range_lost" in run_offline("scan", "--backup", target, "--prefix", "catalog/").stdout
    verification = run_offline("restore", target, "--verify-only", "--version", version)
    assert verification.returncode == 3 and "the writer has not copied" in verification.stdout
    require_success(cluster, "clear", "item/1")
    require_success(cluster, "restore", target, "--prefix", "item/", "--yes")
    assert read_rows(cluster, b"item/") == [(b"item/1", b"sword")]

    restored = start_cluster()
    assert "--force" in require_failure(restored, "restore", target)
    result = require_success(restored, "restore", target, "--force")
    assert result["lost_ranges"] == [{"begin": "catalog/", "end": "catalog0"}]
    assert read_rows(restored) == [(b"first", b"row"), (b"item/1", b"sword")]


def test_forced_restore_reports_skipped_import_that_the_writer_copies_meanwhile(start_cluster, tmp_path):
    cluster, restored, target = start_cluster(), start_cluster(), tmp_path / "archive"
    rows = [(b"catalog/%02d" % index, random.randbytes(250_000).hex().encode()) for index in range(12)]
    with tillerkv.connect(cluster.addresses) as db:
        commit_rows(db, {b"%s/%d" % (name, index): bytes(500_000) for name in (b"a", b"z") for index in range(6)})
        with start_archiver(cluster, target):
            pass
        require_success(cluster, "import", "--prefix", "catalog/", write_file(tmp_path / "rows.jsonl", rows))
        version = commit_rows(db, {b"item": b""})
        command = ["prlimit", "--fsize=2000000", *cluster.build_command("backup", target, "--continuous")]
        with subprocess.Popen(command) as writer:
            try:
                wait_until(lambda: is_restorable(target, "--prefix", "item", "--version", version), "the later commit")
            finally:
                writer.kill()
        log_paths = list(target.glob("*.log"))
        with start_held_transfer(
            restored, "restore", target, "--force", "--timeout", 600, stdout=subprocess.PIPE
        ) as restore:
            # The restore loads the new manifest after its read of a merged file has failed.
            with start_archiver(cluster, target):
                wait_until(
                    lambda: commit_rows(db, {b"item": b""}) and not any(path.exists() for path in log_paths),
                    "the merge of the log files",
                    timeout=300,
                )
            restore.release_transfer()
            result = json.loads(restore.communicate(timeout=300)[0])
    assert result["lost_ranges"] == [{"begin": "catalog/", "end": "catalog0"}]
    assert not any(key.startswith(b"catalog/") for key, _ in read_rows(restored))


def test_missing_log_file_blocks_no_restore_of_earlier_version_and_no_follower(start_cluster, tmp_path):
    cluster, standby, target = start_cluster(), start_cluster(), tmp_path / "archive"
    with start_archiver(cluster, target):
        with start_follower(cluster, standby, target):
            version = require_success(cluster, "set", "item/1", "sword")["version"]
            wait_until_replayed(cluster, standby)
        expected_rows, earlier_paths = read_rows(cluster), set(target.glob("*.log"))
        last_version = json.loads(run_offline("restore", target, "--verify-only").stdout)["max_version"]
        wait_for_version(target, require_success(cluster, "clear", "item/1")["version"])
    for path in set(target.glob("*.log")) - earlier_paths:
        path.unlink()
    with start_archiver(cluster, target), start_follower(cluster, standby, target):
        require_success(standby, "promote", "--timeout", 240)
    assert read_rows(standby) == read_rows(cluster)
    # The live log has the commit of the missing file, so the restore needs no --force.
    require_success(cluster, "restore", target, "--prefix", "item/", "--version", version, "--yes")
    assert dict(read_rows(cluster))[b"item/1"] == b"sword"
    restored = start_cluster()
    require_success(restored, "restore", target, "--version", last_version)
    assert read_rows(restored) == expected_rows


def test_step_of_all_clocks_expires_nothing_and_hides_no_lag(start_cluster, tmp_path, monkeypatch):
    target, offset_link, port = tmp_path / "archive", tmp_path / "clock-offset", find_base_port()
    monkeypatch.setenv("TILLERKV_FAULT_DIRECTORY", str(tmp_path))
    monkeypatch.setenv("LD_PRELOAD", f"{BINARY.parent}/libfault_shim.so")
    cluster = start_cluster()
    with tillerkv.connect(cluster.addresses) as db:
        with start_archiver(cluster, target):
            first_version = commit_rows(db, {b"gold": b"10"})
            early_time = format_time(time.time())
            wait_until(lambda: is_restorable(target, "--time", early_time), "the archiving of the time")
            wait_for_version(target, commit_rows(db, {b"gold": b"20"}))
            later_time = format_time(time.time())
            wait_until(lambda: is_restorable(target, "--time", later_time), "a later sample of the clock")
            offset_link.symlink_to(str(40 * 86400))

            def has_future_commit():
                wait_for_version(target, commit_rows(db, {b"other": b""}))
                return read_lines("history", target)[-1]["commit_time"] > time.time() + 86400

            wait_until(has_future_commit, "the step of the commit time")
        # A writer expires files at its start.
        with start_archiver(cluster, target, "--metrics-listen", port) as writer:
            wait_for_version(target, commit_rows(db, {b"other": b""}))
            offset_link.unlink()
            commit_rows(db, {b"gold": b"500"})
            late_time = format_time(time.time())
            wait_for_version(target, commit_rows(db, {b"gold": b"0"}))
            assert "clock" in run_offline("scan", "--backup", target, "--time", late_time).stderr
            assert "clock" in run_offline("history", target, "--since", late_time).stderr
            assert scan_backup(target, "--version", first_version) == [(b"gold", b"10")]
            assert scan_backup(target, "--time", early_time) == [(b"gold", b"10")]
            resource.prlimit(writer.pid, resource.RLIMIT_FSIZE, (0, 0))
            wait_until(lambda: get_metric(port, "tillerkv_archive_lag_seconds") > 3, "the growth of the lag")


@pytest.fixture
def store(monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    with start_s3_stub() as store:
        monkeypatch.setenv("AWS_ENDPOINT_URL", store.url)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")
        yield store


def test_error_in_a_response_with_status_200_is_retried(start_cluster, store):
    cluster = start_cluster()
    require_success(cluster, "set", "key", "value")
    store.fails_first_writes = True
    require_success(cluster, "backup", "s3://bucket/backup")
    assert scan_backup("s3://bucket/backup") == [(b"key", b"value")]


def test_signal_ends_a_writer_whose_target_does_not_answer(start_cluster, store):
    cluster = start_cluster()
    with start_archiver(cluster, "s3://bucket/archive") as writer:
        store.is_answering.clear()
        require_success(cluster, "set", "key", "value")
        writer.terminate()
        # The requests to the target end after 147 s.
        assert writer.wait(90) != 0
        assert "may lack acknowledged commits" in writer.stdout.read()


def test_writer_outlasts_an_outage_at_its_start(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    for node in cluster.nodes:
        node.stop_process()
    command = cluster.build_command("backup", target, "--continuous", "--timeout", 2)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as writer:
        try:
            assert "retrying" in writer.stderr.readline()
            for node in cluster.nodes:
                node.start_if_stopped()
            # An earlier commit can precede the archive's first version.
            wait_until(lambda: is_restorable(target), "the first version of the archive")
            wait_for_version(target, require_success(cluster, "set", "key", "value")["version"])
        finally:
            writer.kill()


def test_acknowledged_import_is_restorable_after_the_loss_of_the_cluster(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    # At the writer's rate, their copy takes 40 s.
    rows = [(b"catalog/%02d" % index, b"%02d" % index * 250_000) for index in range(80)]
    with start_archiver(cluster, target, "--max-mib-per-second", 1):
        version = require_success(cluster, "import", "--prefix", "catalog/", write_file(tmp_path / "rows.jsonl", rows))[
            "version"
        ]
        wait_until(
            lambda: is_restorable(target, "--prefix", "other/", "--version", version), "the archiving of the log"
        )
        for server in cluster.servers:
            server.stop_process()
    assert is_restorable(target, "--prefix", "catalog/", "--reverse", "--version", version)


def test_acknowledged_prefix_restore_is_restorable(start_cluster, tmp_path):
    cluster, backup, target = start_cluster(), tmp_path / "backup", tmp_path / "archive"
    rows = [(b"catalog/%02d" % index, b"%02d" % index * 250_000) for index in range(10)]
    with tillerkv.connect(cluster.addresses) as db:
        commit_rows(db, dict(rows))
        require_success(cluster, "backup", backup)
        commit_rows(db, {key: None for key, _ in rows})
    with start_archiver(cluster, target, "--max-mib-per-second", 1):
        version = require_success(cluster, "restore", backup, "--prefix", "catalog/", "--yes")["version"]
    assert scan_backup(target, "--version", version) == rows


def test_import_succeeds_if_the_target_of_the_writer_hangs(start_cluster, store, tmp_path):
    cluster, rows = start_cluster(), [(b"catalog/1", b"sword")]
    command = cluster.build_command("import", "--prefix", "catalog/", write_file(tmp_path / "rows.jsonl", rows))
    with start_archiver(cluster, "s3://bucket/archive"):
        store.is_answering.clear()
        subprocess.run(command, check=True, timeout=200)
    assert read_rows(cluster) == rows


def test_import_during_writer_outage_reports_that_its_rows_are_not_archived(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    rows = [(b"catalog/%02d" % index, random.randbytes(250_000).hex().encode()) for index in range(12)]
    with start_archiver(cluster, target):
        pass
    command = ("import", "--prefix", "catalog/", write_file(tmp_path / "rows.jsonl", rows))
    result = require_success(cluster, *command)
    assert (result["is_archived"], result["archives"]) == (False, [])
    version = require_success(cluster, "set", "item", "sword")["version"]
    with start_log_only_archiver(cluster, target):
        wait_until(lambda: is_restorable(target, "--prefix", "item", "--version", version), "the later commit")
    assert not is_restorable(target, "--prefix", "catalog/", "--version", version)
    with start_archiver(cluster, target):
        result = require_success(cluster, *command)
    (summary,) = read_lines("restore", target, "--verify-only")
    assert (result["is_archived"], result["archives"]) == (True, [summary["backup_id"]])
    assert scan_backup(target, "--prefix", "catalog/", "--version", version) == rows


def test_import_waits_for_the_writer_of_each_copy_of_an_archive(start_cluster, tmp_path):
    cluster, target, copied_target = start_cluster(), tmp_path / "archive", tmp_path / "copy"
    path = write_file(tmp_path / "rows.jsonl", [(b"catalog/1", random.randbytes(250_000).hex().encode())])
    with start_archiver(cluster, target):
        pass
    shutil.copytree(target, copied_target)
    with start_archiver(cluster, target), start_archiver(cluster, copied_target) as writer:
        # The limit lets this writer store the log, and no file of the imported rows.
        resource.prlimit(writer.pid, resource.RLIMIT_FSIZE, (200_000, 200_000))
        exit_code, result = run_command(cluster, "import", "--prefix", "catalog/", path, "--timeout", 20)
    assert exit_code == 4 and "cannot copy rows" in result["error"]["message"]
    assert read_rows(cluster) == []


def test_import_publishes_nothing_if_the_writer_stops_during_the_copy(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    rows = [(b"catalog/%02d" % index, b"%02d" % index * 250_000) for index in range(80)]
    path = write_file(tmp_path / "rows.jsonl", rows)
    command = cluster.build_command("import", "--prefix", "catalog/", path, "--timeout", 30)
    with start_archiver(cluster, target, "--max-mib-per-second", 1) as writer:
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert any("is copying rows" in line for line in process.stderr)
                writer.kill()
                process.communicate(timeout=200)
                assert process.returncode == 4
            finally:
                process.kill()
    assert read_rows(cluster) == []

    # The next writer removes the files of the aborted job.
    require_success(cluster, "import", "--prefix", "catalog/", "--abort")
    paths = [path for path in target.glob("*.rows") if path.stat().st_size > 1000]
    assert paths
    with start_archiver(cluster, target):
        wait_until(lambda: not any(path.exists() for path in paths), "the removal of the staged files")


def test_repeated_import_succeeds_if_the_writer_completes_the_copy_after_sigterm(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    rows = [(b"catalog/1", random.randbytes(250_000).hex().encode())]
    path = write_file(tmp_path / "rows.jsonl", rows)
    command = cluster.build_command("import", "--prefix", "catalog/", path, "--timeout", 60)
    with start_archiver(cluster, target):
        pass
    subprocess.run(command, check=True)
    with start_log_only_archiver(cluster, target, 200_000) as writer:
        wait_until(lambda: read_lines("history", target, "--prefix", "catalog/"), "the archiving of the import")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert any("cannot copy rows" in line for line in process.stderr)
                writer.terminate()
                resource.prlimit(writer.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
                assert writer.wait(200) == 0
                process.communicate(timeout=200)
                assert process.returncode == 0
            finally:
                process.kill()
    assert scan_backup(target) == rows


def test_import_waits_for_a_writer_that_restarts_during_the_copy(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    rows = [(b"catalog/%02d" % index, b"%02d" % index * 250_000) for index in range(80)]
    path = write_file(tmp_path / "rows.jsonl", rows)
    command = cluster.build_command("import", "--prefix", "catalog/", path, "--timeout", 600)
    with start_archiver(cluster, target, "--max-mib-per-second", 1) as writer:
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert any("is copying rows" in line for line in process.stderr)
                writer.kill()
                assert any("has stopped during the copy" in line for line in process.stderr)
                with start_archiver(cluster, target):
                    assert "may lack" not in process.communicate(timeout=200)[1]
                assert process.returncode == 0
            finally:
                process.kill()
    assert scan_backup(target) == rows


def test_import_publishes_nothing_if_the_running_writer_cannot_copy_it(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    rows = [(b"catalog/%02d" % index, random.randbytes(250_000).hex().encode()) for index in range(12)]
    command = ("import", "--prefix", "catalog/", write_file(tmp_path / "rows.jsonl", rows))
    with start_archiver(cluster, target) as writer:
        # The limit lets the writer store the log, and no file of the imported rows.
        resource.prlimit(writer.pid, resource.RLIMIT_FSIZE, (2_000_000, resource.RLIM_INFINITY))
        exit_code, result = run_command(cluster, *command, "--timeout", 20)
        assert exit_code == 4 and "cannot copy rows" in result["error"]["message"]
        assert read_rows(cluster) == []
        resource.prlimit(writer.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        version = require_success(cluster, *command)["version"]
    assert scan_backup(target, "--version", version) == rows
