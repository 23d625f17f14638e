"""`tillerkv changes`."""

import json
import subprocess

from process_support import BINARY, run_binary


def commit_trade(db):
    tx = db.begin()
    tx.set_annotation(b"trade\n17")
    tx.set(b"a/sword", b"\xff1")
    tx.add(b"a/gold", -5)
    tx.clear_range(b"a/x", b"c")
    tx.set(b"d", b"outside")
    return tx.commit()


def run_changes(cluster, *arguments):
    return run_binary("changes", "--addresses", cluster.addresses, *arguments)


def test_prints_the_commits_of_a_prefix(db, shared_cluster):
    after_version = db.snapshot().version
    version = commit_trade(db)
    arguments = ["--prefix", "a/", "--after-version", after_version, "--until-version", version]

    change = json.loads(run_changes(shared_cluster, *arguments, "--json").stdout)
    lines = run_changes(shared_cluster, *arguments).stdout.splitlines()

    assert list(change) == ["version", "commit_time", "client_id", "annotation", "mutations"]
    assert (change["version"], change["annotation"]) == (version, r"trade\x0a17")
    assert change["mutations"] == [
        {"type": "set", "key": "a/sword", "value": r"\xff1"},
        {"type": "add", "key": "a/gold", "delta": -5},
        {"type": "clear_range", "key": "a/x", "end": "a0"},
    ]
    assert lines[0].startswith(f"{version}\t") and lines[0].endswith("\ttrade\\x0a17")
    assert lines[1:] == ["\tset\ta/sword\t\\xff1", "\tadd\ta/gold\t-5", "\tclear_range\ta/x\ta0"]


def test_follows_new_commits_by_default(db, shared_cluster):
    commit_trade(db)
    command = [BINARY, "changes", "--addresses", shared_cluster.addresses, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert "reading the changes after version" in process.stderr.readline()
            version = commit_trade(db)
            assert json.loads(process.stdout.readline())["version"] == version
        finally:
            process.terminate()


def test_reports_an_import_as_one_mutation(db, shared_cluster, tmp_path):
    after_version = db.snapshot().version
    (tmp_path / "rows.jsonl").write_text('{"key": "item/1", "value": "sword"}\n')
    result = run_binary("import", tmp_path / "rows.jsonl", "--prefix", "item/", "--addresses", shared_cluster.addresses)
    assert result.returncode == 0, result.stderr

    (change,) = db.read_changes(b"item/0", b"z", after_version, db.snapshot().version)

    assert change.mutations == [("import", b"item/0", None, b"item0", None)]
    assert db.snapshot(version=change.version).get_range(b"item/0", b"item0") == [(b"item/1", b"sword")]


def test_refuses_invalid_versions(shared_cluster):
    assert run_changes(shared_cluster, "--after-version", -1).returncode == 2
    assert run_changes(shared_cluster, "--after-version", 2, "--until-version", 1).returncode == 2
    result = run_changes(shared_cluster, "--after-version", 1 << 60)
    assert result.returncode == 3 and "future_version" in result.stderr


def test_reports_an_unreachable_cluster(unused_address):
    assert run_binary("changes", "--addresses", unused_address, "--after-version", 1, "--timeout", 0.2).returncode == 4
