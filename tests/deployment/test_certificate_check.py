"""A server and its --check-config refuse the certificates with which servers cannot connect to each other."""

import os
import shutil
import subprocess

import pytest
from process_support import find_base_port, run_binary

BOTH_USAGES = "extendedKeyUsage=serverAuth,clientAuth"


@pytest.fixture(scope="module")
def authorities(tmp_path_factory):
    directory = tmp_path_factory.mktemp("authorities")
    for name in ("own", "other"):
        assert run_binary("certificates", directory / name).returncode == 0
    return directory


@pytest.mark.parametrize(
    "authority, extension, expected_error",
    [
        ("own", BOTH_USAGES, None),
        ("other", BOTH_USAGES, "not accepted"),
        ("own", "extendedKeyUsage=serverAuth", "as the connecting side"),
        ("own", "extendedKeyUsage=clientAuth", "as the accepting side"),
        ("own", "keyUsage=cRLSign", "a server cannot use"),
        ("own", "1.2.3.4=critical,ASN1:NULL", "critical extension"),
    ],
)
def test_server_checks_its_certificate(authorities, tmp_path, authority, extension, expected_error):
    credentials = shutil.copytree(authorities / "own/server", tmp_path / "tls")
    issuer = authorities / authority / "authority"
    command = ["openssl", "req", "-x509", "-config", os.devnull, "-key", "tls.key", "-out", "tls.crt", "-addext"]
    command += [extension, "-CA", issuer / "ca.crt", "-CAkey", issuer / "ca.key", "-subj", "/OU=tillerkv-server/CN=a"]
    subprocess.run(command, cwd=credentials, check=True, capture_output=True)
    address = f"127.0.0.1:{find_base_port()}"
    options = [
        "--cluster-id",
        "game:5f1c9a7e3b2d4c68",
        "--tables",
        address,
        "--listen",
        address,
        "--tls-dir",
        credentials,
    ]
    for arguments in (["node", *options], ["table", *options, "--name", "a", "--data-dir", tmp_path / "data"]):
        if expected_error is None:
            assert run_binary(*arguments, "--check-config").returncode == 0
            continue
        for result in (run_binary(*arguments, "--check-config"), run_binary(*arguments)):
            assert result.returncode == 2 and expected_error in result.stderr


@pytest.mark.parametrize(
    "command, expected_error",
    [
        (": > tls.key", "holds no valid private key"),
        ("openssl pkey -in tls.key -aes256 -passout pass:secret -out new && mv new tls.key", "is encrypted"),
        ("cat ca.crt tls.crt > new && mv new tls.crt", "must precede those of its issuers"),
    ],
)
def test_unusable_credentials_are_explained(authorities, tmp_path, command, expected_error):
    credentials = shutil.copytree(authorities / "own/read-write", tmp_path / "tls")
    subprocess.run(command, shell=True, cwd=credentials, check=True)
    result = run_binary("get", "key", "--addresses", f"127.0.0.1:{find_base_port()}", "--tls-dir", credentials)
    assert result.returncode == 2 and expected_error in result.stderr
