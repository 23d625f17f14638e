"""`tillerkv bench` must fail if the rows differ from its acknowledged commits."""

import json

import pytest
import tillerkv
from process_support import run_binary


def run_bench(cluster, *arguments):
    arguments = ["--addresses", cluster.addresses, "--actors", "20", "--threads", "1", "--seed", "1", *arguments]
    result = run_binary("bench", "--json", *arguments)
    failures = json.loads(result.stdout)["failures"]
    assert result.returncode == (1 if failures else 0), result.stderr
    return failures


@pytest.fixture
def loaded_database(disposable_cluster):
    assert run_bench(disposable_cluster, "--load-only") == []
    with tillerkv.connect(disposable_cluster.addresses) as database:
        yield database


def test_lost_deposit_fails_verification(disposable_cluster, loaded_database):
    def revert_deposit(tx):
        tx.add(b"guild/00000000/bank", -1)
        tx.add(b"actor/00000000/wallet", 1)

    assert run_bench(disposable_cluster, "--rate", "200", "--duration", "1") == []
    assert run_bench(disposable_cluster, "--verify-only") == []
    loaded_database.run(revert_deposit)
    (failure,) = run_bench(disposable_cluster, "--verify-only")
    assert "checksum" in failure


def test_wallet_that_is_missing_in_snapshot_fails_run(disposable_cluster, loaded_database):
    loaded_database.run(lambda tx: tx.clear_range(b"actor/", b"actor0"))
    arguments = ["--rate", "0.001", "--duration", "1", "--snapshot-rate", "100", "--skip-verification"]
    (failure,) = run_bench(disposable_cluster, *arguments)
    assert "the wallet of actor" in failure


def test_json_values_fill_state_and_archive_rows(disposable_cluster):
    options = ["--cold-bytes-per-actor", 4096, "--values", "json", "--rate", "200", "--duration", "1"]
    assert run_bench(disposable_cluster, *options) == []
    with tillerkv.connect(disposable_cluster.addresses) as database:
        rows = database.snapshot().get_range(b"actor/", b"actor0")
    assert len([json.loads(value) for key, value in rows if b"/archive/" in key]) == 20
    assert [json.loads(value[8:]) for key, value in rows if b"/state/" in key]


@pytest.mark.parametrize("values", ["random", "json"])
def test_each_wrong_archive_row_fails_verification(disposable_cluster, values):
    data_options = ["--cold-bytes-per-actor", 5 * 4096, "--values", values]

    def verify_data():
        return run_bench(disposable_cluster, *data_options, "--verify-only")

    assert run_bench(disposable_cluster, *data_options, "--load-only") == []
    assert verify_data() == []
    changes = [
        lambda tx: tx.clear(b"actor/00000013/archive/00000004"),
        lambda tx: tx.add(b"actor/0000000c/archive/00000004", 1),
        lambda tx: tx.set(b"actor/00000001/archive/00000005", b""),
    ]
    with tillerkv.connect(disposable_cluster.addresses) as database:
        for wrong_row_count, change in enumerate(changes, 1):
            database.run(change)
            assert verify_data() == [f"{wrong_row_count} archive rows are missing, changed or unexpected"]
