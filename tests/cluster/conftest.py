import shutil

import pytest
from cluster_harness import start_fault_cluster


@pytest.fixture
def cluster(tmp_path):
    with start_fault_cluster(tmp_path) as fault_cluster:
        yield fault_cluster
    shutil.rmtree(tmp_path)
