"""Runs every test of this directory against each client library."""

import os
import pathlib
import sys

import pytest
from process_support import ROOT, get_dotnet_command
from remote_client import Driver

import tillerkv

DRIVER_DIRECTORY = pathlib.Path(__file__).resolve().parent / "drivers"
PACKAGE_DIRECTORY = pathlib.Path(tillerkv.__file__).parents[1]
DRIVER_COMMANDS = {
    "cpp": [PACKAGE_DIRECTORY.parent / "conformance_driver"],
    "asyncio": [sys.executable, DRIVER_DIRECTORY / "asyncio_driver.py"],
    "nodejs": ["node", DRIVER_DIRECTORY / "nodejs_driver.mjs"],
    "go": [ROOT / "build/go/go_driver"],
    "dotnet": get_dotnet_command("ConformanceDriver"),
}
LIBRARIES = ["python", "cpp", "asyncio", "nodejs", "go", pytest.param("dotnet", marks=pytest.mark.dotnet)]


@pytest.fixture(scope="session", params=LIBRARIES)
def library(request):
    """An object with the functions of the module `tillerkv`."""
    if request.param == "python":
        yield tillerkv
        return
    driver = Driver(DRIVER_COMMANDS[request.param], os.environ | {"PYTHONPATH": str(PACKAGE_DIRECTORY)})
    yield driver.module
    driver.stop_process()
    assert driver.process.returncode == 0


@pytest.fixture
def connect(library):
    """Calls the library's `connect`, and closes the databases after the test."""
    databases = []

    def connect_database(*arguments, **options):
        databases.append(library.connect(*arguments, **options))
        return databases[-1]

    yield connect_database
    for database in databases:
        database.close()


@pytest.fixture
def db(connect, shared_cluster):
    """A client of the shared cluster, which holds no user key."""
    database = connect(shared_cluster.addresses)
    database.run(lambda tx: tx.clear_range(b"", b"\xff"))
    return database
