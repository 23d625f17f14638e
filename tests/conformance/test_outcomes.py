import pytest

import tillerkv
from local_cluster import wait_until


def begin_increment(source, delta=1):
    tx = source.begin()
    tx.add(b"count", delta)
    return tx


def read_count(db):
    return int.from_bytes(db.snapshot().get(b"count") or b"", "little")


def test_caller_owned_sequence_is_applied_once(db, client_id):
    version = begin_increment(db).commit(client_id=client_id, sequence=42)
    assert begin_increment(db).commit(client_id=client_id, sequence=42) == version
    assert db.get_outcome(client_id, 42) == tillerkv.Outcome(is_committed=True, version=version)
    with pytest.raises(tillerkv.SequenceReusedError) as raised:
        begin_increment(db, delta=2).commit(client_id=client_id, sequence=42)
    error = raised.value
    assert (error.is_retryable, error.client_id, error.sequence, error.version) == (False, client_id, 42, version)
    assert read_count(db) == 1


def test_empty_commit_with_caller_owned_id_has_an_outcome(db, client_id):
    version = db.begin().commit(client_id=client_id, sequence=1)
    assert db.get_outcome(client_id, 1).version == version


def test_get_outcome_aborts_an_undecided_sequence(db, client_id):
    assert db.get_outcome(client_id, 1) == tillerkv.Outcome(is_committed=False, version=None)
    with pytest.raises(tillerkv.AbortedError) as raised:
        begin_increment(db).commit(client_id=client_id, sequence=1)
    assert not raised.value.is_retryable
    assert read_count(db) == 0


def test_acknowledged_sequence_is_never_executed(db, client_id):
    begin_increment(db).commit(client_id=client_id, sequence=1)
    db.acknowledge_outcomes(client_id, 2)
    with pytest.raises(tillerkv.OutcomeDiscardedError):
        db.get_outcome(client_id, 1)
    with pytest.raises(tillerkv.OutcomeDiscardedError) as raised:
        begin_increment(db).commit(client_id=client_id, sequence=2)
    assert not raised.value.is_retryable
    assert read_count(db) == 1


def test_new_session_fences_the_old_one(db, client_id):
    old_session = db.open_session(client_id)
    assert (old_session.client_id, old_session.last_committed_sequence) == (client_id, 0)
    for _ in range(40):
        old_session.run(lambda tx: tx.add(b"count", 1))
    open_transaction = begin_increment(old_session)

    session = db.open_session(client_id)
    assert session.generation > old_session.generation
    assert session.last_committed_sequence == old_session.last_committed_sequence > 0
    with pytest.raises(tillerkv.SessionFencedError) as raised:
        open_transaction.commit()
    assert not raised.value.is_retryable
    with pytest.raises(tillerkv.SessionFencedError):
        old_session.run(lambda tx: tx.get(b"count"))
    begin_increment(session).commit()
    assert read_count(db) == 41


@pytest.mark.parametrize("has_session", [False, True])
def test_unknown_outcome_survives_later_commits(db, shared_cluster, client_id, has_session):
    source = db.open_session(client_id) if has_session else db

    def send_unanswered_commit():
        source.run(lambda earlier: earlier.set(b"other", b""))
        tx = begin_increment(source)
        with shared_cluster.pause_servers(shared_cluster.node_addresses), pytest.raises(tillerkv.Error) as raised:
            tx.commit(timeout=0.5)
        # A retryable error means that the client noticed the pause first, and sent nothing.
        return None if raised.value.is_retryable else (tx, raised.value)

    tx, error = wait_until(send_unanswered_commit, "a commit to a paused node")
    assert isinstance(error, tillerkv.UnknownOutcomeError)
    assert (error.client_id, error.sequence) == tx.commit_id
    for _ in range(10):
        source.run(lambda later: later.set(b"other", b""))
    try:
        version = tx.commit()
    except tillerkv.AbortedError:
        assert has_session, "only a later commit of the same session may abort it"
        version = None
    assert db.get_outcome(*tx.commit_id) == (version is not None, version)
    assert read_count(db) == (version is not None)


def test_caller_owned_and_automatic_sequences_do_not_collide(db, client_id):
    versions = {}
    for sequences in ([2, 1], [1_000_001, 2**63 - 1]):
        session = db.open_session(client_id)
        for sequence in sequences:
            versions[sequence] = begin_increment(session).commit(client_id=client_id, sequence=sequence)
            begin_increment(session).commit()
        with pytest.raises(tillerkv.InvalidArgumentError):
            begin_increment(session).commit(client_id=client_id, sequence=session.last_committed_sequence + 1)
        session.close()
    assert read_count(db) == 8
    assert {sequence: db.get_outcome(client_id, sequence).version for sequence in versions} == versions


def test_generated_client_id_accepts_only_its_own_sequences(db):
    tx = begin_increment(db)
    version = tx.commit()
    client_id, sequence = tx.commit_id
    assert begin_increment(db).commit(client_id=client_id, sequence=sequence) == version
    with pytest.raises(tillerkv.InvalidArgumentError):
        begin_increment(db).commit(client_id=client_id, sequence=sequence + 1)
    with pytest.raises(tillerkv.InvalidArgumentError):
        db.open_session(client_id)
    assert read_count(db) == 1


def test_conflict_under_caller_owned_id_is_final_and_has_its_fields(db, client_id):
    for _ in range(2):
        tx = begin_increment(db)
        tx.get(b"key")
        db.run(lambda other: other.set(b"key", b""))
        with pytest.raises(tillerkv.ConflictError) as raised:
            tx.commit(client_id=client_id, sequence=9)
        assert not raised.value.is_retryable
        assert raised.value.version and raised.value.conflict_range[0].endswith(b"key")


def test_closed_session_refuses_commits_and_has_acknowledged_its_outcomes(db, client_id):
    session = db.open_session(client_id)
    begin_increment(session).commit()
    session.close()
    session.close()
    with pytest.raises(tillerkv.ClosedError):
        begin_increment(session).commit()
    with pytest.raises(tillerkv.OutcomeDiscardedError):
        db.get_outcome(client_id, session.last_committed_sequence)
    assert read_count(db) == 1
