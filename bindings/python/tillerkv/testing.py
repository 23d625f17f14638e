"""A real cluster for the tests of an application."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Self

from . import _blocking

__all__ = ["Cluster", "start_cluster"]


class Cluster:
    """Three nodes and three table servers on free ports. `close`, or the end of this process, deletes their data."""

    # For `tillerkv.connect` and `tillerkv.aio.connect`.
    addresses: str
    # Holds the servers' logs.
    data_directory: Path

    def __init__(self) -> None:
        self._errors = tempfile.TemporaryFile()
        command = [str(Path(__file__).with_name("tillerkv")), "test-cluster"]
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self._errors, bufsize=0
        )
        reply = self._read_reply()
        self.addresses, self.data_directory = reply["addresses"], Path(reply["data_dir"])

    def connect(self, **options: Any) -> _blocking.Database:
        """Takes the options of `tillerkv.connect`."""
        return _blocking.connect(self.addresses, **options)

    def kill_leader(self) -> str:
        """Ends the leader with SIGKILL, and returns its address. The next call restarts that node."""
        assert self._process.stdin
        self._process.stdin.write(b"\n")
        return self._read_reply()["killed"]

    def close(self) -> None:
        with self._errors, self._process:
            self._process.terminate()
        _open_clusters.discard(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _read_reply(self) -> dict[str, str]:
        assert self._process.stdout
        if line := self._process.stdout.readline():
            return dict(json.loads(line))
        self._process.wait()
        self._errors.seek(0)
        errors = self._errors.read().decode(errors="replace")
        self.close()
        raise RuntimeError(f"the cluster exited with status {self._process.returncode}: {errors}")


# A client does not refer to its cluster, which must therefore survive garbage collection.
_open_clusters: set[Cluster] = set()


def start_cluster() -> Cluster:
    """Returns once the cluster commits."""
    _open_clusters.add(cluster := Cluster())
    return cluster
