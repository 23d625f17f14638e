"""A table server starts with an empty log only if its disk is new, never because an option has changed."""

import shutil
import subprocess

import pytest
from process_support import BINARY, find_base_port, run_binary


@pytest.fixture
def arguments(tmp_path):
    address = f"127.0.0.1:{find_base_port()}"
    options = [
        "--listen",
        address,
        "--tables",
        address,
        "--cluster-id",
        "test:5f1c9a7e3b2d4c68",
        "--marker-dir",
        tmp_path,
    ]
    return ["table", "--name", "a", *options, "--data-dir", tmp_path / "data"]


def start_and_stop_server(*arguments):
    """Returns the server's log output."""
    with subprocess.Popen([BINARY, *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        first_line = process.stdout.readline()
        process.terminate()
        output = process.communicate()[1]
    assert first_line, output
    return output


def check_refusal(previous_directory, *arguments):
    for options in ([], ["--check-config"]):
        process = run_binary(*arguments, *options)
        assert process.returncode == 2 and f"kept its log in {previous_directory}." in process.stderr, process.stderr


def test_changed_log_directory_must_hold_the_log(arguments, tmp_path):
    default, first, second = tmp_path / "data/log", tmp_path / "first", tmp_path / "second"
    start_and_stop_server(*arguments)
    check_refusal(default, *arguments, "--log-dir", first)
    default.rename(first)
    check_refusal(default, *arguments, "--log-dir", second)
    assert "holds no log" not in start_and_stop_server(*arguments, "--log-dir", first)
    check_refusal(first, *arguments)
    check_refusal(first, *arguments, "--log-dir", second)
    assert "holds no log" in start_and_stop_server(*arguments, "--log-dir", second, "--accept-empty-log")
    start_and_stop_server(*arguments, "--log-dir", second)


def test_data_directory_of_earlier_release_needs_its_log(arguments, tmp_path):
    start_and_stop_server(*arguments)
    (tmp_path / "data/log-location").unlink()
    check_refusal(tmp_path / "data/log", *arguments, "--log-dir", tmp_path / "first")
    (tmp_path / "data/log").rename(tmp_path / "first")
    check_refusal("its previous --log-dir", *arguments)
    start_and_stop_server(*arguments, "--log-dir", tmp_path / "first")


def test_replaced_disk_starts_with_warning(arguments, tmp_path):
    start_and_stop_server(*arguments, "--log-dir", tmp_path / "log")
    shutil.rmtree(tmp_path / "log")
    assert "holds no log" in start_and_stop_server(*arguments, "--log-dir", f"{tmp_path}/./log/")
    assert "holds no log" in start_and_stop_server(*arguments[:-1], tmp_path / "other-data")


def test_data_directory_can_move(arguments, tmp_path):
    start_and_stop_server(*arguments)
    (tmp_path / "data").rename(tmp_path / "moved")
    assert "holds no log" not in start_and_stop_server(*arguments[:-1], tmp_path / "moved")


def test_directories_must_be_local_paths(arguments, tmp_path):
    for command in ([*arguments, "--log-dir"], arguments[:-1], ["cluster", "--data-dir"]):
        process = run_binary(*command, "nfs://server/data", cwd=tmp_path)
        assert process.returncode == 2 and "is not a local path" in process.stderr, process.stderr
