"""The current binary opens what earlier releases stored. generate_archive.py wrote each archive; never rewrite one."""

import contextlib
import json
import pathlib
import subprocess
import tarfile
import threading

import pytest
import tillerkv
from archive_support import scan_backup, start_archiver, wait_for_version
from local_cluster import start_cluster, wait_until
from process_support import BINARY, find_base_port

ARCHIVES = sorted(pathlib.Path(__file__).parent.glob("*.tar.xz"))
ARCHIVES_WITH_QUEUES = [path for path in ARCHIVES if path.name[:7] not in ("05028c2", "7d41fee", "32570ad")]


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def expected(request, tmp_path):
    """Extracts an archive into tmp_path, and returns what its release read from that data."""
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path)
    return json.loads((tmp_path / "expected.json").read_text())


def open_cluster(directory, base_port):
    arguments = ["--nodes", 1, "--base-port", base_port, f"--table-arg=--marker-dir={directory}"]
    return start_cluster(BINARY, directory / "cluster", arguments)


def check_rows(db, expected):
    snapshot = db.snapshot()
    assert snapshot.version >= expected["version"]
    assert {key.hex(): value.hex() for key, value in snapshot.get_range(b"", b"\xff")} == expected["rows"]


def commit_increment(db, client_id, sequence):
    transaction = db.begin()
    transaction.add(b"count/" + client_id, 1)
    return transaction.commit(client_id=client_id, sequence=sequence)


def check_outcomes(db, phase):
    client_id = phase["client_id"].encode()
    for sequence, version in list(enumerate(phase["commit_versions"], 1))[phase["discarded_sequence"] :]:
        assert db.get_outcome(client_id, sequence).version == version
        assert commit_increment(db, client_id, sequence) == version
    with pytest.raises(tillerkv.OutcomeDiscardedError):
        commit_increment(db, client_id, phase["discarded_sequence"])
    with pytest.raises(tillerkv.AbortedError):
        commit_increment(db, client_id, phase["aborted_sequence"])


def check_cluster(cluster, expected, is_restored=False):
    with tillerkv.connect(cluster.addresses) as db:
        check_rows(db, expected)
        for phase in expected["phases"]:
            check_outcomes(db, phase)
            session = db.open_session(phase["session_id"].encode())
            assert session.generation > 2**40 if is_restored else session.generation == phase["generation"] + 1
            assert session.last_committed_sequence == phase["last_committed_sequence"]
            session.run(lambda transaction: transaction.clear(b"absent"))
        check_rows(db, expected)


def test_data_directory_opens_and_reopens(expected, tmp_path):
    base_port = find_base_port()
    with open_cluster(tmp_path, base_port) as cluster:
        cluster.wait_until_healthy()
        check_cluster(cluster, expected)
        for table in cluster.tables:
            table.stop_process()
    # The log now holds records of both releases.
    with open_cluster(tmp_path, base_port) as cluster, tillerkv.connect(cluster.addresses) as db:
        cluster.wait_until_healthy()
        check_rows(db, expected)
        for phase in expected["phases"]:
            check_outcomes(db, phase)


def test_cluster_version_can_be_raised(expected, tmp_path):
    base_port = find_base_port()
    with open_cluster(tmp_path, base_port) as cluster:
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.get_status()["cluster_version"] == 4, "cluster version 4")
        subprocess.run(cluster.build_command("upgrade"), check=True, timeout=120)
        for table in cluster.tables:
            table.stop_process()
    with open_cluster(tmp_path, base_port) as cluster:
        assert cluster.wait_until_healthy()["cluster_version"] == 5
        check_cluster(cluster, expected)


def test_lost_shard_restore_accepts_backup_only_on_its_own_cluster(expected, tmp_path):
    (tmp_path / "other").mkdir()
    for directory, expected_text in ((tmp_path, '"ranges":[]'), (tmp_path / "other", "another cluster")):
        with open_cluster(directory, find_base_port()) as cluster:
            cluster.wait_until_healthy()
            command = cluster.build_command("restore", tmp_path / "backup", "--lost-shards", "--force")
            assert expected_text in subprocess.run(command, capture_output=True, text=True, timeout=300).stdout


def consume_queue(cluster, queue):
    """Returns the values of its messages."""
    with tillerkv.connect(cluster.addresses) as db:
        arguments = (queue, lambda transaction, message: transaction.append_row(b"from/" + queue + b":", message.value))
        consumer = threading.Thread(target=db.consume, args=arguments)
        consumer.start()
        wait_until(lambda: not db.snapshot().get_range(queue + b"\0", queue + b"\1"), "an empty queue")
        rows = db.snapshot().get_range(*tillerkv.get_prefix_range(b"from/" + queue + b":"))
    consumer.join()
    return [value for _, value in rows]


@pytest.mark.parametrize("expected", ARCHIVES_WITH_QUEUES, indirect=True, ids=lambda path: path.name[:7])
def test_queue_and_lease_rows_open(expected, tmp_path):
    with open_cluster(tmp_path, find_base_port()) as cluster, tillerkv.connect(cluster.addresses) as db:
        (lease,) = db.list_leases()
        assert (lease.name, lease.value, lease.is_live) == (b"engine", b"address", False)
        assert list(db.list_sessions(lease.id)) == [b"owned"]
        assert consume_queue(cluster, b"queue") == [b"first", b"second", b"third"]
        assert consume_queue(cluster, b"queue/dead") == [b"failed"]


@pytest.mark.parametrize("expected", ARCHIVES_WITH_QUEUES, indirect=True, ids=lambda path: path.name[:7])
def test_continuous_archive_restores_and_continues(expected, tmp_path):
    target = tmp_path / "continuous"
    (tmp_path / "target").mkdir()
    with open_cluster(tmp_path / "target", find_base_port()) as cluster:
        subprocess.run(cluster.build_command("restore", target), check=True, timeout=120)
        check_cluster(cluster, expected, is_restored=True)
    with open_cluster(tmp_path, find_base_port()) as cluster, tillerkv.connect(cluster.addresses) as db:
        with start_archiver(cluster, target):
            transaction = db.begin()
            transaction.set(b"later", b"")
            version = transaction.commit()
            wait_for_version(target, version)
    for selected_version, rows in (
        (expected["flushed_version"], expected["flushed_rows"]),
        (version, expected["rows"] | {b"later".hex(): ""}),
    ):
        assert {key.hex(): value.hex() for key, value in scan_backup(target, "--version", selected_version)} == rows


def read_cluster_id(data_directory):
    return subprocess.check_output([BINARY, "create-cluster-id", "--data-dir", data_directory], text=True).strip()


def test_every_disk_has_one_cluster_id_before_and_after_upgrade(expected, tmp_path):
    directories = [path for path in (tmp_path / "cluster").glob("table-*") if path.is_dir()]
    (cluster_id,) = {read_cluster_id(directory) for directory in directories}
    with open_cluster(tmp_path, find_base_port()) as cluster:
        assert cluster.wait_until_healthy()["cluster_id"] == cluster_id
    assert {read_cluster_id(directory) for directory in directories} == {cluster_id}


def test_data_directory_refuses_new_cluster_id(expected, tmp_path):
    stored_id = read_cluster_id(tmp_path / "cluster/table-0")
    new_id = subprocess.check_output([BINARY, "create-cluster-id", stored_id.split(":")[0]], text=True).strip()
    address = f"127.0.0.1:{find_base_port()}"
    command = [BINARY, "table", "--cluster-id", new_id, "--listen", address, "--tables", address, "--name", "table-0"]
    command += ["--data-dir", tmp_path / "cluster/table-0", "--marker-dir", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0 and stored_id in result.stderr
    assert read_cluster_id(tmp_path / "cluster/table-0") == stored_id


def test_row_files_open_without_peers(expected, tmp_path):
    """A whole cluster would hide unreadable row files, by replaying its log."""
    base_port = find_base_port()
    node_address, table_address = (f"127.0.0.1:{base_port + offset}" for offset in range(2))
    cluster_id = read_cluster_id(tmp_path / "cluster/table-0")
    table_options = ["--name", "table-0", "--data-dir", tmp_path / "cluster/table-0", "--marker-dir", tmp_path]
    with contextlib.ExitStack() as servers, tillerkv.connect(node_address) as db:
        for arguments in (["table", "--listen", table_address, *table_options], ["node", "--listen", node_address]):
            command = [BINARY, *arguments, "--cluster-id", cluster_id, "--tables", table_address]
            servers.callback(servers.enter_context(subprocess.Popen(command)).kill)
        rows = db.snapshot(version=expected["flushed_version"]).get_range(b"", b"\xff")
        assert {key.hex(): value.hex() for key, value in rows} == expected["flushed_rows"]


def test_backup_restores(expected, tmp_path):
    (tmp_path / "target").mkdir()
    with open_cluster(tmp_path / "target", find_base_port()) as cluster:
        subprocess.run(cluster.build_command("restore", tmp_path / "backup"), check=True, timeout=120)
        check_cluster(cluster, expected, is_restored=True)
