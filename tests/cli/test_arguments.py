"""Each argument is taken as typed or refused, and a result that cannot be printed is no success."""

import json
import os
import shlex
import subprocess

import pytest
from process_support import BINARY, TIMEOUT_SECONDS, run_binary

KEYS = [b"\x01player", b"+", b"++", b"--json", *(b"key%d" % index for index in range(10))]
BENCH_ARGUMENTS = ["bench", "--actors", "10", "--rate", "50", "--duration", "0.1"]


@pytest.fixture
def run_command(shared_cluster, db):
    db.run(lambda tx: [tx.set(key, b"value") for key in KEYS])
    return lambda subcommand, *arguments: run_binary(subcommand, "--addresses", shared_cluster.addresses, *arguments)


@pytest.mark.parametrize(
    "arguments, expected_count",
    [
        (["--prefix=", "--json"], len(KEYS)),
        (["--prefix=--json"], 1),
        (["--prefix=--js="], 0),
        (["--prefix", "++"], 1),
        (["--", "+", "++"], 1),
        (["--limit", "010"], 10),
        (["--limit=00"], len(KEYS)),
    ],
)
def test_scan_takes_arguments_as_typed(run_command, arguments, expected_count):
    result = run_command("scan", *arguments)
    assert (result.returncode, len(result.stdout.splitlines())) == (0, expected_count)


@pytest.mark.parametrize(
    "arguments",
    [
        ["clear", r"\x01", "--end=", "--json"],
        ["clear", r"\x01", "--end", "--json"],
        ["clear", r"\x01", "--end", "--timeout=5"],
        ["clear", "--end", "--", r"\x01"],
        ["clear", r"\x01", "--end", "-h"],
        ["clear", r"\x01", "--end", "--jsno"],
        ["set", "token", "-h7Qk2"],
        ["outcome", "-h7Qk2", "1"],
        ["set", "token", "--help=7Qk2"],
        ["clear", "+", "++"],
        ["scan", "+", "++"],
        ["scan", "--reverse="],
        ["scan", "--prefix", "a", "--prefix", "key"],
        ["scan", "--limit", "0x2"],
        ["bench", "--seed", "-1", "--verify-only"],
    ],
)
def test_ambiguous_arguments_are_refused(run_command, db, arguments):
    result = run_command(*arguments)
    assert result.returncode == 2, result.stderr
    assert [key for key, _ in db.snapshot().get_range(b"", b"\xff")] == sorted(KEYS)


@pytest.mark.parametrize("value", ["{}", "[a,b]", "%%", "scan", "a=", "010"])
def test_set_stores_text_that_the_parser_could_interpret(run_command, db, value):
    assert run_command("set", value, value).returncode == 0
    assert db.snapshot().get(value.encode()) == value.encode()


def test_outcome_accepts_sequence_of_session(run_command, db, client_id):
    session = db.open_session(client_id)
    transaction = session.begin()
    transaction.set(b"key", b"value")
    version = transaction.commit()
    sequence = db.open_session(client_id).last_committed_sequence
    assert sequence > 2**63
    result = run_command("outcome", client_id.decode(), sequence, "--json")
    # The library acknowledges a delivered outcome in the background.
    assert "outcome_discarded" in result.stderr or json.loads(result.stdout)["version"] == version


@pytest.mark.parametrize("redirection", [">/dev/full", ">&-"])
@pytest.mark.parametrize("arguments", [BENCH_ARGUMENTS, ["set", "key", "value"]])
def test_unwritable_result_fails_the_command(shared_cluster, db, arguments, redirection):
    command = ["sh", "-c", f'"$@" {redirection}', "sh", BINARY, *arguments, "--addresses", shared_cluster.addresses]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 3 and "cannot write standard output" in result.stderr


def test_suggested_outcome_command_names_the_cluster(disposable_cluster, unused_address):
    cluster = disposable_cluster
    commit_id = ["--client-id", "a b", "--sequence", 1]
    with cluster.pause_servers(cluster.get_table_addresses()):
        result = run_binary("set", "key", "value", *commit_id, "--addresses", cluster.addresses, "--timeout", 0.5)
    assert result.returncode == 5
    arguments = shlex.split(result.stderr.split("run: tillerkv")[1])
    outcome = run_binary(*arguments, env=os.environ | {"TILLERKV_ADDRESSES": unused_address})
    assert outcome.returncode == run_binary("get", "key", "--addresses", cluster.addresses).returncode <= 1
