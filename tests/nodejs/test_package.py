"""Installs the output of `npm pack` outside the checkout, and uses it there."""

import pathlib
import shutil
import subprocess

import pytest
from process_support import PACKAGES_DIRECTORY

ROOT_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
PACKAGE_DIRECTORY = ROOT_DIRECTORY / "bindings" / "node"


def run_command(directory, *command):
    process = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


@pytest.fixture(scope="module")
def project_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("project")
    (directory / "package.json").write_text("{}")
    run_command(directory, "npm", "install", "--offline", "--no-audit", *PACKAGES_DIRECTORY.glob("*.tgz"))
    return directory


def test_runs_the_trade_example(project_directory, shared_cluster):
    script = shutil.copy(ROOT_DIRECTORY / "examples" / "trade.mjs", project_directory)
    assert "exists exactly once" in run_command(project_directory, "node", script, shared_cluster.addresses, "0.5")


def test_runtime_behavior(project_directory, shared_cluster, db):
    script = shutil.copy(pathlib.Path(__file__).with_name("runtime_test.mjs"), project_directory)
    run_command(project_directory, "node", script, shared_cluster.addresses)
    assert db.snapshot().get(b"count") == b"200"


def test_cached_sessions(project_directory, shared_cluster):
    script = shutil.copy(pathlib.Path(__file__).with_name("cached_session_test.mjs"), project_directory)
    run_command(project_directory, "node", script, shared_cluster.addresses)


def test_type_declarations(project_directory):
    (project_directory / "usage.mts").write_text(
        """import { connect } from "tillerkv";
const db = connect("");
export const value: Buffer | undefined = await db.run((tx) => tx.get("key"));
// @ts-expect-error A version is a bigint.
export const version: number = await db.begin().commit();
"""
    )
    module_directory = PACKAGE_DIRECTORY / "node_modules"
    options = ["--strict", "--noEmit", "--module", "node16", "--target", "es2022", "--types", "node"]
    options += ["--typeRoots", module_directory / "@types"]
    run_command(project_directory, module_directory / ".bin" / "tsc", *options, "usage.mts")
