import pathlib

from local_cluster import wait_until
from test_blocking import increment, run_script

import tillerkv


def test_concurrent_clusters_survive_repeated_kills():
    with tillerkv.testing.start_cluster() as cluster, tillerkv.testing.start_cluster() as other_cluster:
        db = cluster.connect()
        for index in range(4):
            assert cluster.kill_leader() in cluster.addresses.split(",")
            assert db.run(increment) == index + 1
        assert other_cluster.connect().snapshot().get(b"count") is None
    assert not cluster.data_directory.exists()


def test_cluster_ends_with_a_killed_process():
    script = """import os, tillerkv
print(tillerkv.testing.start_cluster().data_directory, flush=True)
os.kill(os.getpid(), 9)"""
    directory = pathlib.Path(run_script(script).stdout.strip())
    wait_until(lambda: not directory.exists(), "the deletion of the data")
