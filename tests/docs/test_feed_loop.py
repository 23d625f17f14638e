"""Runs the loop that docs/change-feed.md gives for resuming a feed."""

import pathlib
import re

import pytest

import tillerkv

PAGE_PATH = pathlib.Path(__file__).resolve().parents[2] / "docs/change-feed.md"


def test_cursor_stays_before_a_change_whose_application_times_out(db):
    def apply_change(change):
        raise tillerkv.RequestTimeoutError("the destination is paused")

    def save_cursor(version):
        assert version < record.version

    (code,) = re.findall(r"```python\n(.*?)```", PAGE_PATH.read_text().split("## Resuming")[1], re.DOTALL)
    cursor, record = db.snapshot().version, tillerkv.RunRecord()
    db.run(lambda tx: tx.set(b"item", b""), record=record)
    names = {"db": db, "tillerkv": tillerkv, "begin": b"a", "end": b"z", "load_cursor": lambda: cursor}
    with pytest.raises(tillerkv.RequestTimeoutError, match="the destination is paused"):
        exec(code, names | {"apply_change": apply_change, "save_cursor": save_cursor})
