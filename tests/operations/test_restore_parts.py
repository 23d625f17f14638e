"""`tillerkv restore --part` from an archive whose row files change between the parts."""

import random
import shutil

import tillerkv
from archive_support import read_lines, start_archiver, wait_for_version
from test_backup import read_rows, require_failure, require_success, write_rows


def test_part_is_refused_after_writer_has_replaced_row_files(start_cluster, tmp_path):
    """Two copies stand for the archive before and after a repair, since even an idle cluster's version advances."""
    source, restored = start_cluster(), start_cluster()
    archive, repaired_archive = tmp_path / "archive", tmp_path / "repaired"
    with start_archiver(source, archive):
        pass
    # They exceed one row file, so their copy has more partitions than that of the empty cluster.
    rows = [(b"row/%02d" % index, random.Random(index).randbytes(500_000)) for index in range(24)]
    with tillerkv.connect(source.addresses) as db:
        write_rows(db, rows)
    shutil.copytree(archive, repaired_archive, ignore=shutil.ignore_patterns("*.rows"))
    with start_archiver(source, repaired_archive):
        pass
    (summary,) = read_lines("restore", repaired_archive, "--verify-only")
    with start_archiver(source, archive):
        wait_for_version(archive, summary["max_version"])
    options = ["--version", summary["max_version"], "--part"]
    require_success(restored, "restore", archive, *options, "1/2")

    assert "other row files" in require_failure(restored, "restore", repaired_archive, *options, "0/2")

    require_success(restored, "restore", repaired_archive, "--abort")
    for part in ("0/2", "1/2"):
        require_success(restored, "restore", repaired_archive, *options, part)
    assert read_rows(restored) == rows
