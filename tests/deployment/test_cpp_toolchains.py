"""Builds a program against the installed C++ package, with the compilers and allocators of its users."""

import pathlib
import subprocess

import pytest
from process_support import ROOT

pytestmark = pytest.mark.compiler

PROJECT_TEXT = f"""
cmake_minimum_required(VERSION 3.25)
project(program LANGUAGES CXX)
find_package(tillerkv REQUIRED)
add_executable(program "{pathlib.Path(__file__).with_name("toolchain_program.cpp")}")
target_link_libraries(program PRIVATE tillerkv::client)
"""


@pytest.fixture(scope="module")
def install_prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    command = ["cmake", "--install", ROOT / "build/release", "--prefix", prefix, "--component", "client"]
    subprocess.run(command, check=True)
    return prefix


@pytest.mark.parametrize(
    "compiler, flags", [("g++-12", "-O2"), ("g++-12", "-fsanitize=address"), ("clang++-19", "-DREPLACE_ALLOCATOR")]
)
def test_program_with_braced_options_runs(install_prefix, shared_cluster, tmp_path, compiler, flags):
    (tmp_path / "CMakeLists.txt").write_text(PROJECT_TEXT)
    options = [
        f"-DCMAKE_PREFIX_PATH={install_prefix}",
        f"-DCMAKE_CXX_COMPILER={compiler}",
        f"-DCMAKE_CXX_FLAGS={flags}",
    ]
    subprocess.run(["cmake", "-S", tmp_path, "-B", tmp_path / "build", "-GNinja", *options], check=True)
    subprocess.run(["cmake", "--build", tmp_path / "build"], check=True)
    subprocess.run([tmp_path / "build/program", shared_cluster.addresses], check=True, timeout=120)
