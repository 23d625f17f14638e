"""The Go and C# drivers of tests/conformance cover the operations of the C API. This covers the rest."""

import re
import subprocess
import sys

import pytest
from process_support import ROOT, TIMEOUT_SECONDS

LIBRARY_DIRECTORY = ROOT / "build/release/lib"
HEADER = (ROOT / "include/tillerkv/tillerkv_c.h").read_text()


def compile_scenarios(output_path, *extra_options):
    options = ["-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror", *extra_options, "-I", ROOT / "include"]
    options += ["-L", LIBRARY_DIRECTORY, f"-Wl,-rpath,{LIBRARY_DIRECTORY}", "-ltillerkv"]
    subprocess.run(["gcc", ROOT / "tests/c/scenarios.c", *options, "-o", output_path], check=True)
    return output_path


def test_scenarios_leak_nothing_and_the_exit_finishes_their_commits(db, shared_cluster, tmp_path):
    program = compile_scenarios(tmp_path / "scenarios", "-fsanitize=leak")
    result = subprocess.run([program, shared_cluster.addresses], capture_output=True, timeout=TIMEOUT_SECONDS)
    assert (result.returncode, result.stderr.count(b"unseen reason")) == (0, 1), result.stderr
    assert result.stderr.count(b"needed another attempt") == 1, result.stderr
    assert db.snapshot().get(b"count") == (21).to_bytes(8, "little")


def test_library_exports_exactly_the_functions_of_the_header():
    symbols = subprocess.check_output(["nm", "-D", "--defined-only", "-j", LIBRARY_DIRECTORY / "libtillerkv.so"])
    assert set(symbols.decode().split()) == set(re.findall(r"(tillerkv_\w+)\(", HEADER))


def test_every_language_has_each_error_code():
    codes = re.findall(r"^  (\w+) = (\d+),", (ROOT / "include/tillerkv/error.h").read_text(), re.MULTILINE)
    assert codes
    for name, number in codes:
        assert f"TILLERKV_{name.upper()} = {number}," in HEADER
        assert f"C.TILLERKV_{name.upper()}\n" in (ROOT / "bindings/go/errors.go").read_text()
        enumerator = f"{name.title().replace('_', '')} = {number},"
        assert enumerator in (ROOT / "bindings/dotnet/TillerKvException.cs").read_text()


def test_program_may_have_a_schema_with_the_name_of_an_internal_one(tmp_path):
    (tmp_path / "common.proto").write_text('syntax = "proto3"; package game; message Item { string name = 1; }')
    (tmp_path / "main.cpp").write_text(
        "#include <tillerkv/tillerkv_c.h>\nint main() { return !tillerkv_create_record(); }"
    )
    options = ["-I", ROOT / "include", "-L", LIBRARY_DIRECTORY, f"-Wl,-rpath,{LIBRARY_DIRECTORY}"]
    subprocess.run(["protoc", "--cpp_out=.", "common.proto"], cwd=tmp_path, check=True)
    subprocess.run(["g++", "main.cpp", "common.pb.cc", *options, "-ltillerkv", "-lprotobuf"], cwd=tmp_path, check=True)
    subprocess.run([tmp_path / "a.out"], check=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("first_module", ["ctypes", "tillerkv"])
def test_process_may_load_the_library_and_the_python_package(db, shared_cluster, tmp_path, first_module):
    library = compile_scenarios(tmp_path / "scenarios.so", "-shared", "-fPIC")
    script = f"""
import resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
sys.path.insert(0, "{ROOT}/build/release/python")
import {first_module}
import ctypes
scenarios = ctypes.CDLL("{library}")
import tillerkv
with tillerkv.connect("{shared_cluster.addresses}") as db:
    db.run(lambda tx: tx.set(b"python", bytes(1000)))
    assert db.snapshot().get(b"python") == bytes(1000)
sys.exit(scenarios.main(2, (ctypes.c_char_p * 2)(b"scenarios", b"{shared_cluster.addresses}")))
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stderr
    assert db.snapshot().get(b"count") == (21).to_bytes(8, "little")
