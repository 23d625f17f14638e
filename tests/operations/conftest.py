"""Real clusters for the tests of backup and monitoring."""

import contextlib
import itertools
import random
import socket

import local_cluster
import pytest

PORT_COUNT = 20


def find_free_ports():
    """Returns the first of PORT_COUNT free ports."""
    for base_port in random.sample(range(13000, 13800, PORT_COUNT), k=800 // PORT_COUNT):
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            for port in range(base_port, base_port + PORT_COUNT):
                sockets.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port
    raise RuntimeError(f"no range of {PORT_COUNT} ports is free")


@contextlib.contextmanager
def create_cluster_factory(directory):
    """Yields a function that starts a new cluster with the given options."""
    indexes = itertools.count()
    with contextlib.ExitStack() as clusters:

        def start_cluster(*arguments):
            arguments = ("--base-port", find_free_ports(), *arguments)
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


@pytest.fixture
def get_free_port():
    return find_free_ports
