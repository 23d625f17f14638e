"""`tillerkv restore --lost-shards`."""

import pytest
import tillerkv
from archive_support import start_archiver, wait_for_version
from lost_shard_support import kill_servers, kill_user_shard
from restore_support import SHORT_LOG, Workload, trim_log
from test_backup import read_rows, require_failure, require_success
from test_import import write_file
from test_zones import run_successfully


def declare_disks_lost(cluster, names):
    for name in names:
        run_successfully(cluster, "drain", name, "--force")


def lose_servers(cluster, names):
    kill_servers(cluster, names)
    declare_disks_lost(cluster, names)


def test_user_and_system_rows_return_from_archive_and_live_log(start_cluster, tmp_path):
    cluster, archive = start_cluster("--tables", 6), tmp_path / "archive"
    workload = Workload(cluster)
    with workload.run_writers():
        with start_archiver(cluster, archive):
            workload.import_rows(tmp_path)
            wait_for_version(archive, workload.wait_for_commits())
        workload.wait_for_commits()
    assert require_success(cluster, "restore", archive, "--lost-shards")["ranges"] == []
    lose_servers(cluster, run_successfully(cluster, "shards")[-1]["replicas"])

    require_success(start_cluster(), "backup", tmp_path / "other")
    assert "another cluster" in require_failure(cluster, "restore", tmp_path / "other", "--lost-shards", "--force")
    (restored,) = require_success(cluster, "restore", archive, "--lost-shards")["ranges"]
    assert (restored["begin"], restored["end"], restored["missing_versions"]) == ("", r"\xff\xff", [])
    workload.check_cluster(cluster, restored["version"])
    require_success(cluster, "set", "m/later", "value")


def test_gap_in_system_rows_needs_full_restore(start_cluster, tmp_path):
    cluster = start_cluster("--tables", 6, *SHORT_LOG)
    require_success(cluster, "backup", tmp_path / "backup")
    trim_log(cluster, require_success(cluster, "set", "key", "value")["version"])
    lose_servers(cluster, run_successfully(cluster, "shards")[-1]["replicas"])
    assert "full restore" in require_failure(cluster, "restore", tmp_path / "backup", "--lost-shards", "--force")

    target = start_cluster()
    require_success(cluster, "backup", tmp_path / "later")
    for arguments in ((), ("--force",)):
        assert "could apply twice" in require_failure(target, "restore", tmp_path / "later", *arguments)
    require_success(target, "restore", tmp_path / "backup")


def test_unarchived_import_is_named_and_needs_force(start_cluster, tmp_path):
    def import_row(cluster, key):
        path = write_file(tmp_path / "rows.jsonl", [(key + b"/imported", b"")])
        version = require_success(cluster, "import", "--prefix", key.decode() + "/", path)["version"]
        require_success(cluster, "set", key.decode(), "later")
        return version

    setup = kill_user_shard(start_cluster, tmp_path, import_row)
    cluster, rows, key, version = setup.cluster, setup.rows, setup.key, setup.result
    declare_disks_lost(cluster, setup.shard["replicas"])

    command = ("restore", setup.backup, "--lost-shards")
    assert f"versions {version} to {version}" in require_failure(cluster, *command)
    with pytest.raises(tillerkv.RangeLostError):
        read_rows(cluster)
    require_success(cluster, *command, "--force")
    assert dict(read_rows(cluster)) == rows | {key: b"later"}


def test_forced_restore_keeps_rows_below_unarchived_prefix_restore(start_cluster, tmp_path):
    def roll_back_row(cluster, key):
        backup = tmp_path / f"rollback-{cluster.directory.name}"
        require_success(cluster, "set", key.decode(), "restored")
        require_success(cluster, "backup", backup)
        require_success(cluster, "set", key.decode(), "undone")
        require_success(cluster, "restore", backup, "--prefix", key.decode(), "--yes")

    setup = kill_user_shard(start_cluster, tmp_path, roll_back_row)
    declare_disks_lost(setup.cluster, setup.shard["replicas"])
    require_success(setup.cluster, "restore", setup.backup, "--lost-shards", "--force")
    assert dict(read_rows(setup.cluster)) == setup.rows | {setup.key: b"undone"}
