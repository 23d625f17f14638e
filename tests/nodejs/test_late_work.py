"""Work that a Node.js program does not await."""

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
  creditLater(tx).catch((error) => console.log(error.name));
}).catch(() => undefined);
"""


def test_call_after_the_commit_throws_and_the_earlier_writes_stand(db, shared_cluster):
    command = ["node", "--eval", SCRIPT, PACKAGE_DIRECTORY, shared_cluster.addresses]
    assert subprocess.check_output(command, text=True, timeout=300) == "InvalidArgumentError\n"
    assert [key for key, _ in db.snapshot().get_range(b"a", b"z")] == [b"debit"]


@pytest.mark.parametrize(
    "statement, exit_code", [("", 0), ("db.close().then(() => process.exit())", 0), ("process.exit()", 1)]
)
def test_exit_finishes_or_reports_accepted_calls(db, shared_cluster, statement, exit_code):
    script = f"""const db = require(process.argv[1]).connect(process.argv[2]);
for (let index = 0; index < 20; ++index) db.run(async (tx) => tx.add("count", (await tx.get("absent")) ?? 1));
{statement}"""
    command = ["node", "--eval", script, PACKAGE_DIRECTORY, shared_cluster.addresses]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert (process.returncode, "20 calls" in process.stderr) == (exit_code, exit_code != 0)
    assert db.snapshot().get(b"count") == (None if exit_code else (20).to_bytes(8, "little"))


def test_unawaited_function_may_read_the_commit_id_after_the_commit(db, shared_cluster):
    script = SCRIPT.replace('tx.add("credit", 1)', "console.log(typeof tx.commitId.sequence)")
    command = ["node", "--eval", script, PACKAGE_DIRECTORY, shared_cluster.addresses]
    assert subprocess.check_output(command, text=True, timeout=300) == "bigint\n"
    assert db.snapshot().get(b"debit") is not None


@pytest.mark.parametrize(
    "function_name, call",
    [
        ("get", 'db.begin().get("key")'),
        ("set", 'db.run((tx) => tx.set("key", ""))'),
        ("commit", "db.begin().commit()"),
        ("finishAttempt", 'db.run((tx) => tx.set("key", ""))'),
        ("deleteClient", 'db.deleteClient("actor")'),
    ],
)
def test_call_fails_if_the_addon_cannot_throw(db, shared_cluster, function_name, call):
    """In a worker thread that is being stopped, a function of the addon returns undefined instead."""
    script = f"""require(process.argv[1] + "/dist/tillerkv.node").{function_name} = () => undefined;
const db = require(process.argv[1]).connect(process.argv[2]);
{call}.catch((error) => console.log(error.message)).finally(() => db.close({{ timeoutMs: 0 }}));"""
    command = ["node", "--eval", script, PACKAGE_DIRECTORY, shared_cluster.addresses]
    assert "the thread is being stopped" in subprocess.check_output(command, text=True, timeout=300)
    assert db.snapshot().get(b"key") is None
