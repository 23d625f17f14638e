"""Runs the code that the manual gives for resuming after a crash."""

import pathlib
import re

import pytest

import tillerkv

DOCS_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "docs"


def read_code(page_name, heading):
    section = (DOCS_DIRECTORY / page_name).read_text().split(f"## {heading}")[1]
    return re.search(r"```python\n(.*?)```", section, re.DOTALL)[1]


def test_cursor_stays_before_a_change_whose_application_times_out(db):
    def apply_change(change):
        raise tillerkv.RequestTimeoutError("the destination is paused")

    def save_cursor(version):
        assert version < record.version

    code = read_code("change-feed.md", "Resuming")
    cursor, record = db.snapshot().version, tillerkv.RunRecord()
    db.run(lambda tx: tx.set(b"item", b""), record=record)
    names = {"db": db, "tillerkv": tillerkv, "begin": b"a", "end": b"z", "load_cursor": lambda: cursor}
    with pytest.raises(tillerkv.RequestTimeoutError, match="the destination is paused"):
        exec(code, names | {"apply_change": apply_change, "save_cursor": save_cursor})


@pytest.mark.xfail(strict=True, raises=tillerkv.OutcomeDiscardedError, reason="a deliberate call is the same call")
def test_unconditional_cleanup_keeps_the_outcomes_of_caller_owned_sequences(db, client_id):
    version = db.open_session(client_id).begin().commit(client_id, 7)
    db.acknowledge_outcomes(client_id, db.open_session(client_id).last_committed_sequence)
    assert db.get_outcome(client_id, 7).version == version


def test_cleanup_of_a_successor_discards_only_the_outcomes_that_sessions_assigned(db, client_id):
    code, session = read_code("sessions.md", "Client IDs and sequences"), db.open_session(client_id)
    version = session.begin().commit(client_id, 7)
    exec(code, {"db": db, "session": (session := db.open_session(client_id))})
    assert db.get_outcome(client_id, 7).version == version
    session.run(lambda tx: tx.set(b"key", b""), record=(record := tillerkv.RunRecord()))
    exec(code, {"db": db, "session": db.open_session(client_id)})
    assert db.get_outcome(client_id, 7).version == version
    with pytest.raises(tillerkv.OutcomeDiscardedError):
        db.get_outcome(*record.commit_id)
