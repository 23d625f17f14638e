"""Holds a backup, an import or a restore between two blocks of rows, however fast or slow the machine is."""

import contextlib
import os
import pathlib
import subprocess
import tempfile

from local_cluster import wait_until
from process_support import BINARY


class HeldTransfer(subprocess.Popen):
    """The sleeps of its rate limit last exactly while it is held; see fault_shim.cpp. Its client keeps running."""

    def __init__(self, cluster, arguments, directory, **options):
        self.directory = directory
        self.hold_transfer()
        variables = {"LD_PRELOAD": f"{BINARY.parent}/libfault_shim.so", "TILLERKV_FAULT_DIRECTORY": str(directory)}
        (directory / "long-sleep-skip").touch()
        command = cluster.build_command(*arguments, "--max-mib-per-second", 1, "--threads", 1)
        super().__init__(command, env=os.environ | variables, text=True, **options)

    def hold_transfer(self):
        (self.directory / "long-sleep-stall").touch()

    def release_transfer(self):
        (self.directory / "long-sleep-stall").unlink()

    def has_stalled(self):
        assert self.poll() is None, "the command has ended"
        return (self.directory / "long-sleep-stalled").exists()


@contextlib.contextmanager
def start_held_transfer(cluster, *arguments, **options):
    """Yields the command once it has transferred its first megabyte or more, and kills it afterwards."""
    with tempfile.TemporaryDirectory() as directory:
        with HeldTransfer(cluster, arguments, pathlib.Path(directory), **options) as process:
            try:
                wait_until(process.has_stalled, "the first block of the transfer", timeout=300)
                yield process
            finally:
                process.kill()
