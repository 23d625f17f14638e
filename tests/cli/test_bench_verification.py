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
