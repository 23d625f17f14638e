"""--config, through --check-config, which opens no socket."""

import json

import pytest
from process_support import run_binary

CONFIG = 'cluster-id = "game:5f1c9a7e3b2d4c68"\ntables = ["127.0.0.1:11001", "127.0.0.1:11002"]\n'
CONFIG += "lease-ms = 450\nverbose = true\n"
OPTIONS = {
    "cluster-id": "game:5f1c9a7e3b2d4c68",
    "tables": "127.0.0.1:11001,127.0.0.1:11002",
    "lease-ms": "450",
    "verbose": "true",
}


@pytest.fixture
def check_config(tmp_path):
    def run_check(content, *arguments):
        (tmp_path / "node.toml").write_bytes(content if isinstance(content, bytes) else content.encode())
        return run_binary("node", *arguments, "--config", "node.toml", "--check-config", "--json", cwd=tmp_path)

    return run_check


@pytest.mark.parametrize("content", [CONFIG, "\ufeff" + CONFIG, CONFIG.replace("\n", "\r\n"), CONFIG.rstrip()])
def test_file_sets_options(check_config, content):
    assert json.loads(check_config(content).stdout) == OPTIONS


def test_command_line_overrides_file(check_config):
    result = check_config(CONFIG, "--lease-ms", 600, "--verbose=false")
    assert json.loads(result.stdout) == {**OPTIONS, "lease-ms": "600", "verbose": "false"}


@pytest.mark.parametrize("level_count, message", [(7900, "unknown"), (100_000, "more than 8000 dots")])
def test_deeply_nested_key_is_refused(check_config, level_count, message):
    result = check_config("a." * level_count + "b = 1")
    assert result.returncode == 2 and message in result.stderr


def test_false_flag_stays_off(check_config):
    result = check_config(CONFIG + 'listen = "0.0.0.0:11003"\nadvertise = "127.0.0.1:11003"\ninsecure = false')
    assert "is not a loopback address" in result.stderr


@pytest.mark.parametrize(
    "line, message",
    [
        ("lisen = 1", 'key "lisen": unknown; the keys are the options of `tillerkv node`'),
        ("tls_dir = 1", 'key "tls_dir": unknown; write tls-dir'),
        ('config = "node.toml"', 'key "config": unknown'),
        ("[node]", "outside any section"),
        ("listen = 7100", 'key "listen": expected a string, found type integer'),
        ('listen = "7100"', 'key "listen": address "7100" is not HOST:PORT'),
        ('insecure = "no"', 'key "insecure": expected true or false, found type string'),
        ('max-connections = "10"', 'key "max-connections": expected a number, found type string'),
        ("max-connections = 0", 'key "max-connections": Value 0 not in range'),
        ("max-shard-mib = 1.5", 'key "max-shard-mib": "1.5" is not a number from 1'),
        ("conflict-retention = nan", 'key "conflict-retention": "nan" is not a number'),
        ('tls-dir = ""', 'key "tls-dir": the path is empty'),
        (r'tls-dir = "a\u0000b"', "NUL"),
        ("lease-ms = 300", "cannot redefine"),
        ("listen = localhost", "Error while parsing"),
    ],
)
def test_error_names_file_line_and_cause(check_config, line, message):
    result = check_config(CONFIG + line)
    assert result.returncode == 2 and "node.toml:5: " in result.stderr and message in result.stderr


def test_unusable_file_is_an_error(check_config, tmp_path):
    assert "UTF-16" in check_config(CONFIG.encode("utf-16")).stderr
    assert "--cluster-id is required" in check_config("").stderr
    for path, message in ((tmp_path, "Is a directory"), (tmp_path / "absent.toml", "No such file")):
        assert message in run_binary("node", "--config", path).stderr
