"""The rolling upgrade from the real programs of the previous release, which `./test upgrade` builds."""

import json
import os
import pathlib
import signal
import subprocess
import tarfile

from archive_support import run_offline, scan_backup, start_archiver, wait_for_version
import tillerkv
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
            wait_until(lambda: cluster.get_status()["cluster_version"] == 5, "the new cluster version")
            write_rows()
            replace_binary(cluster, [cluster.get_leader()], BINARY)
            write_rows()
        finally:
            for process in (feed, writer):
                process.send_signal(signal.SIGKILL)
                process.wait()
    for table in cluster.tables:
        assert "is_damaged=true" not in table.log_path.read_text()


def test_commands_load_rows_into_previous_release(tmp_path):
    archive_path, input_path = tmp_path / "archive", tmp_path / "rows"
    input_path.write_text(json.dumps({"key": "p/row", "value": "imported"}))

    def run_command(cluster, *arguments):
        return json.loads(subprocess.check_output(cluster.build_command(*arguments), timeout=TIMEOUT_SECONDS))

    with (
        start_cluster(PREVIOUS_BINARY, tmp_path / "source", ["--base-port", find_base_port()]) as source,
        start_cluster(PREVIOUS_BINARY, tmp_path / "target", ["--base-port", find_base_port()]) as target,
    ):
        source.binary = target.binary = BINARY
        with start_archiver(source, archive_path):
            assert run_command(source, "import", "--prefix", "p/", input_path)["is_archived"]
            run_command(target, "restore", archive_path, "--part", "0/2")
            wait_for_version(archive_path, run_command(source, "set", "later", "")["version"])
            run_command(target, "restore", archive_path, "--part", "1/2")
        with tillerkv.connect(target.addresses) as db:
            assert db.snapshot().get_range(b"", b"\xff") == [(b"p/row", b"imported")]


def test_rolling_upgrade_below_cluster_version_4_is_refused_before_any_write(tmp_path):
    def read_files():
        return {path: path.read_bytes() for path in (tmp_path / "cluster/table-0").rglob("*") if path.is_file()}

    # The previous release keeps the data of release 0.3.0 at cluster version 3.
    with tarfile.open(pathlib.Path(__file__).with_name("6a666fef.tar.xz")) as archive:
        archive.extractall(tmp_path)
    arguments = ["--nodes", 2, "--base-port", find_base_port(), f"--table-arg=--marker-dir={tmp_path}"]
    with start_cluster(PREVIOUS_BINARY, tmp_path / "cluster", arguments) as cluster:
        assert cluster.wait_until_healthy()["cluster_version"] == 3
        servers = [cluster.tables[0], cluster.nodes[0]]
        for server in servers:
            server.stop_process(signal.SIGTERM)
        files = read_files()
        assert files
        for server in servers:
            result = subprocess.run([BINARY, *server.argv[1:]], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
            assert result.returncode == 2 and "run `tillerkv upgrade` first" in result.stderr
        assert read_files() == files

        for server in servers:
            server.start_if_stopped()
        cluster.wait_until_healthy()
        subprocess.run(cluster.build_command("upgrade"), check=True, timeout=TIMEOUT_SECONDS)
        wait_until(lambda: cluster.get_status()["cluster_version"] == 4, "cluster version 4")
        for server in servers:
            server.stop_process(signal.SIGTERM)
            server.argv[0] = str(BINARY)
            server.start_if_stopped()
            cluster.wait_until_healthy(needs_history=False)
