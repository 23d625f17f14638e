"""The missing `await` that the Node.js client cannot detect. journal/bugs/late-work-half-transfer.md has the reason."""

import pathlib
import subprocess

import pytest

PACKAGE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "bindings" / "node"
SCRIPT = """
const db = require(process.argv[1]).connect(process.argv[2]);
const creditLater = async (tx) => {
  await call;
  tx.add("credit", 1);
};
const call = db.run(async (tx) => {
  await tx.get("debit");
  tx.add("debit", -1);
  creditLater(tx).catch(() => undefined);
}).catch(() => undefined);
"""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the function has the same state as a correct background function"
)
def test_late_work_of_an_unawaited_function_writes_nothing(db, shared_cluster):
    subprocess.run(["node", "--eval", SCRIPT, PACKAGE_DIRECTORY, shared_cluster.addresses], check=True, timeout=300)
    assert db.snapshot().get(b"debit") is None


def test_unawaited_function_may_read_the_commit_id_after_the_commit(db, shared_cluster):
    script = SCRIPT.replace('tx.add("credit", 1)', "console.log(typeof tx.commitId.sequence)")
    command = ["node", "--eval", script, PACKAGE_DIRECTORY, shared_cluster.addresses]
    assert subprocess.check_output(command, text=True, timeout=300) == "bigint\n"
    assert db.snapshot().get(b"debit") is not None
