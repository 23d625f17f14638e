"""`tillerkv import` against real clusters."""

import concurrent.futures
import gzip
import json
import random
import signal
import subprocess

import pytest
import tillerkv
from archive_support import start_archiver, wait_for_version
from held_transfer import start_held_transfer
from local_cluster import wait_until
from process_support import list_server_files
from test_backup import kill_leader, read_rows, require_failure, require_success, run_command, write_rows
from test_zones import FAST_MOVES, run_successfully


def encode_text(data):
    return "".join("\\\\" if byte == 92 else chr(byte) if 32 <= byte < 127 else f"\\x{byte:02x}" for byte in data)


def format_lines(rows):
    return [json.dumps({"key": encode_text(key), "value": value.decode()}) for key, value in rows]


def write_file(path, rows):
    path.write_text("".join(line + "\n" for line in format_lines(rows)))
    return path


def generate_rows(prefix, row_count, value_bytes):
    """Returns rows in random order."""
    generator = random.Random(row_count)
    indexes = generator.sample(range(row_count), row_count)
    return [(b"%s%07d" % (prefix, index), generator.randbytes(value_bytes // 2).hex().encode()) for index in indexes]


def read_prefix(cluster, prefix):
    return read_rows(cluster, prefix, prefix[:-1] + b"0")


def count_staged_files(cluster):
    return sum(len(list_server_files(table, "rows/staged/*")) for table in cluster.tables)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster()


@pytest.fixture(scope="module")
def large_input(tmp_path_factory):
    """Several sorted runs, which all overlap."""
    rows = generate_rows(b"large/", 15_000, 4000)
    return write_file(tmp_path_factory.mktemp("input") / "large.jsonl", rows), sorted(rows)


def test_output_of_scan_appears_in_one_commit(cluster, tmp_path):
    rows = [(b"all/", b""), (b"all/" + bytes(range(256)), bytes(range(256))), (b"all/\xff\xff", b"\0" * (1 << 20))]
    path = tmp_path / "rows.jsonl"
    with tillerkv.connect(cluster.addresses) as db:
        write_rows(db, rows)
        path.write_bytes(subprocess.check_output(cluster.build_command("scan", "--prefix", "all/")))
        assert "is not empty" in require_failure(cluster, "import", "--prefix", "all/", path)
        db.run(lambda transaction: transaction.clear_range(b"all/", b"all0"))
        session = db.open_session(b"cached", cache_ranges=[(b"all/", b"all0")])
        assert session.run(lambda transaction: transaction.get_range(b"all/", b"all0")) == []
        reader = db.begin()
        assert reader.get(b"all/absent") is None

        result = require_success(cluster, "import", "--prefix", "all/", path)

        assert (result["rows"], result["is_published"]) == (3, True)
        assert db.snapshot(version=result["version"]).get_range(b"all/", b"all0") == rows
        assert db.snapshot(version=result["version"] - 1).get_range(b"all/", b"all0") == []
        assert session.run(lambda transaction: transaction.get_range(b"all/", b"all0")) == rows
        reader.set(b"elsewhere", b"")
        with pytest.raises(tillerkv.ConflictError):
            reader.commit()
        write_rows(db, [(b"all/", b"later")])
    assert require_success(cluster, "import", "--prefix", "all/", path)["version"] == result["version"]
    assert "was published" in require_failure(cluster, "import", "--prefix", "all/", "--abort")
    assert read_prefix(cluster, b"all/") == [(b"all/", b"later"), *rows[1:]]


SAVED_FORMS = {
    "crlf": lambda lines: "\r\n".join(lines).encode(),
    "bom": lambda lines: "\n".join(lines).encode("utf-8-sig"),
    "blank": lambda lines: ("\n" + "\n \t\r\n\n".join(lines) + "\n\n").encode("utf-8-sig"),
    "gzip": lambda lines: b"".join(gzip.compress(line.encode() + b"\n") for line in lines),
}


@pytest.mark.parametrize("form", SAVED_FORMS)
def test_saved_form_loads_like_a_clean_file(cluster, tmp_path, form):
    rows = generate_rows(form.encode() + b"/", 20, 10)
    (tmp_path / "rows").write_bytes(SAVED_FORMS[form](format_lines(rows[:10])))
    (tmp_path / "empty").touch()
    paths = [tmp_path / "rows", tmp_path / "empty", write_file(tmp_path / "clean", rows[10:])]
    require_success(cluster, "import", "--prefix", form + "/", *paths)
    assert read_prefix(cluster, form.encode() + b"/") == sorted(rows)


@pytest.mark.parametrize("option", ["--literal", "--escaped"])
def test_option_selects_meaning_of_backslash(cluster, tmp_path, option):
    prefix, path, text = option[2:] + "/", tmp_path / "rows.jsonl", r"a\\b\x41"
    path.write_text(json.dumps({"key": prefix + text, "value": "Zo\u00eb " + text}))
    require_success(cluster, "import", "--prefix", prefix, option, path)
    stored = text if option == "--literal" else r"a\bA"
    assert read_prefix(cluster, prefix.encode()) == [((prefix + stored).encode(), ("Zo\u00eb " + stored).encode())]


BAD_LINES = {
    "not one JSON object": b'{"key": "bad/2", "value": "',
    'string field "value"': b'{"key": "bad/2", "value": 7}',
    'string field "key"': b'["bad/2", ""]',
    "outside the prefix": b'{"key": "other", "value": ""}',
    "has an escape": b'{"key": "bad/\\\\q", "value": "", "snapshot_version": 1}',
    "Add --literal": json.dumps({"key": "bad/2", "value": json.dumps("saves\\new")}).encode(),
    "duplicate key": b'{"key": "bad/1", "value": ""}',
    "1048576": b'{"key": "bad/2", "value": "%s"}' % (b"x" * (1 + (1 << 20))),
    "snapshot_version": b'{"key": "bad/2", "value": "", "snapshot_version": 1e30}',
    "lone surrogate": json.dumps({"key": "bad/2", "value": b"\x80".decode(errors="surrogateescape")}).encode(),
    "the line exceeds": b"x" * (10 << 20),
    "UTF-16": '{"key": "bad/2", "value": ""}'.encode("utf-16"),
}


@pytest.mark.parametrize("cause", BAD_LINES)
def test_bad_line_is_named_and_reserves_nothing(cluster, tmp_path, cause):
    path = tmp_path / "rows.jsonl"
    path.write_bytes(b'{"key": "bad/1", "value": ""}\n\n' + BAD_LINES[cause] + b"\n")
    message = require_failure(cluster, "import", "--prefix", "bad/", path)
    assert f"{path}, line 3: " in message and cause in message
    assert read_prefix(cluster, b"bad/") == []
    require_success(cluster, "clear", "bad/1")


SECOND_LINE = b'{"key": "bad/2", "value": ""}\n'
GZIP_DAMAGE = {
    "cut in trailer": lambda member: member[:-4],
    "cut before trailer": lambda member: member[:-8],
    "cut after first byte of next member": lambda member: member + b"\x1f",
    "damaged magic of next member": lambda member: member + b"\x1e" + gzip.compress(SECOND_LINE)[1:],
    "zeroed next member": lambda member: member + bytes(4096),
    "appended plain line": lambda member: member + SECOND_LINE,
}


@pytest.mark.parametrize("text_bytes", [30, 1 << 20])
@pytest.mark.parametrize("damage", GZIP_DAMAGE)
def test_damaged_gzip_file_is_refused(cluster, tmp_path, damage, text_bytes):
    path = tmp_path / "rows.gz"
    path.write_bytes(GZIP_DAMAGE[damage](gzip.compress(b'{"key": "bad/1", "value": ""}'.ljust(text_bytes, b"\n"))))
    assert "damaged gzip file" in require_failure(cluster, "import", "--prefix", "bad/", path)
    assert read_prefix(cluster, b"bad/") == []


@pytest.mark.parametrize("later_job_count", [0, 40])
def test_repetition_changes_nothing_after_rows_are_consumed(cluster, tmp_path, later_job_count):
    prefix = f"gifts-{later_job_count}/"
    rows = generate_rows(prefix.encode(), 2, 10)
    command = ["import", "--prefix", prefix, write_file(tmp_path / "gifts", rows)]
    version = require_success(cluster, *command)["version"]
    for index in range(later_job_count):
        require_success(cluster, "import", "--prefix", "later/", "--job", index, write_file(tmp_path / "empty", []))

    require_success(cluster, "clear", rows[0][0].decode())
    assert require_success(cluster, *command)["version"] == version
    require_success(cluster, "clear", rows[1][0].decode())
    assert f"published this input at version {version}" in require_failure(cluster, *command)
    assert read_prefix(cluster, prefix.encode()) == []

    assert require_success(cluster, *command, "--job", f"second-{later_job_count}")["version"] > version
    assert read_prefix(cluster, prefix.encode()) == sorted(rows)


@pytest.mark.parametrize("job_options", [[], ["--job", "replacement"]])
def test_repetition_fails_after_prefix_is_imported_again(cluster, tmp_path, job_options):
    prefix = f"replaced-{len(job_options)}/"
    key = prefix.encode() + b"row"
    first_command = ["import", "--prefix", prefix, write_file(tmp_path / "first", [(key, b"first")])]
    second_command = ["import", "--prefix", prefix, write_file(tmp_path / "second", [(key, b"second")]), *job_options]
    require_success(cluster, *first_command)
    require_success(cluster, "clear", key.decode())
    version = require_success(cluster, *second_command)["version"]

    assert f"another import at version {version}" in require_failure(cluster, *first_command)
    assert require_success(cluster, *second_command)["version"] == version
    assert read_prefix(cluster, prefix.encode()) == [(key, b"second")]


def test_repetition_fails_after_shorter_prefix_is_imported(cluster, tmp_path):
    command = ["import", "--prefix", "nested/a/", write_file(tmp_path / "first", [(b"nested/a/row", b"first")])]
    require_success(cluster, *command)
    require_success(cluster, "clear", "nested/a/row")
    path = write_file(tmp_path / "second", [(b"nested/a/row", b"second")])
    version = require_success(cluster, "import", "--prefix", "nested/", path)["version"]
    assert f"another import at version {version}" in require_failure(cluster, *command)


def test_repetition_fails_after_some_of_its_rows_are_restored(start_cluster, tmp_path):
    cluster, path = start_cluster(), write_file(tmp_path / "rows", [(b"p/a", b""), (b"p/b", b"")])
    require_success(cluster, "set", "q", "")
    require_success(cluster, "backup", tmp_path / "backup")
    restore_command = ["restore", tmp_path / "backup", "--yes", "--force", "--prefix"]
    command = ["import", "--prefix", "p/", path]
    version = require_success(cluster, *command)["version"]
    require_success(cluster, "clear", "q")
    require_success(cluster, *restore_command, "q")
    assert require_success(cluster, *command)["version"] == version
    version = require_success(cluster, *restore_command, "p/b")["version"]
    assert f"another import at version {version}" in require_failure(cluster, *command)


def test_restored_cluster_recognizes_repeated_import(start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster()
    command = ["import", "--prefix", "gifts/", write_file(tmp_path / "gifts", [(b"gifts/row", b"sword")])]
    require_success(source, *command)
    require_success(source, "clear", "gifts/row")
    require_success(source, "backup", tmp_path / "backup")
    require_success(target, "restore", tmp_path / "backup")
    subprocess.run(target.build_command(*command), capture_output=True)
    assert read_prefix(target, b"gifts/") == []


def test_restored_cluster_reports_success_only_for_its_own_imports(start_cluster, tmp_path):
    """A forced restore keeps the record of an import whose rows it lacks, as this backup does."""
    source, target = start_cluster(), start_cluster()
    command = ["import", "--prefix", "gifts/", write_file(tmp_path / "gifts", [(b"gifts/row", b"sword")])]
    require_success(source, *command)
    require_success(source, "clear", "gifts/row")
    require_success(source, "backup", tmp_path / "backup")
    require_success(target, "restore", tmp_path / "backup")
    require_success(target, "set", "gifts/other", "")
    assert "is not empty" in require_failure(target, *command)
    require_success(target, "clear", "gifts/other")
    version = require_success(target, *command, "--job", "second")["version"]
    assert require_success(target, *command, "--job", "second")["version"] == version


def test_read_write_role_finds_its_published_input(start_cluster, tmp_path):
    cluster = start_cluster("--tls")
    role = ["--tls-dir", cluster.directory / "tls/read-write"]
    command = ["import", "--prefix", "gifts/", write_file(tmp_path / "gifts", [(b"gifts/row", b"sword")]), *role]
    require_success(cluster, *command)
    require_success(cluster, "clear", "gifts/row", *role)
    assert "published this input" in require_failure(cluster, *command)


def repeat_import_after_restore_from_archive(start_cluster, tmp_path, has_later_commit):
    """Returns the rows that the repetition adds to the restored cluster."""
    source, target, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    command = ["import", "--prefix", "gifts/", write_file(tmp_path / "gifts", [(b"gifts/row", b"sword")])]
    with start_archiver(source, archive):
        version = require_success(source, *command)["version"]
        if has_later_commit:
            version = require_success(source, "set", "later", "")["version"]
        wait_for_version(archive, version)
    require_success(target, "restore", archive, "--version", version)
    require_success(target, "clear", "gifts/row")
    subprocess.run(target.build_command(*command), capture_output=True)
    return read_prefix(target, b"gifts/")


def test_cluster_restored_from_archive_recognizes_repeated_import(start_cluster, tmp_path):
    assert repeat_import_after_restore_from_archive(start_cluster, tmp_path, has_later_commit=True) == []


def test_cluster_restored_at_version_of_import_recognizes_its_repetition(start_cluster, tmp_path):
    assert repeat_import_after_restore_from_archive(start_cluster, tmp_path, has_later_commit=False) == []


def test_cluster_restored_before_publication_imports_with_another_job(start_cluster, tmp_path):
    source, target, archive = start_cluster(), start_cluster(), tmp_path / "archive"
    rows = [(b"gifts/row", b"sword")]
    command = ["import", "--prefix", "gifts/", write_file(tmp_path / "gifts", rows)]
    with start_archiver(source, archive):
        version = require_success(source, *command)["version"]
        wait_for_version(archive, version)
    require_success(target, "restore", archive, "--version", version - 1)
    assert "may have published this input" in require_failure(target, *command)
    require_success(target, *command, "--job", "second")
    assert read_prefix(target, b"gifts/") == rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the job name identifies an attempt")
def test_part_of_abandoned_attempt_is_not_published(cluster, tmp_path):
    command = ["import", "--prefix", "attempt/", "--job", "attempt", "--part"]
    require_success(cluster, *command, "0/2", write_file(tmp_path / "old", [(b"attempt/0", b"old")]))
    for index in (1, 0):
        path = write_file(tmp_path / "new", [(b"attempt/%d" % index, b"new")])
        subprocess.run(cluster.build_command(*command, f"{index}/2", path), capture_output=True)
    assert (b"attempt/0", b"old") not in read_prefix(cluster, b"attempt/")


def test_aborted_import_leaves_cluster_empty_for_a_restore(start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster()
    require_success(source, "set", "key", "value")
    require_success(source, "backup", tmp_path / "backup")
    command = ["import", "--prefix", "gifts/", "--job", "gifts"]
    path = write_file(tmp_path / "duplicate", [(b"gifts/a", b"1")])
    require_success(target, *command, "--part", "0/2", path)
    require_failure(target, *command, "--part", "1/2", path)
    run_command(target, *command, "--abort")
    require_success(target, "restore", tmp_path / "backup")
    assert read_rows(target) == [(b"key", b"value")]


def wait_for_refusal(read_rows_at_version):
    """A node refuses a skipped version once it has received the topology."""

    def is_refused():
        try:
            read_rows_at_version()
        except tillerkv.TransactionTooOldError as error:
            return "not of this cluster" in str(error)
        return False

    wait_until(is_refused, "the refusal of the version")


def copy_rows_into_original(start_cluster, tmp_path, command):
    """Returns a cluster and its restored copy, after `command` has loaded a row of the copy into the original."""
    source, restored, path = start_cluster(), start_cluster(), tmp_path / "rows"
    require_success(source, "backup", tmp_path / "backup")
    require_success(restored, "restore", tmp_path / "backup")
    require_success(restored, "set", "p/1", "value")
    if command == "import":
        path.write_bytes(subprocess.check_output(restored.build_command("scan", "--prefix", "p/")))
        require_success(source, "import", "--prefix", "p/", path)
    else:
        require_success(restored, "backup", path)
        require_success(source, "restore", path, "--prefix", "p/", "--yes", "--force")
    return source, restored


@pytest.mark.parametrize("command", ["import", "restore"])
def test_original_refuses_versions_of_restored_cluster(start_cluster, tmp_path, command):
    source, restored = copy_rows_into_original(start_cluster, tmp_path, command)
    version = require_success(restored, "set", "p/2", "value")["version"]
    with tillerkv.connect(source.addresses) as db:
        wait_for_refusal(lambda: db.snapshot(version=version).get(b"p/2"))
        last_version = db.snapshot().version
        wait_for_refusal(lambda: list(db.read_changes(b"p/", b"p0", after_version=version, until_version=last_version)))


def test_import_into_original_reuses_no_version_of_restored_cluster(start_cluster, tmp_path):
    source, restored = copy_rows_into_original(start_cluster, tmp_path, "import")
    versions = {source: 0, restored: 1}
    for _ in range(500):
        lagging_cluster = min(versions, key=versions.get)
        versions[lagging_cluster] = require_success(lagging_cluster, "set", "key", "value")["version"]
        if versions[source] == versions[restored]:
            raise ValueError(f"both clusters have issued version {versions[source]}")


def import_snapshot_version(cluster, directory, version):
    (directory / "rows").write_text(json.dumps({"key": "p/", "value": "", "snapshot_version": version}))
    return require_success(cluster, "import", "--prefix", "p/", directory / "rows")["version"]


def test_skipped_versions_leave_room_for_read_write_role(start_cluster, tmp_path):
    version = (1 << 52) - (1 << 42)
    assert version < import_snapshot_version(start_cluster(), tmp_path, version) < version + (1 << 32)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="further skips would use up the versions")
def test_import_of_very_high_version_reuses_none_of_its_source(start_cluster, tmp_path):
    source_version = (1 << 51) + 1
    if (version := import_snapshot_version(start_cluster(), tmp_path, source_version)) < source_version + (1 << 32):
        raise ValueError(f"the source will issue version {version} too")


def test_repeated_empty_part_begins_no_second_import(cluster, tmp_path):
    parts = [[], [(b"twice/row", b"")]]
    options = ["import", "--prefix", "twice/", "--job", "twice", "--part"]
    commands = [[*options, f"{index}/2", write_file(tmp_path / str(index), rows)] for index, rows in enumerate(parts)]
    for command in commands:
        require_success(cluster, *command)
    require_success(cluster, "clear", "twice/row")
    for command in commands:
        assert "published this input" in require_failure(cluster, *command)
    assert read_prefix(cluster, b"twice/") == []


@pytest.mark.parametrize("is_from_backup", [False, True])
def test_appended_rows_follow_those_of_another_cluster(start_cluster, tmp_path, is_from_backup):
    def append_rows(cluster, values):
        with tillerkv.connect(cluster.addresses) as db:
            for value in values:
                db.run(lambda transaction: transaction.append_row(b"mail/", value))

    source, target = start_cluster(), start_cluster()
    values = [b"%03d" % index for index in range(200)]
    append_rows(source, values[:100])
    require_success(source, "backup", tmp_path / "backup")
    scan = source.build_command("scan", "--prefix", "mail/", *(["--backup", tmp_path / "backup"] * is_from_backup))
    (tmp_path / "mail").write_bytes(subprocess.check_output(scan))

    require_success(target, "import", "--prefix", "mail/", tmp_path / "mail")
    kill_leader(target)
    append_rows(target, values[100:])

    assert [value for _, value in read_prefix(target, b"mail/")] == values


def test_appended_rows_follow_those_of_a_file_without_snapshot_version(start_cluster, tmp_path):
    cluster = start_cluster()
    rows = [(b"mail/" + version.to_bytes(8, "big"), b"imported") for version in range(1, 100)]
    require_success(cluster, "import", "--prefix", "mail/", "--escaped", write_file(tmp_path / "mail", rows))
    with tillerkv.connect(cluster.addresses) as db:
        db.run(lambda transaction: transaction.append_row(b"mail/", b"new"))
    assert [value for _, value in read_prefix(cluster, b"mail/")] == [b"imported"] * len(rows) + [b"new"]


def test_file_without_snapshot_version_advances_only_past_possible_versions(start_cluster, tmp_path):
    cluster = start_cluster()
    for prefix, number, is_passed in ((b"a/", 0x04_1112_1314_1516, False), (b"b/", 0x01_1112_1314_15, True)):
        path = write_file(tmp_path / "rows", [(prefix + number.to_bytes(8, "big") + b"x", b"")])
        version = require_success(cluster, "import", "--prefix", prefix.decode(), "--escaped", path)["version"]
        assert number < version < 1 << 50 if is_passed else version < 1 << 32


def import_unmarked_version(cluster, directory, version):
    path = write_file(directory / "mail", [(b"mail/" + version.to_bytes(8, "big"), b"imported")])
    return require_success(cluster, "import", "--prefix", "mail/", "--escaped", path)["version"]


@pytest.mark.parametrize("version", [0x08_1112_1314_15, 0x03_F112_1314_1516])
def test_import_advances_past_unmarked_versions_of_restored_cluster(start_cluster, tmp_path, version):
    assert import_unmarked_version(start_cluster(), tmp_path, version) > version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file does not tell which key bytes are versions")
def test_import_advances_past_unmarked_versions_beyond_the_estimate(start_cluster, tmp_path):
    assert import_unmarked_version(start_cluster(), tmp_path, 0x04_1112_1314_1516) > 0x04_1112_1314_1516


def test_same_unmarked_file_keeps_versions_of_restored_cluster_distinct(start_cluster, tmp_path):
    source, restored = start_cluster(), start_cluster()
    require_success(source, "backup", tmp_path / "backup")
    require_success(restored, "restore", tmp_path / "backup")
    versions = {cluster: import_unmarked_version(cluster, tmp_path, 1 << 49) for cluster in (source, restored)}
    with tillerkv.connect(max(versions, key=versions.get).addresses) as db:
        wait_for_refusal(lambda: db.snapshot(version=min(versions.values())).get(b"key"))


def test_import_accepts_snapshot_version_beyond_limit_of_version_advance(start_cluster, tmp_path):
    cluster, version = start_cluster(), (1 << 62) + 1
    path = tmp_path / "rows"
    # The version of a cluster reaches the limit by one import, and passes it with that import's commit.
    for prefix, snapshot_version in (("a/", version - 1), ("b/", version)):
        path.write_text(json.dumps({"key": prefix, "value": "", "snapshot_version": snapshot_version}))
        assert require_success(cluster, "import", "--prefix", prefix, path)["version"] > snapshot_version


def test_last_part_publishes_unless_a_key_repeats(cluster, tmp_path):
    rows = generate_rows(b"parts/", 100, 10)
    paths = [write_file(tmp_path / name, part) for name, part in dict(a=rows[:50], b=rows[50:], c=rows[49:]).items()]
    command = ["import", "--prefix", "parts/", "--job", "parts", "--part"]
    assert not require_success(cluster, *command, "0/2", paths[0])["is_published"]
    assert f'duplicate key "{rows[49][0].decode()}"' in require_failure(cluster, *command, "1/2", paths[2])

    assert not require_success(cluster, *command, "1/2", paths[1])["is_published"]
    assert "other input" in require_failure(cluster, *command, "1/2", paths[2])
    assert "has reserved" in require_failure(cluster, "import", "--prefix", "parts", paths[0])
    assert read_prefix(cluster, b"parts/") == []
    assert require_success(cluster, *command, "0/2", paths[0])["is_published"]
    assert read_prefix(cluster, b"parts/") == sorted(rows)


@pytest.mark.parametrize("is_paused", [False, True])
def test_abort_frees_the_range_and_the_files(cluster, large_input, is_paused):
    with start_held_transfer(
        cluster, "import", "--prefix", "large/", large_input[0], stderr=subprocess.PIPE
    ) as process:
        if is_paused:
            process.send_signal(signal.SIGSTOP)
        with tillerkv.connect(cluster.addresses) as db, pytest.raises(tillerkv.RangeReservedError, match="import"):
            write_rows(db, [(b"large/key", b"")])
        assert count_staged_files(cluster) > 0
        assert [job["begin"] for job in cluster.get_status()["imports"]] == ["large/"]
        require_success(cluster, "import", "--prefix", "large/", "--abort")
        process.release_transfer()
        process.send_signal(signal.SIGCONT)
        assert "was aborted" in process.communicate(timeout=60)[1]
    require_success(cluster, "set", "large/key", "value")
    assert read_prefix(cluster, b"large/") == [(b"large/key", b"value")]
    require_success(cluster, "clear", "large/key")
    wait_until(lambda: count_staged_files(cluster) == 0, "the removal of the staged files")


def test_many_parts_wait_for_a_slow_server(cluster, tmp_path):
    part_count = 40  # More than the slots of a server.
    rows = generate_rows(b"slow/", part_count, 100_000)
    command = ["import", "--prefix", "slow/", "--job", "slow", "--threads", 1, "--part"]
    paths = [write_file(tmp_path / str(index), [row]) for index, row in enumerate(rows)]
    require_success(cluster, *command, f"0/{part_count}", paths[0])
    with concurrent.futures.ThreadPoolExecutor(part_count) as pool:
        cluster.tables[0].send_signal(signal.SIGSTOP)
        parts = [
            pool.submit(require_success, cluster, *command, f"{index}/{part_count}", paths[index])
            for index in range(1, part_count)
        ]
        concurrent.futures.wait(parts, timeout=3)
        cluster.tables[0].send_signal(signal.SIGCONT)
    assert any([part.result()["is_published"] for part in parts])
    assert read_prefix(cluster, b"slow/") == sorted(rows)


def test_import_spreads_over_zones_and_resumes_after_failures(start_cluster, large_input):
    path, rows = large_input
    cluster = start_cluster("--tables", 6, "--zones", 3, *FAST_MOVES)
    # This wait can outlast the import, so it comes first.
    cluster.wait_until_healthy()
    with start_held_transfer(cluster, "import", "--prefix", "large/", path):
        cluster.get_leader().stop_process()
    cluster.tables[0].stop_process()
    cluster.tables[0].start_if_stopped()
    drained_name = cluster.tables[4].get_option("--name")
    run_successfully(cluster, "drain", drained_name)
    assert read_prefix(cluster, b"large/") == []

    require_success(cluster, "import", "--prefix", "large/", path)

    for table in cluster.tables:
        table.stop_process()
    for table in cluster.tables:
        table.start_if_stopped()
    assert read_prefix(cluster, b"large/") == rows
    shards = [shard for shard in run_successfully(cluster, "shards") if shard["begin"].startswith("large/0")]
    assert len({name for shard in shards for name in shard["replicas"]} - {drained_name}) == 5
    wait_until(lambda: count_staged_files(cluster) == 0, "the removal of the staged files")


def test_import_completes_while_zone_is_down(start_cluster, tmp_path):
    cluster = start_cluster("--zones", 3, "--tables", 6, *FAST_MOVES)
    absent_tables = [table for table in cluster.tables if table.get_option("--zone") == "zone-0"]
    for table in absent_tables:
        table.stop_process()
    rows = generate_rows(b"p/", 2000, 20_000)
    require_success(cluster, "import", "--prefix", "p/", write_file(tmp_path / "rows.jsonl", rows))
    assert read_prefix(cluster, b"p/") == sorted(rows)

    for table in absent_tables:
        table.start_if_stopped()
    version = require_success(cluster, "set", "later", "")["version"]
    wait_until(
        lambda: all((table.get("applied_version") or 0) >= version for table in cluster.get_status()["tables"]),
        "the replay of the publication",
        timeout=300,
    )
    cluster.wait_until_healthy(needs_history=False, timeout=300)
    for table in cluster.tables:
        if table not in absent_tables:
            table.stop_process()
    with tillerkv.connect(cluster.addresses) as db:
        assert db.snapshot(allow_stale=True).get_range(b"p/", b"p0") == sorted(rows)


def test_damaged_staged_file_of_one_replica_is_replaced(start_cluster, tmp_path):
    cluster, rows = start_cluster(), sorted(generate_rows(b"p/", 200, 1000))
    command = ["import", "--prefix", "p/", "--job", "parts", "--part"]
    require_success(cluster, *command, "0/2", write_file(tmp_path / "first", rows[:100]))
    table = cluster.tables[0]
    table.stop_process()
    (path,) = list_server_files(table, "rows/staged/*")
    content = bytearray(path.read_bytes())
    content[100] ^= 0xFF
    path.write_bytes(content)
    table.start_if_stopped()
    cluster.wait_until_healthy(needs_history=False, timeout=300)
    assert require_success(cluster, *command, "1/2", write_file(tmp_path / "second", rows[100:]))["is_published"]
    assert read_prefix(cluster, b"p/") == rows
