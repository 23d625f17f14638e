"""--tuple of get, set, clear and scan."""

import json

import pytest
from process_support import run_binary


@pytest.fixture
def run_command(shared_cluster, db):
    return lambda *arguments: run_binary(*arguments, "--tuple", "--addresses", shared_cluster.addresses)


def test_printed_keys_can_be_read_again(run_command, db):
    keys = [
        b"\x02a\x00",
        b"\x02a\x00\x15\x11",
        b"\x02a\x00\x30" + bytes(16),
        b"\x02a\x00\xff\xc2\x9b\x00",
        b"\x05\x01\\\x00\x00",
    ]
    db.run(lambda tx: [tx.set(key, key.hex().encode()) for key in [*keys, b"plain"]])
    rows = [line.split("\t") for line in run_command("scan").stdout.splitlines()]
    assert [rows[index][0] for index in (1, 3, 5)] == ['["a",17]', r'["a\u0000\u009b"]', '"plain"']
    assert [run_command("get", key).stdout.strip() for key, _ in rows[:5]] == [key.hex() for key in keys]
    assert run_command("scan", "--prefix", '["a"]').stdout.count("\n") == 3


def test_set_and_clear_take_tuples(run_command):
    elements = ["é", -(2**63), 2**64 - 1, 1.0, True, [None], {"bytes": "\\xff"}]
    assert run_command("set", json.dumps(elements), "[1]").returncode == 0
    row = json.loads(run_command("scan", "--json").stdout)
    assert (repr(row["tuple"]), row["value"]) == (repr(elements), "[1]")
    assert run_command("clear", '["é"]', "--end", '["ê"]').returncode == 0
    assert run_command("scan").stdout == ""


@pytest.mark.parametrize(
    "text", ["player", "{}", f"[{2**64}]", '[{"uuid": "1"}]', "[" * 50_000 + "]" * 50_000], ids=len
)
def test_invalid_tuple_is_refused(run_command, text):
    result = run_command("set", text, "value")
    assert (result.returncode, "is not a" in result.stderr) == (2, True)
