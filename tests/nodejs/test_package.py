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


def test_application_behavior(project_directory, disposable_cluster):
    script = shutil.copy(pathlib.Path(__file__).with_name("application_test.mjs"), project_directory)
    run_command(project_directory, "node", script, disposable_cluster.addresses)


APPLICATION = """const db = require("tillerkv").connect(process.argv.at(-1));
db.run(async (tx) => tx.set("key", (await tx.get("key")) ?? ""))
  .then(() => db.run(() => new Promise(() => undefined), { timeoutMs: 50 }))
  .catch((error) => console.log(error.name));
"""


def test_runs_under_fake_timers(project_directory, shared_cluster):
    script = """const fakeTimers = require(process.argv[1]);
const { writeSync } = require("node:fs");
console.log = (text) => writeSync(1, text);
fakeTimers.install({ toFake: Object.keys(fakeTimers.timers) });"""
    arguments = [
        script + APPLICATION,
        PACKAGE_DIRECTORY / "node_modules/@sinonjs/fake-timers",
        shared_cluster.addresses,
    ]
    assert run_command(project_directory, "node", "--eval", *arguments) == "RequestTimeoutError"


def test_traced_files_run(project_directory, shared_cluster, tmp_path):
    (project_directory / "traced.js").write_text(APPLICATION)
    script = """require(process.argv[1]).nodeFileTrace(["traced.js"]).then((trace) => console.log(...trace.fileList))"""
    tracer = PACKAGE_DIRECTORY / "node_modules/@vercel/nft"
    for name in run_command(project_directory, "node", "--eval", script, tracer).split():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(project_directory / name, tmp_path / name)
    assert list(tmp_path.glob("**/libprotobuf*")) and not list(tmp_path.glob("**/dist/tillerkv"))
    assert run_command(tmp_path, "node", "traced.js", shared_cluster.addresses) == "RequestTimeoutError\n"


def test_minified_bundle_runs(project_directory, shared_cluster, tmp_path):
    (project_directory / "bundled.js").write_text(APPLICATION)
    options = ["--bundle", "--minify", "--platform=node", "--loader:.node=copy", f"--outdir={tmp_path}"]
    run_command(project_directory, PACKAGE_DIRECTORY / "node_modules/.bin/esbuild", "bundled.js", *options)
    assert run_command(tmp_path, "node", "bundled.js", shared_cluster.addresses) == "RequestTimeoutError\n"
