"""Backups and archives on a MinIO server on the loopback interface. `./test s3` installs it and runs this file."""

import json
import os
import pathlib
import random
import subprocess

import local_cluster
import pytest
from archive_support import ModelWriter, read_lines, run_offline, scan_backup, start_archiver
from local_cluster import wait_until
from process_support import find_base_port

import tillerkv

MINIO_PATH = pathlib.Path(__file__).resolve().parents[2] / "build/minio/bin/minio"
ACCESS_KEY, SECRET_KEY = "tillerkv-test", "tillerkv-test-secret"


class S3Server:
    def __init__(self, directory):
        self.directory = directory
        self.address = f"127.0.0.1:{find_base_port()}"

    def send_request(self, method, path):
        """Returns the body, or None after an error. `path` may be a pattern of curl."""
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--request", method, f"http://{self.address}/{path}"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *(["--data", ""] if method == "PUT" else [])]
        process = subprocess.run(command, capture_output=True, text=True, timeout=300)
        return process.stdout if process.returncode == 0 else None

    def start_process(self):
        variables = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "HOME": str(self.directory)}
        # The server must not contact its maker for updates.
        variables |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
        command = [MINIO_PATH, "server", "--quiet", "--address", self.address, self.directory / "objects"]
        self.process = subprocess.Popen(command, env=variables)
        wait_until(lambda: self.send_request("GET", ""), "the start of MinIO")

    def kill_process(self):
        self.process.kill()
        self.process.wait()


@pytest.fixture
def server(tmp_path, monkeypatch):
    server = S3Server(tmp_path)
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{server.address}")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
    try:
        server.start_process()
        assert server.send_request("PUT", "bucket") is not None
        yield server
    finally:
        server.kill_process()


def start_cluster(directory):
    return local_cluster.start_cluster(local_cluster.DEFAULT_BINARY, directory, ("--base-port", find_base_port()))


@pytest.fixture
def cluster(server, tmp_path):
    with start_cluster(tmp_path / "source") as cluster:
        yield cluster


def restore_rows(target, directory):
    with start_cluster(directory) as cluster:
        subprocess.run(cluster.build_command("restore", target), check=True, timeout=300)
        with tillerkv.connect(cluster.addresses) as db:
            return db.snapshot().get_range(b"", b"\xff")


def test_one_time_backup_restores(cluster, tmp_path):
    target = "s3://bucket/backups/a b+c&d=é%41"
    rows = [(b"large/%02d" % index, random.Random(index).randbytes(1_000_000)) for index in range(20)]
    with tillerkv.connect(cluster.addresses) as db:
        for key, value in rows:
            db.run(lambda transaction: transaction.set(key, value))
    command = cluster.build_command("backup", target)
    subprocess.run(command, check=True, timeout=300)
    assert b"is not empty" in subprocess.run(command, capture_output=True, timeout=300).stderr
    assert scan_backup(target, "--prefix", "large/07") == [rows[7]]
    assert restore_rows(target, tmp_path / "restored") == rows


def test_archive_survives_second_writer_and_restart_of_the_server(server, cluster, tmp_path):
    target = "s3://bucket/archive"
    with tillerkv.connect(cluster.addresses) as db, start_archiver(cluster, target) as first:
        model = ModelWriter(cluster, db, tmp_path)
        model.commit_writes(5)
        # More orphaned files than one page of a listing holds.
        assert server.send_request("PUT", "bucket/archive/000001-9000[0000-1100].log") is not None
        with start_archiver(cluster, target):
            assert first.wait(120) != 0 and "is fenced" in first.stdout.read()
            wait_until(lambda: server.send_request("GET", "bucket/archive/000001-90001100.log") is None, "the removal")
            server.kill_process()
            model.import_rows()
            version = model.commit_writes(5)
            server.start_process()
            model.check_archive(target)
    assert len(read_lines("history", target, "--prefix", "mail/")) == 10
    assert read_lines("restore", target, "--verify-only")[0]["max_version"] >= version
    assert restore_rows(target, tmp_path / "restored") == model.rows_by_version[version]


def test_errors_name_their_cause(server, monkeypatch):
    def get_error(target):
        return json.loads(run_offline("scan", "--backup", target).stdout)["error"]["message"]

    assert "has no manifest" in get_error("s3://bucket")
    assert "NoSuchBucket" in get_error("s3://absent/archive")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "incorrect")
    assert "SignatureDoesNotMatch" in get_error("s3://bucket")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert "AWS_SECRET_ACCESS_KEY" in get_error("s3://bucket")
