"""Runs client_test.go, which ./test compiles with the race detector, with all of cgo's pointer checks."""

import subprocess

from process_support import ROOT


def test_go_client(shared_cluster, unused_address):
    environment = {
        "TEST_ADDRESSES": shared_cluster.addresses,
        "TEST_UNUSED_ADDRESS": unused_address,
        "GODEBUG": "cgocheck=2",
    }
    subprocess.run([ROOT / "build/go/client_test", "-test.v", "-test.timeout=5m"], env=environment, check=True)
