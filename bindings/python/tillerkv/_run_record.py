"""The outcome of one `run`."""

from typing import Any

from . import _native
from ._common import CommitId


class RunRecord:
    """Receives the outcome of the `run` or `submit` that it is passed to, however that call ends.

    Read it once the call has ended. Another call may use it only while `is_committed` is False.
    """

    __slots__ = ("_record",)

    def __init__(self) -> None:
        self._record = _native.RunRecord()

    @property
    def is_committed(self) -> bool | None:
        """None while the call is in progress, or if it ended with its commit pending: then resolve `commit_id`."""
        return self._record.get_outcome()[0]

    @property
    def commit_id(self) -> CommitId | None:
        """Set if the call wrote something, and has committed or ended with its commit pending."""
        commit_id = self._record.get_outcome()[1]
        return CommitId(*commit_id) if commit_id else None

    @property
    def version(self) -> int | None:
        return self._record.get_outcome()[2] or None

    def __repr__(self) -> str:
        return f"RunRecord(is_committed={self.is_committed}, commit_id={self.commit_id}, version={self.version})"


def attach_record(record: Any, attempt: _native.Transaction) -> None:
    if not isinstance(record, RunRecord):
        raise TypeError(f"record must be a tillerkv.RunRecord, not {type(record).__name__}")
    record._record.attach_run(attempt)
