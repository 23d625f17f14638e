"""Runs the methods of Scenarios.cs, each in its own process, and uses the NuGet package outside the checkout."""

import os
import shutil
import signal
import subprocess
import uuid

import pytest
from process_support import DOTNET, ROOT, TIMEOUT_SECONDS, get_dotnet_command

import tillerkv

pytestmark = pytest.mark.dotnet


@pytest.fixture
def run_scenario(db, shared_cluster):
    def run_process(name, expected_exit_code=0, addresses=shared_cluster.addresses):
        # A background job inherits an ignored SIGINT.
        command = ["env", "--default-signal=INT", *get_dotnet_command("Scenarios"), addresses, name]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert result.returncode == expected_exit_code, result.stderr
        return result

    return run_process


def read_count(db):
    return int.from_bytes(db.snapshot().get(b"count") or b"", "little")


def test_end_of_a_cancelled_run_says_whether_it_was_applied(db, run_scenario):
    assert int(run_scenario("CancelAtRandomTimes").stdout) == read_count(db)


@pytest.mark.parametrize(
    "name, expected_count",
    [
        ("CancelWaits", 1),
        ("MakeMistakes", 0),
        ("ReturnWithUnawaitedCalls", 20),
        ("ExitWithUnawaitedCalls", 20),
        ("DisposeOnABlockedContext", 20),
        ("DisposeOnAnExclusiveScheduler", 20),
        ("WriteInAnExitHandler", 2),
        ("ReturnDeferredWork", 2),
        ("KeepObservedTask", 0),
        ("KeepObservedTaskOfAnEndedCall", 0),
        ("ContinueAfterIteratorErrors", 0),
        ("EndRunsWhileTheirFunctionsWait", 2),
    ],
)
def test_applies_exactly_the_valid_calls_and_reports_nothing(db, run_scenario, name, expected_count):
    assert (run_scenario(name).stderr, read_count(db)) == ("", expected_count)


def run_during_outage(cluster, name):
    """Pauses the nodes after the scenario's first line of output, and returns its standard error."""
    command, pipe = [*get_dotnet_command("Scenarios"), cluster.addresses, name], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
        process.stdout.readline()
        with cluster.pause_servers(cluster.node_addresses):
            _, errors = process.communicate("\n", TIMEOUT_SECONDS)
    assert process.returncode == 0, errors
    return errors


def test_failed_disposal_keeps_the_exception_of_its_block(shared_cluster):
    assert "the disposal of a lease failed" in run_during_outage(shared_cluster, "FailInsideBlocks")


def test_cancelled_consumer_ends_during_an_outage(db, shared_cluster):
    assert "a handler of ConsumeAsync failed" in run_during_outage(shared_cluster, "CancelConsumerDuringOutage")


def test_unawaited_read_fails_the_run(run_scenario, unused_address):
    run_scenario("LeaveReadUnawaited", addresses=unused_address)


def test_call_after_the_commit_is_reported_and_the_earlier_writes_stand(db, run_scenario):
    assert "await every task" in run_scenario("WriteAfterTheFunction").stderr
    assert read_count(db) == 1


def test_late_call_before_the_commit_fails_the_run(db, run_scenario):
    assert "await every task" in run_scenario("WriteToARejectedAttempt").stderr
    assert read_count(db) == 0


def test_unhandled_interrupt_finishes_started_calls_and_reports_their_failures(db, run_scenario):
    assert run_scenario("InterruptUnawaitedCalls", -signal.SIGINT).stderr.count("system key") == 1
    assert read_count(db) == 20


def test_handled_interrupt_leaves_the_database_open(db, run_scenario):
    assert "1 calls have not ended" in run_scenario("CancelInterruptInALaterHandler").stderr
    assert read_count(db) == 1


@pytest.mark.parametrize(
    "name",
    [
        "LeaveFailureUnseen",
        "DiscardFailedTask",
        "CollectFailedTask",
        "KeepFailedTask",
        "KeepTaskOfAnEndedCall",
        pytest.param("KeepTaskThatAwaitsAnEndedCall", marks=pytest.mark.xfail(strict=True, reason="no continuation")),
    ],
)
def test_unseen_failure_is_reported_once(run_scenario, name):
    assert run_scenario(name, expected_exit_code=1).stderr.count("system key") == 1


def test_tuple_has_the_bytes_of_other_clients(run_scenario):
    expected = tillerkv.tuple.pack(("a", 17, (-1, True), uuid.UUID(bytes=bytes(range(16)))))
    assert bytes.fromhex(run_scenario("PackTuples").stdout) == expected


def test_package_runs_the_example(db, shared_cluster, tmp_path):
    def run_dotnet(*arguments):
        environment = os.environ | {"NUGET_PACKAGES": str(tmp_path / "packages")}
        subprocess.run([DOTNET, *arguments], cwd=project_directory, env=environment, check=True)

    project_directory, package_directory = tmp_path / "Trade", ROOT / "build/dotnet/package/release"
    project_directory.mkdir()
    sources = f'<packageSources><clear/><add key="local" value="{package_directory}"/></packageSources>'
    (project_directory / "nuget.config").write_text(f"<configuration>{sources}</configuration>")
    run_dotnet("new", "console", "--no-update-check")
    run_dotnet("add", "package", "TillerKv")
    shutil.copy(ROOT / "examples/dotnet/Program.cs", project_directory)
    run_dotnet("run", "--", shared_cluster.addresses)
    assert db.snapshot().get_range(b"gift/", b"gift0") == [(b"gift/bob/sword", b"+3")]
    assert list(project_directory.glob("bin/**/native/libprotobuf.so.*"))
