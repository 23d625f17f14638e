"""One target holds one history of one cluster."""

import contextlib
import json
import select
import shutil
import signal
import socket
import socketserver
import threading

import tillerkv
from archive_support import scan_backup, start_archiver, wait_for_version
from process_support import run_binary
from test_archive import commit_rows, run_failing_backup
from test_backup import require_failure, require_success
from test_lost_shard_restore import lose_shard


def write_rows(cluster, prefix, row_count):
    with tillerkv.connect(cluster.addresses) as db:
        return [commit_rows(db, {b"%s/%d" % (prefix, index): b""}) for index in range(row_count)][-1]


def save_disk(table):
    shutil.copytree(table.data_dir, table.data_dir + ".old")


def restore_disk(table):
    shutil.rmtree(table.data_dir)
    shutil.move(table.data_dir + ".old", table.data_dir)


@contextlib.contextmanager
def start_client_proxy(node_address):
    """Yields the address of a proxy that closes the connections of status queries, whose service is 6."""
    host, port = node_address.split(":")

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            preamble = self.request.recv(8, socket.MSG_WAITALL)
            if preamble[6:7] == b"\x06":
                return
            with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as node:
                node.sendall(preamble)
                peers = {self.request: node, node: self.request}
                while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 16):
                    peers[source].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def reboot_cluster(cluster, marker_directory, change_disk=lambda table: None):
    for server in cluster.servers:
        server.stop_process()
    marker_directory.mkdir()
    for table in cluster.tables:
        change_disk(table)
        table.argv += ["--marker-dir", str(marker_directory)]
    for server in cluster.servers:
        server.start_if_stopped()
    cluster.wait_for_leader()


def test_address_of_another_cluster_adds_none_of_its_rows(start_cluster, tmp_path):
    cluster, other = start_cluster(), start_cluster()
    write_rows(cluster, b"own", 1)
    write_rows(other, b"other", 50)
    addresses = f"{cluster.nodes[0].address},{other.addresses}"
    expected_rows = {
        cluster.nodes[0].get_option("--cluster-id"): [(b"own/0", b"")],
        other.nodes[0].get_option("--cluster-id"): sorted((b"other/%d" % index, b"") for index in range(50)),
    }
    # The ranges are assigned to the connections at random.
    for index in range(8):
        process = run_binary("backup", tmp_path / f"backup-{index}", "--addresses", addresses, "--json")
        assert process.returncode == 0, process.stderr
        assert (
            scan_backup(tmp_path / f"backup-{index}") == expected_rows[json.loads(process.stdout)["backup_cluster_id"]]
        )


def test_backup_names_its_cluster_although_status_queries_fail(start_cluster, tmp_path):
    cluster = start_cluster()
    write_rows(cluster, b"row", 1)
    with start_client_proxy(cluster.nodes[0].address) as address:
        process = run_binary("backup", tmp_path / "backup", "--addresses", address, "--json")
    assert json.loads(process.stdout)["backup_cluster_id"] == cluster.nodes[0].get_option("--cluster-id")
    require_success(cluster, "clear", "row/0")
    require_success(cluster, "restore", tmp_path / "backup", "--prefix", "row/", "--yes")


def test_abandoned_history_is_refused_and_a_reboot_is_not(start_cluster, tmp_path):
    cluster, archive, backup = start_cluster("--tables", 6), tmp_path / "archive", tmp_path / "backup"
    with start_archiver(cluster, archive):
        require_success(cluster, "backup", tmp_path / "early")
        reboot_cluster(cluster, tmp_path / "boot-1", save_disk)
        wait_for_version(archive, write_rows(cluster, b"first", 5))
    reboot_cluster(cluster, tmp_path / "boot-2")
    with start_archiver(cluster, archive):
        version = write_rows(cluster, b"second", 5)
        wait_for_version(archive, version)
    require_success(cluster, "backup", backup)
    archived_rows = scan_backup(archive)

    reboot_cluster(cluster, tmp_path / "boot-3", restore_disk)
    assert write_rows(cluster, b"kept", version + 10) > version
    assert "has abandoned" in run_failing_backup(cluster, archive, "--continuous")
    assert scan_backup(archive) == archived_rows
    for target in (archive, backup):
        assert "has abandoned" in require_failure(cluster, "restore", target, "--prefix", "first/", "--yes")
    cluster.wait_until_healthy(needs_history=False)
    lose_shard(cluster)
    for target in (archive, backup):
        assert "has abandoned" in require_failure(cluster, "restore", target, "--lost-shards", "--force")
    (restored,) = require_success(cluster, "restore", tmp_path / "early", "--lost-shards")["ranges"]
    assert restored["missing_versions"] == []


def test_running_writer_archives_nothing_of_another_history(start_cluster, tmp_path):
    cluster, archive = start_cluster(), tmp_path / "archive"
    write_rows(cluster, b"shared", 1)
    reboot_cluster(cluster, tmp_path / "boot-1", save_disk)
    with start_archiver(cluster, archive) as writer:
        version = write_rows(cluster, b"first", 5)
        wait_for_version(archive, version)
        archived_rows = scan_backup(archive)
        writer.send_signal(signal.SIGSTOP)
        reboot_cluster(cluster, tmp_path / "boot-2", restore_disk)
        write_rows(cluster, b"kept", version + 10)
        writer.send_signal(signal.SIGCONT)
        assert writer.wait(120) != 0 and "wrong_cluster" in writer.stdout.read()
    assert scan_backup(archive) == archived_rows
