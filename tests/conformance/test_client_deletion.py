import pytest

import tillerkv


def begin_increment(source):
    tx = source.begin()
    tx.add(b"count", 1)
    return tx


def read_count(db):
    return int.from_bytes(db.snapshot().get(b"count") or b"", "little")


def test_deletion_fences_the_session_and_a_later_one_continues_its_generations(db, client_id):
    session = db.open_session(client_id)
    begin_increment(session).commit()

    db.delete_client(client_id)
    db.delete_client(client_id)

    session.wait_until_fenced()
    with pytest.raises(tillerkv.SessionFencedError):
        begin_increment(session).commit()
    session.close()
    successor = db.open_session(client_id)
    assert successor.generation > session.generation
    begin_increment(successor).commit()
    assert read_count(db) == 2


def test_no_earlier_or_delayed_caller_owned_commit_lands_after_a_deletion(db, client_id):
    begin_increment(db).commit(client_id=client_id, sequence=5)

    db.delete_client(client_id)

    with pytest.raises(tillerkv.OutcomeDiscardedError):
        db.get_outcome(client_id, 5)
    with pytest.raises(tillerkv.AbortedError):
        begin_increment(db).commit(client_id=client_id, sequence=6)
    session = db.open_session(client_id)
    for sequence in (5, 6):
        with pytest.raises(tillerkv.OutcomeDiscardedError):
            begin_increment(session).commit(client_id=client_id, sequence=sequence)
    assert read_count(db) == 1


def test_deletion_removes_the_client_from_its_owner_lease(db, client_id):
    lease = db.open_lease(client_id, ttl=60.0)
    session = db.open_session(client_id, lease=lease)

    db.delete_client(client_id)

    assert (db.get_owner(client_id), db.list_sessions(lease.id)) == (None, [])
    session.close()
    lease.close()


def test_deletion_refuses_invalid_and_generated_client_ids(db):
    tx = begin_increment(db)
    tx.commit()
    for client_id in (b"", b"\xff\xffdeleted/", tx.commit_id.client_id):
        with pytest.raises(tillerkv.InvalidArgumentError):
            db.delete_client(client_id)
