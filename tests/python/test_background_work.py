"""Correct programs that equal a missing `await` until `run` returns; see journal/bugs/late-work-half-transfer.md."""

import asyncio
import concurrent.futures
import operator

import pytest
from test_pending_work import Account, current_transaction, run_with_database

get_commit_id = operator.attrgetter("commit_id")


@pytest.mark.parametrize("location", ["attribute", "context", "explicit_commit"])
def test_task_may_read_the_commit_id_after_the_commit(db, shared_cluster, location):
    async def commit_debit(database):
        async def call_action(get_transaction):
            return (await action)(get_transaction())

        def debit_account(tx):
            account.tx = tx
            current_transaction.set(tx)
            tx.add(b"debit", -1)
            getter = (lambda: account.tx) if location == "attribute" else current_transaction.get
            tasks.append(asyncio.create_task(call_action(getter)))

        account, action, tasks = Account(), asyncio.Future(), []
        if location == "explicit_commit":
            tx = database.begin()
            tx.add(b"debit", -1)
            tasks.append(asyncio.create_task(call_action(lambda: tx)))
            await tx.commit()
        else:
            await database.run(debit_account)
        action.set_result(get_commit_id)
        return await tasks[0]

    assert run_with_database(shared_cluster, commit_debit)
    assert db.snapshot().get(b"debit") is not None


def test_thread_may_read_the_commit_id_after_the_commit(db):
    def debit_account(tx):
        tx.add(b"debit", -1)
        return executor.submit(lambda: action.result(120)(tx))

    action = concurrent.futures.Future()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        commit_id = db.run(debit_account)
        action.set_result(get_commit_id)
    assert commit_id.result()
    assert db.snapshot().get(b"debit") is not None
