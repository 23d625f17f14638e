"""Real clusters for the tests of backup and monitoring."""

import contextlib
import itertools

import local_cluster
import pytest
from process_support import find_base_port


@contextlib.contextmanager
def create_cluster_factory(directory):
    """Yields a function that starts a new cluster with the given options."""
    indexes = itertools.count()
    with contextlib.ExitStack() as clusters:

        def start_cluster(*arguments):
            arguments = ("--base-port", find_base_port(), *arguments)
            data_directory = directory / f"cluster-{next(indexes)}"
            return clusters.enter_context(
                local_cluster.start_cluster(local_cluster.DEFAULT_BINARY, data_directory, arguments)
            )

        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path):
    with create_cluster_factory(tmp_path) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_shared_cluster(tmp_path_factory):
    with create_cluster_factory(tmp_path_factory.mktemp("shared")) as factory:
        yield factory
