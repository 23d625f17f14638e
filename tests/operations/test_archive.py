"""`backup --continuous`, `history` and `scan --backup` against real clusters."""

import json
import math
import os
import pathlib
import random
import re
import resource
import signal
import subprocess
import time
import urllib.request

from archive_support import (
    ModelWriter,
    format_time,
    is_restorable,
    read_lines,
    run_offline,
    scan_backup,
    start_archiver,
    wait_for_version,
)
from local_cluster import wait_until
from monitoring_support import get_metrics
from process_support import find_base_port

import tillerkv

ROOT = pathlib.Path(__file__).resolve().parents[2]


def commit_rows(db, rows, annotation=b""):
    """Clears the keys whose value is None, and returns the version."""
    transaction = db.begin()
    transaction.set_annotation(annotation)
    for key, value in rows.items():
        transaction.clear(key) if value is None else transaction.set(key, value)
    return transaction.commit()


def get_metric(port, name):
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=60) as response:
        return float(re.search(rf"^{name} (.*)", response.read().decode(), re.MULTILINE)[1])


def run_failing_backup(cluster, *arguments):
    process = subprocess.run(cluster.build_command("backup", *arguments), capture_output=True, text=True, timeout=300)
    assert process.returncode != 0
    return process.stderr


def test_archive_has_every_version_after_crashes_failover_and_imports(start_cluster, tmp_path):
    cluster, target = start_cluster("--table-arg=--version-retention=600"), tmp_path / "archive"
    with tillerkv.connect(cluster.addresses) as db:
        model = ModelWriter(cluster, db, tmp_path)
        model.commit_writes(1)
        for round_index in range(3):
            with start_archiver(cluster, target):
                model.commit_writes(5)
                if round_index == 1:
                    cluster.get_leader().stop_process()
                model.import_rows()
                model.commit_writes(5)
            model.commit_writes(5)
        with start_archiver(cluster, target) as archiver:
            model.check_archive(target)
            version = model.commit_writes(1)
            archiver.terminate()
            assert archiver.wait(120) == 0
            assert json.loads(archiver.stdout.read())["max_version"] >= version
    rows = model.rows_by_version[version]
    assert scan_backup(target) == rows
    assert scan_backup(target, "--limit", 3) == rows[:3]
    assert scan_backup(target, "--reverse", "--limit", len(rows) - 3) == rows[:2:-1]


def test_second_writer_fences_the_first_and_other_uses_are_refused(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    with tillerkv.connect(cluster.addresses) as db, start_archiver(cluster, target) as first:
        model = ModelWriter(cluster, db, tmp_path)
        model.commit_writes(3)
        first.send_signal(signal.SIGSTOP)
        with start_archiver(cluster, target):
            first.send_signal(signal.SIGCONT)
            assert first.wait(120) != 0 and "is fenced" in first.stdout.read()
            assert "another cluster" in run_failing_backup(start_cluster(), target, "--continuous")
            assert "is not empty" in run_failing_backup(cluster, target)
            assert "is not empty" in run_failing_backup(cluster, tmp_path, "--continuous")
            for days in ("0", "nan", "1e9"):
                assert "must be above 0" in run_failing_backup(
                    cluster, target, "--continuous", "--retention-days", days
                )
            model.commit_writes(3)
            model.check_archive(target)


def test_writer_resumes_after_failed_writes(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    port = find_base_port()

    with tillerkv.connect(cluster.addresses) as db, start_archiver(
        cluster, target, "--metrics-listen", port
    ) as archiver:
        model = ModelWriter(cluster, db, tmp_path)
        limits = resource.prlimit(archiver.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(archiver.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        version = model.commit_writes(5)
        wait_until(lambda: get_metric(port, "tillerkv_archive_lag_seconds") > 3, "the growth of the lag")
        assert get_metric(port, "tillerkv_archive_max_version") < version
        resource.prlimit(archiver.pid, resource.RLIMIT_FSIZE, limits)
        model.check_archive(target)
        wait_until(lambda: get_metric(port, "tillerkv_archive_lag_seconds") < 3, "the end of the lag")


def test_gaps_start_new_intervals(start_cluster, tmp_path):
    table_options = ("--log-retention-mib=1", "--version-retention=1", "--write-buffer-mib=8")
    cluster = start_cluster("--metrics", *(f"--table-arg={option}" for option in table_options))
    target = tmp_path / "archive"

    def is_too_old(*arguments):
        process = subprocess.run(cluster.build_command(*arguments), capture_output=True, text=True, timeout=300)
        return "transaction_too_old" in process.stderr

    with tillerkv.connect(cluster.addresses) as db:
        model = ModelWriter(cluster, db, tmp_path)
        archived_versions = []

        def archive_commit():
            with start_archiver(cluster, target):
                archived_versions.append(model.commit_writes(1))
                wait_for_version(target, archived_versions[-1])

        archive_commit()
        import_version = model.import_rows()
        later_version = model.commit_writes(1)

        def has_later_version_expired():
            """A read would pin its version, which also keeps all later ones."""
            model.commit_writes(1)
            time.sleep(0.1)
            return all(get_metrics(table)["tillerkv_shard_horizon_version"] > later_version for table in cluster.tables)

        # A slow copy pins its version for 60 s.
        wait_until(has_later_version_expired, "the expiry of the import's version", timeout=180)
        assert is_too_old("get", "key", "--version", later_version)
        archive_commit()

        trimmed_version = model.commit_writes(1)

        def fill_log():
            for _ in range(8):
                commit_rows(db, {b"padding": random.randbytes(1 << 20)})
            return is_too_old("changes", "--after-version", trimmed_version, "--until-version", trimmed_version + 1)

        wait_until(fill_log, "the trimming of the log")
        commit_rows(db, {b"padding": None})
        archive_commit()
    port = find_base_port()
    with start_archiver(cluster, target, "--metrics-listen", port):
        assert get_metric(port, "tillerkv_archive_gap_age_seconds") < 3600
        for name in re.findall(r"tillerkv_archive_\w+", (ROOT / "monitoring/alerts.yml").read_text()):
            assert math.isfinite(get_metric(port, name))
    for version in archived_versions:
        assert scan_backup(target, "--version", version) == model.rows_by_version[version]
    for version in (import_version, trimmed_version):
        assert "is not restorable" in run_offline("scan", "--backup", target, "--version", version).stderr
    assert "lacks the commits of versions" in run_offline("history", target, "--prefix", "mail/").stderr


def test_expiry_removes_old_files_and_keeps_all_rows(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    with tillerkv.connect(cluster.addresses) as db:
        commit_rows(db, {b"unchanged": b"row"})
        with start_archiver(cluster, target, "--retention-days", 2 / 86400):
            first_version = commit_rows(db, {b"logged": b"row"})
            wait_for_version(target, first_version)
            old_paths = [*target.glob("*.rows"), *target.glob("*.log")]
            wait_until(lambda: commit_rows(db, {b"busy": b""}) and not any(map(os.path.exists, old_paths)), "expiry")
            wait_for_version(target, commit_rows(db, {b"busy": None}))
    assert not is_restorable(target, "--version", first_version - 1)
    assert scan_backup(target) == [(b"logged", b"row"), (b"unchanged", b"row")]


def test_history_and_runbook_undo_a_duplicated_item(start_cluster, tmp_path):
    cluster, target = start_cluster(), tmp_path / "archive"
    original_rows = [(b"player/17/sword", b"+3"), (b"player/23/gold", b"100")]
    with tillerkv.connect(cluster.addresses) as db, start_archiver(cluster, target):
        wait_for_version(target, commit_rows(db, dict(original_rows)))
        before = format_time(time.time())
        wait_until(lambda: is_restorable(target, "--time", before), "the archiving of an idle period")
        wait_for_version(target, commit_rows(db, {b"player/5/gold": b"unrelated"}))
        version = commit_rows(
            db, {b"player/17/gold": b"100", b"player/23/gold": None, b"player/23/sword": b"+3"}, b"trade:9"
        )
        wait_for_version(target, version)

        (trade,) = read_lines("history", target, "--prefix", "player/17/", "--since", before)
        assert (trade["version"], trade["annotation"]) == (version, "trade:9")
        assert trade["mutations"] == [{"type": "set", "key": "player/17/gold", "value": "100"}]
        assert trade["other_mutations"] == [
            {"type": "clear", "key": "player/23/gold"},
            {"type": "set", "key": "player/23/sword", "value": "+3"},
        ]
        assert len(read_lines("history", target, "--until", before)) == 1

        runbook = (ROOT / "docs/backup.md").read_text().split("## An item was duplicated\n")[1].split("\n## ")[0]
        variables = {"ARCHIVE": str(target), "BEFORE": before, "TILLERKV_ADDRESSES": cluster.addresses}
        environment = os.environ | variables | {"PATH": f"{cluster.binary.parent}:{os.environ['PATH']}"}
        history, scan, refusal, restore = (
            subprocess.run(["bash", "-euc", script], env=environment, capture_output=True, text=True, timeout=300)
            for script in re.findall(r"```sh\n(.*?)```", runbook, re.DOTALL)
        )
        assert "trade:9" in history.stdout and "also\tset\tplayer/23/sword\t+3" in history.stdout
        assert scan.stdout == "player/17/sword\t+3\nplayer/23/gold\t100\n"
        assert refusal.returncode != 0 and "--force" in refusal.stderr and str(version) in refusal.stderr
        assert restore.returncode == 0, restore.stderr
        snapshot = db.snapshot()
        assert snapshot.get_range(b"", b"\xff") == [*original_rows, (b"player/5/gold", b"unrelated")]
        wait_for_version(target, snapshot.version)
        assert scan_backup(target) == snapshot.get_range(b"", b"\xff")
