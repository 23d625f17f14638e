"""Runs `tillerkv backup --continuous`, and compares its archive with a model."""

import contextlib
import datetime
import json
import random
import select
import struct
import subprocess

from local_cluster import DEFAULT_BINARY, wait_until


def run_offline(*arguments):
    """Runs a command that contacts no cluster."""
    command = [DEFAULT_BINARY, *map(str, arguments), "--json"]
    return subprocess.run(command, capture_output=True, text=True, timeout=300)


def read_lines(*arguments):
    process = run_offline(*arguments)
    assert process.returncode == 0, process.stderr
    return [json.loads(line) for line in process.stdout.splitlines()]


def decode_text(text):
    return text.encode().decode("unicode_escape").encode("latin-1")


def scan_backup(target, *arguments):
    lines = read_lines("scan", "--backup", target, *arguments)
    return [(decode_text(line["key"]), decode_text(line["value"])) for line in lines]


def format_time(unix_time):
    return datetime.datetime.fromtimestamp(unix_time, datetime.timezone.utc).isoformat()


def is_restorable(target, *arguments):
    return run_offline("scan", "--backup", target, "--limit", 1, *arguments).returncode == 0


def wait_for_version(target, version):
    """Waits until all keys are restorable at `version`, which includes the copies of earlier imports."""

    def is_whole():
        process = run_offline("restore", target, "--verify-only")
        intervals = json.loads(process.stdout)["intervals"] if process.returncode == 0 else []
        return any(interval["min_version"] <= version <= interval["max_version"] for interval in intervals)

    wait_until(is_whole, f"the archiving of version {version}")


@contextlib.contextmanager
def start_archiver(cluster, target, *arguments):
    """Yields the process once the archive is current, and kills it afterwards."""
    command = cluster.build_command("backup", target, "--continuous", *arguments)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert select.select([process.stdout], [], [], 120)[0], "the archive did not become ready within 120 s"
            line = json.loads(process.stdout.readline())
            assert line.get("state") == "ready", line
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def start_log_only_archiver(cluster, target, max_file_bytes=2_000_000):
    """Yields a writer that can store the log, and no larger file of rows. Kills it afterwards."""
    command = [
        "prlimit",
        f"--fsize={max_file_bytes}:unlimited",
        *cluster.build_command("backup", target, "--continuous"),
    ]
    with subprocess.Popen(command) as process:
        try:
            yield process
        finally:
            process.kill()


def archive_log_until_write(cluster, target, key, max_file_bytes=2_000_000):
    """Runs such a writer until the archive's log has a commit that wrote `key`."""
    with start_log_only_archiver(cluster, target, max_file_bytes):
        wait_until(lambda: read_lines("history", target, "--prefix", key), "the archiving of the commit", timeout=300)


class ModelWriter:
    """Commits random mutations, and records the expected rows of each version."""

    def __init__(self, cluster, db, directory):
        self.cluster, self.db, self.directory = cluster, db, directory
        self.random = random.Random(1)
        self.rows = {}
        self.rows_by_version = {}

    def record_version(self, version):
        self.rows_by_version[version] = sorted(self.rows.items())
        return version

    def remove_prefix(self, prefix):
        self.rows = {key: value for key, value in self.rows.items() if not key.startswith(prefix)}

    def commit_writes(self, commit_count):
        for _ in range(commit_count):
            transaction = self.db.begin()
            prefix = b"player/%d/" % self.random.randrange(4)
            if self.random.random() < 0.2:
                transaction.clear_range(prefix, prefix + b"\xff")
                self.remove_prefix(prefix)
            key = prefix + b"item/%d" % self.random.randrange(4)
            self.rows[key] = self.random.randbytes(20)
            transaction.set(key, self.rows[key])
            transaction.add(prefix + b"gold", 3)
            self.rows[prefix + b"gold"] = struct.pack(
                "<q", int.from_bytes(self.rows.get(prefix + b"gold", b""), "little") + 3
            )
            transaction.set_versionstamped_key(b"mail/" + bytes(8), 5, key)
            version = transaction.commit()
            self.rows[b"mail/" + struct.pack(">Q", version)] = key
            self.record_version(version)
        return version

    def import_rows(self):
        prefix = f"imported/{len(self.rows_by_version)}/"
        rows = {f"{prefix}{index}": f"value {index}" for index in range(20)}
        path = self.directory / "rows.jsonl"
        path.write_text("".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in rows.items()))
        output = subprocess.check_output(self.cluster.build_command("import", "--prefix", prefix, path), timeout=300)
        self.rows |= {key.encode(): value.encode() for key, value in rows.items()}
        return self.record_version(json.loads(output)["version"])

    def check_archive(self, target):
        wait_for_version(target, max(self.rows_by_version))
        for version, expected_rows in self.rows_by_version.items():
            assert scan_backup(target, "--version", version) == expected_rows
