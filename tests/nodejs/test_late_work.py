"""The missing `await` that the Node.js client cannot detect. journal/bug-late-work-half-transfer.md has the reason."""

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
    strict=True, raises=AssertionError, reason="V8 does not expose the variables of a suspended function"
)
def test_late_work_of_an_unawaited_function_writes_nothing(db, shared_cluster):
    subprocess.run(["node", "--eval", SCRIPT, PACKAGE_DIRECTORY, shared_cluster.addresses], check=True, timeout=300)
    assert db.snapshot().get(b"debit") is None
