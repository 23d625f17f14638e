"""A cluster with a key range whose replicas are all lost."""

import pytest
import tillerkv
from archive_support import decode_text, start_archiver
from lost_shard_support import kill_user_shard
from test_backup import require_failure
from test_import import encode_text
from test_standby_cluster import follow_until_report, wait_until_replayed
from test_zones import KEYS, read_rows, run_command, run_successfully, write_row


def test_rest_of_a_cluster_with_a_lost_range_is_backed_up_and_restored(start_cluster, tmp_path):
    setup = kill_user_shard(start_cluster, tmp_path)
    cluster, rows, shard, lost_key = setup.cluster, setup.rows, setup.shard, setup.key
    quoted_bytes = decode_text(shard["begin"])[:80]  # A message omits the rest of a key.
    range_text = f'no readable replica: ["{encode_text(quoted_bytes)}"'
    assert any(range_text in problem for problem in cluster.get_status()["problems"])

    results = [run_successfully(cluster, "drain", name, "--force")[0] for name in shard["replicas"]]
    assert [result["is_complete"] for result in results] == [False, False, True]
    with pytest.raises(tillerkv.RangeLostError):
        write_row(cluster, lost_key)
    with pytest.raises(tillerkv.RangeLostError):
        read_rows(cluster, [lost_key])
    write_row(cluster, b"written-later")
    assert any("are lost" in problem for problem in cluster.get_status()["problems"])

    lost_ranges = run_successfully(cluster, "backup", tmp_path / "rest")[0]["lost_ranges"]
    lost_bounds = [(decode_text(lost["begin"]), decode_text(lost["end"])) for lost in lost_ranges]
    lost_keys = {key for key in KEYS for begin, end in lost_bounds if begin <= key < end}
    assert lost_key in lost_keys and len(lost_keys) < len(KEYS)
    new_cluster = start_cluster()
    (verification,) = run_successfully(new_cluster, "restore", tmp_path / "rest", "--verify-only")
    assert verification["lost_ranges"] == lost_ranges
    assert verification["lost_intervals"] == [{name: verification[name] for name in ("min_version", "max_version")}]
    assert "add --force" in require_failure(new_cluster, "restore", tmp_path / "rest")
    assert run_successfully(new_cluster, "restore", tmp_path / "rest", "--force")[0]["lost_ranges"] == lost_ranges
    expected_rows = rows | dict.fromkeys(lost_keys) | {b"written-later": b"value"}
    assert read_rows(new_cluster, expected_rows) == expected_rows
    prefix_options = ["--prefix", lost_key.decode(), "--yes", "--force"]
    run_successfully(new_cluster, "restore", setup.backup, *prefix_options)
    assert "was lost before" in run_command(new_cluster, "restore", tmp_path / "rest", *prefix_options).stderr
    assert read_rows(new_cluster, [lost_key]) == {lost_key: rows[lost_key]}

    standby, archive = start_cluster(), tmp_path / "archive"
    with start_archiver(cluster, archive), follow_until_report(standby, archive, "waits for the refill"):
        assert "is incomplete" in require_failure(standby, "get", lost_key.decode(), "--allow-stale", "--timeout", 3)
        run_successfully(cluster, "restore", setup.backup, "--prefix", "row/", "--yes", "--force")
        for lost in run_successfully(cluster, "restore", setup.backup, "--lost-shards", "--force")[0]["ranges"]:
            assert lost["rows"] == 0
        wait_until_replayed(cluster, standby)
        run_successfully(standby, "promote")
    assert read_rows(standby, KEYS) == rows
    assert read_rows(cluster, KEYS) == rows
    write_row(cluster, lost_key)
