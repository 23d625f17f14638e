"""The rolling upgrade from the real programs of the previous release, which `./test upgrade` builds."""

import json
import os
import pathlib
import resource
import signal
import subprocess

import pytest
from archive_support import run_offline, scan_backup, start_archiver, wait_for_version
from local_cluster import start_cluster, wait_until
from process_support import BINARY, TIMEOUT_SECONDS, find_base_port
from test_rolling_upgrade import replace_binary, run_load

PREVIOUS_BINARY = pathlib.Path(os.environ["TILLERKV_PREVIOUS_BINARY"])


def test_previous_clients_work_through_rollback_and_upgrade(tmp_path):
    """The load, the imports, the feed and the archive's writer run the previous release throughout."""
    arguments = ["--tables", 4, "--base-port", find_base_port(), f"--table-arg=--marker-dir={tmp_path}"]
    archive_path, feed_path, input_path = tmp_path / "archive", tmp_path / "feed", tmp_path / "rows"
    rows = []

    def run_command(*arguments):
        return json.loads(subprocess.check_output(cluster.build_command(*arguments), timeout=TIMEOUT_SECONDS))

    def write_rows():
        prefix = f"check/{len(rows):02}/"
        input_path.write_text(json.dumps({"key": prefix + "imported", "value": ""}))
        run_command("import", "--prefix", prefix, input_path)
        rows.extend(((prefix + name).encode(), b"") for name in ("imported", "set"))
        version = run_command("set", prefix + "set", "")["version"]
        selection = ["--prefix", "check/", "--version", version]
        wait_until(lambda: run_offline("scan", "--backup", archive_path, *selection).returncode == 0, "the archiving")
        assert scan_backup(archive_path, *selection) == rows
        wait_until(lambda: feed_path.read_text().count("\n") == len(rows), "both changes in the feed")

    with start_cluster(PREVIOUS_BINARY, tmp_path, arguments) as cluster, run_load(cluster):
        cursor = run_command("set", "start", "")["version"]
        feed_command = cluster.build_command("changes", "--prefix", "check/", "--after-version", cursor)
        with feed_path.open("w") as feed_file:
            feed = subprocess.Popen(feed_command, stdout=feed_file)
        writer = subprocess.Popen(cluster.build_command("backup", archive_path, "--continuous"), stdout=subprocess.PIPE)
        try:
            assert b"ready" in writer.stdout.readline()
            for servers, binary in (
                (cluster.nodes, BINARY),
                (cluster.tables, BINARY),
                (cluster.nodes, PREVIOUS_BINARY),
                (cluster.tables, PREVIOUS_BINARY),
                (cluster.servers, BINARY),
            ):
                for half in (servers[:2], servers[2:]):
                    replace_binary(cluster, half, binary)
                    write_rows()
            subprocess.run([BINARY, *cluster.build_command("upgrade")[1:]], check=True, timeout=TIMEOUT_SECONDS)
            wait_until(lambda: cluster.get_status()["cluster_version"] == 4, "the new cluster version")
            write_rows()
            replace_binary(cluster, [cluster.get_leader()], BINARY)
            write_rows()
        finally:
            for process in (feed, writer):
                process.send_signal(signal.SIGKILL)
                process.wait()
    for table in cluster.tables:
        assert "is_damaged=true" not in table.log_path.read_text()


@pytest.mark.xfail(strict=True, raises=ChildProcessError, reason="its leader does not record who chose the version")
def test_restore_in_parts_into_previous_release_needs_no_version(tmp_path):
    archive_path = tmp_path / "archive"

    def restore_part(part):
        command = [BINARY, *target.build_command("restore", archive_path, "--part", part)[1:]]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    with (
        start_cluster(BINARY, tmp_path / "source", ["--base-port", find_base_port()]) as source,
        start_cluster(PREVIOUS_BINARY, tmp_path / "target", ["--base-port", find_base_port()]) as target,
        start_archiver(source, archive_path),
    ):
        assert restore_part("0/2").returncode == 0
        output = subprocess.check_output(source.build_command("set", "later", ""), timeout=TIMEOUT_SECONDS)
        wait_for_version(archive_path, json.loads(output)["version"])
        if (process := restore_part("1/2")).returncode != 0:
            raise ChildProcessError(process.stderr)


@pytest.mark.xfail(strict=True, raises=LookupError, reason="its leader ignores the reports of writers")
def test_import_into_previous_release_waits_for_the_archive(tmp_path):
    archive_path, input_path = tmp_path / "archive", tmp_path / "rows"
    input_path.write_text(json.dumps({"key": "p/row", "value": os.urandom(250_000).hex()}))
    with start_cluster(PREVIOUS_BINARY, tmp_path / "cluster", ["--base-port", find_base_port()]) as cluster:
        cluster.binary = BINARY
        with start_archiver(cluster, archive_path) as writer:
            # The limit lets the writer store the log, and no file of the imported rows.
            resource.prlimit(writer.pid, resource.RLIMIT_FSIZE, (200_000, 200_000))
            command = cluster.build_command("import", "--prefix", "p/", input_path, "--timeout", 10)
            if subprocess.run(command, timeout=TIMEOUT_SECONDS).returncode == 0:
                raise LookupError("the archive lacks the imported rows")


# Not strict: an election during the loss of the shard lets the reload succeed.
@pytest.mark.xfail(strict=False, raises=ChildProcessError, reason="its leader requires the lost cursor's version")
def test_standby_of_previous_release_reloads_its_system_rows(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(pathlib.Path(__file__).parents[1] / "operations")
    from test_lost_shard_restore import lose_shard, start_follower, wait_until_replayed

    archive_path, arguments = tmp_path / "archive", ["--tables", 6]
    with (
        start_cluster(BINARY, tmp_path / "source", ["--base-port", find_base_port()]) as source,
        start_cluster(PREVIOUS_BINARY, tmp_path / "standby", ["--base-port", find_base_port(), *arguments]) as standby,
        start_archiver(source, archive_path),
    ):
        standby.binary = BINARY
        with start_follower(source, standby, archive_path):
            wait_until_replayed(source, standby)
        lose_shard(standby)
        command = standby.build_command("restore", archive_path, "--follow")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as follower:
            try:
                report = next(line for line in follower.stderr if "may have moved" in line or "replaying" in line)
            finally:
                follower.kill()
    if "may have moved" in report:
        raise ChildProcessError(report)


def test_unmarked_file_keeps_previous_release_below_restored_clusters(tmp_path):
    input_path = tmp_path / "rows"
    input_path.write_text(json.dumps({"key": r"p/\x00\x02\x11\x12\x13\x14\x15\x16", "value": ""}))
    with start_cluster(PREVIOUS_BINARY, tmp_path / "cluster", ["--base-port", find_base_port()]) as cluster:
        cluster.binary = BINARY
        command = cluster.build_command("import", "--prefix", "p/", input_path)
        assert 1 << 41 < json.loads(subprocess.check_output(command, timeout=TIMEOUT_SECONDS))["version"] < 1 << 42
