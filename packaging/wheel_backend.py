"""The PEP 517 backend. It uses only the standard library, so `pip install` of the repository needs no package index.

As a script, it packs the module that is already built: wheel_backend.py BUILD_DIRECTORY OUTPUT_DIRECTORY
"""

import base64
import hashlib
import platform
import re
import subprocess
import sys
import sysconfig
import tempfile
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
VERSION = re.findall(r"project\(tillerkv VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[0]
PYTHON_TAG = f"cp{sys.version_info.major}{sys.version_info.minor}"
WHEEL_TAG = f"{PYTHON_TAG}-{PYTHON_TAG}-linux_{platform.machine()}"
METADATA_DIRECTORY = f"tillerkv-{VERSION}.dist-info"
METADATA = f"""Metadata-Version: 2.1
Name: tillerkv
Version: {VERSION}
Summary: Client for the tillerkv transactional key-value store
Requires-Python: >=3.11,<3.14
"""
WHEEL = f"Wheel-Version: 1.0\nGenerator: tillerkv\nRoot-Is-Purelib: false\nTag: {WHEEL_TAG}\n"
LICENSE_PACKAGES = {"protobuf": "libprotobuf-dev", "openssl": "libssl-dev", "rocksdb": "librocksdb-dev"}


def read_stripped_binary(path: Path) -> bytes:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["strip", "-o", f"{directory}/binary", path], check=True)
        return Path(directory, "binary").read_bytes()


def collect_files(build_directory: Path) -> dict[str, bytes]:
    module = build_directory / "python/tillerkv" / f"_native{sysconfig.get_config_var('EXT_SUFFIX')}"
    # Debian's static libprotobuf cannot be linked into a module.
    protobuf = re.findall(r"=> (\S*/libprotobuf\S*)", subprocess.check_output(["ldd", module], text=True))[0]
    paths = [Path(protobuf), *filter(Path.is_file, sorted((ROOT / "bindings/python/tillerkv").iterdir()))]
    files = {f"tillerkv/{path.name}": path.read_bytes() for path in paths}
    files |= {f"tillerkv/{path.name}": read_stripped_binary(path) for path in (module, build_directory / "tillerkv")}
    for name, package in LICENSE_PACKAGES.items():
        files[f"{METADATA_DIRECTORY}/licenses/{name}"] = Path("/usr/share/doc", package, "copyright").read_bytes()
    return files | {f"{METADATA_DIRECTORY}/METADATA": METADATA.encode(), f"{METADATA_DIRECTORY}/WHEEL": WHEEL.encode()}


def pack_wheel(build_directory: Path, output_directory: str) -> str:
    wheel_name = f"tillerkv-{VERSION}-{WHEEL_TAG}.whl"
    record = f"{METADATA_DIRECTORY}/RECORD,,\n"
    with zipfile.ZipFile(Path(output_directory, wheel_name), "w") as wheel:
        for name, content in collect_files(build_directory).items():
            entry = zipfile.ZipInfo(name)
            entry.external_attr = (0o100755 if name == "tillerkv/tillerkv" else 0o100644) << 16
            wheel.writestr(entry, content, zipfile.ZIP_DEFLATED)
            digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
            record += f"{name},sha256={digest},{len(content)}\n"
        wheel.writestr(f"{METADATA_DIRECTORY}/RECORD", record)
    return wheel_name


def prepare_metadata_for_build_wheel(metadata_directory: str, config_settings: object = None) -> str:
    directory = Path(metadata_directory, METADATA_DIRECTORY)
    directory.mkdir()
    (directory / "METADATA").write_text(METADATA)
    return METADATA_DIRECTORY


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    # CMake would otherwise keep the headers of the interpreter of an earlier build.
    options = ["-U", "*Python_*", f"-DPython_EXECUTABLE={sys.executable}"]
    subprocess.run([ROOT / "packaging/build_binding", "build/wheel", "tillerkv_python", *options], check=True)
    return pack_wheel(ROOT / "build/wheel", wheel_directory)


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    name = f"tillerkv-{VERSION}"
    archive = Path(sdist_directory, f"{name}.tar.gz").resolve()
    options = [f"--prefix={name}/", f"--add-virtual-file={name}/PKG-INFO:{METADATA}", f"--output={archive}"]
    subprocess.run(["git", "archive", *options, "HEAD"], cwd=ROOT, check=True)
    return archive.name


if __name__ == "__main__":
    print(pack_wheel(Path(sys.argv[1]), sys.argv[2]))
