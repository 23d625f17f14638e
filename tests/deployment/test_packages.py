"""Installs each package outside the checkout, and runs the trade example with it against a cluster from the .deb."""

import json
import os
import pathlib
import re
import shutil
import subprocess

import pytest
from process_support import PACKAGES_DIRECTORY, ROOT, find_base_port
from local_cluster import start_cluster

pytestmark = pytest.mark.compiler

TRADE_OUTPUT = "sold\ntrade/alice/gold 30\ntrade/bob/gold 70\ntrade/bob/sword +3\n"


def run_command(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def run_dpkg(root, *arguments):
    for name in ("var/lib/dpkg/updates", "etc"):
        (root / name).mkdir(parents=True, exist_ok=True)
    # The scratch root has no shell and no other package.
    options = [f"--root={root}", f"--log={root}/dpkg.log", "--force-script-chrootless,depends,not-root,bad-path"]
    run_command(*(["fakeroot"] if os.geteuid() else []), "dpkg", *options, *arguments)


@pytest.fixture(scope="module")
def installed_root(tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    run_dpkg(root, "--install", *PACKAGES_DIRECTORY.glob("tillerkv_*.deb"))
    return root


@pytest.fixture(scope="module")
def run_trade(installed_root, tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    arguments = ["--tls", "--nodes", 1, "--tables", 1, "--base-port", find_base_port()]
    with start_cluster(installed_root / "usr/bin/tillerkv", directory, arguments) as cluster:
        environment = {"TILLERKV_TLS_DIR": str(directory / "tls/read-write")}
        yield lambda *command, arguments=(): run_command(
            *command, cluster.addresses, *arguments, env=environment, cwd=directory
        )


@pytest.fixture
def example_directory(tmp_path):
    return shutil.copytree(ROOT / "examples/trade", tmp_path / "trade")


def build_example(directory, *options):
    run_command("cmake", "-S", directory, "-B", directory / "build", "-GNinja", "-DCMAKE_CXX_COMPILER=g++", *options)
    job_count = run_command("bash", "-c", "source scripts/setup.sh && get_job_count", cwd=ROOT)
    run_command("cmake", "--build", directory / "build", "--parallel", job_count.strip())
    return directory / "build/trade"


def test_debian_package_creates_user_and_has_valid_units(installed_root):
    assert "tillerkv:" in (installed_root / "etc/passwd").read_text()
    # The units refer to the standard targets.
    unit_directory = installed_root / "usr/lib/systemd/system"
    for target in pathlib.Path("/lib/systemd/system").glob("*.target"):
        shutil.copy(target, unit_directory)
    for name in ("tillerkv-node.service", "tillerkv-table.service"):
        command = ["systemd-analyze", "verify", f"--root={installed_root}", "--recursive-errors=no", name]
        result = subprocess.run(command, capture_output=True, text=True)
        assert (result.returncode, result.stderr) == (0, "")


def test_debian_package_has_alert_rules_and_upgrade_steps(installed_root):
    directory = installed_root / "usr/share/doc/tillerkv"
    assert "](monitoring/alerts.yml)" in (directory / "monitoring.md").read_text()
    assert (directory / "monitoring/alerts.yml").read_text() == (ROOT / "monitoring/alerts.yml").read_text()
    assert "To upgrade" in (directory / "CHANGELOG.md").read_text()


def test_all_packages_have_the_newest_version_of_the_changelog(installed_root):
    """pip, npm and apt keep an installed package of the same version, so each release needs its own."""
    sections = re.split(r"^## ", (ROOT / "CHANGELOG.md").read_text(), flags=re.MULTILINE)[1:]
    version, *earlier_versions = (section.split()[0] for section in sections)
    assert version not in earlier_versions

    assert run_command(installed_root / "usr/bin/tillerkv", "--version") == f"{version}\n"
    assert json.loads((ROOT / "bindings/node/package-lock.json").read_text())["version"] == version
    package_versions = [re.search(r"\d+\.\d+\.\d+", path.name)[0] for path in PACKAGES_DIRECTORY.iterdir()]
    assert package_versions == [version] * 4


def test_upgrade_keeps_configuration_and_purge_keeps_data(tmp_path):
    run_dpkg(tmp_path, "--install", *PACKAGES_DIRECTORY.glob("tillerkv_*.deb"))
    config_path = tmp_path / "etc/tillerkv/table.toml"
    config_path.write_text('name = "a"\n')
    data_path = tmp_path / "var/lib/tillerkv/log"
    data_path.mkdir(parents=True)
    run_dpkg(tmp_path, "--install", *PACKAGES_DIRECTORY.glob("tillerkv_*.deb"))
    assert config_path.read_text() == 'name = "a"\n'
    run_dpkg(tmp_path, "--purge", "tillerkv")
    assert data_path.exists() and not (tmp_path / "usr/bin/tillerkv").exists()


def test_wheel_runs_the_example_with_its_own_protobuf(run_trade, tmp_path):
    run_command("/usr/bin/python3", "-m", "venv", tmp_path / "venv")
    pip_options = ["--no-index", "--disable-pip-version-check"]
    run_command(tmp_path / "venv/bin/pip", "install", *pip_options, *PACKAGES_DIRECTORY.glob("*.whl"))
    script = shutil.copy(ROOT / "examples/trade.py", tmp_path)
    assert "The sword exists exactly once" in run_trade(tmp_path / "venv/bin/python", script, arguments=[1])
    libraries = run_command("ldd", *tmp_path.glob("venv/lib/*/site-packages/tillerkv/_native*.so"))
    assert "site-packages/tillerkv/libprotobuf" in libraries and "libssl" not in libraries


@pytest.mark.parametrize("language", ["c", "go"])
def test_library_package_runs_the_example(run_trade, tmp_path, language):
    run_dpkg(tmp_path, "--install", *PACKAGES_DIRECTORY.glob("libtillerkv_*.deb"))
    prefix = tmp_path / "usr"
    directory = shutil.copytree(ROOT / "examples" / language, tmp_path / "example")
    # These variables stand for the default search paths of a real root.
    search_paths = {"CPATH": prefix / "include", "LIBRARY_PATH": prefix / "lib", "LD_RUN_PATH": prefix / "lib"}
    options = {"cwd": directory, "env": os.environ | search_paths | {"GOCACHE": tmp_path / "cache", "GOPROXY": "off"}}
    if language == "c":
        run_command("cc", "trade.c", "-ltillerkv", "-o", "trade", **options)
    else:
        run_command("go", "mod", "edit", f"-replace=tillerkv={prefix}/share/gocode/src/tillerkv", **options)
        run_command("go", "build", **options)
    assert run_trade(directory / "trade") == "Bob has the sword.\n"


def test_installed_cmake_package_runs_the_example(example_directory, run_trade, tmp_path):
    run_command("cmake", "--install", ROOT / "build/release", "--prefix", tmp_path / "staging", "--component", "client")
    prefix = (tmp_path / "staging").rename(tmp_path / "prefix")
    assert run_trade(build_example(example_directory, f"-DCMAKE_PREFIX_PATH={prefix}")) == TRADE_OUTPUT


def test_fetched_repository_builds_only_the_client_and_runs_the_example(example_directory, run_trade, tmp_path):
    # A new repository, so that the test sees uncommitted changes too.
    repository = tmp_path / "repository"
    for name in ("cmake", "include", "packaging", "proto", "src"):
        shutil.copytree(ROOT / name, repository / name)
    shutil.copy(ROOT / "CMakeLists.txt", repository)
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    run_command(*git, "init", "--initial-branch=main")
    run_command(*git, "add", ".")
    run_command(*git, "commit", "--message=Import")

    program = build_example(example_directory, f"-DTILLERKV_GIT_URL={repository.as_uri()}")
    assert run_trade(program) == TRADE_OUTPUT
    cache = (example_directory / "build/CMakeCache.txt").read_text().lower()
    assert [name for name in ("gtest", "rocksdb", "benchmark", "pybind11", "jemalloc") if name in cache] == []
