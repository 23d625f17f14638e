"""Finishes the calls of `submit` at an orderly end, and reports the failures that nobody has retrieved."""

import atexit
import contextlib
import functools
import itertools
import logging
import os
import sys
import threading
import time
import weakref
from typing import NoReturn

from . import _native, _scheduler
from ._errors import Error

_MAX_REPORTED_ERRORS = 16
_RENEWAL_INTERVAL = 0.02  # A fifth of the shortest TTL.

_logger = logging.getLogger("tillerkv")


class Failure:
    """The exception of a call, until `mark_seen`."""

    def __init__(self, error: BaseException, group: "CallGroup") -> None:
        self.error = error
        self.is_discarded = False
        self._is_logged = False
        self._groups = group.lineage
        for member in self._groups:
            member.failures[self] = None

    def mark_seen(self) -> None:
        for group in self._groups:
            group.failures.pop(self, None)

    def log_error(self) -> None:
        if not self._is_logged:
            self._is_logged = True
            _logger.error("a call of submit failed, and nobody has retrieved its exception", exc_info=self.error)

    def mark_discarded(self) -> None:
        """The future is gone, so only `close` can still raise the exception."""
        self.is_discarded = True
        self.log_error()
        for group in self._groups:
            older_failures = list(itertools.islice(group.failures, _MAX_REPORTED_ERRORS))
            if self not in older_failures and any(failure.is_discarded for failure in older_failures):
                group.failures.pop(self, None)


class CallGroup:
    """The submitted calls of a session, a database or the process."""

    __slots__ = ("_parent", "_calls", "_process_id", "failures")

    def __init__(self, parent: "CallGroup | None") -> None:
        self._parent = parent
        # Each lock is held until its call has finished.
        self._calls: set[threading.Lock] = set()
        self._process_id = os.getpid()
        self.failures: dict[Failure, None] = {}

    @property
    def lineage(self) -> list["CallGroup"]:
        """This group and those that contain it. A forked child inherits no call or failure."""
        if self._process_id != os.getpid():
            self._calls, self.failures, self._process_id = set(), {}, os.getpid()
        return [self, *self._parent.lineage] if self._parent else [self]

    def add_call(self, lock: threading.Lock) -> None:
        _register_worker_exit()
        for group in self.lineage:
            group._calls.add(lock)

    def remove_call(self, lock: threading.Lock) -> None:
        for group in self.lineage:
            group._calls.discard(lock)

    def wait_for_calls(self) -> None:
        """Returns when the futures of the earlier calls are done, and their callbacks have run."""
        if _scheduler.is_completion_thread():
            return
        for lock in self.lineage[0]._calls.copy():
            while manual_leases and is_exiting() and lock.locked():
                _renew_manual_leases()
                time.sleep(_RENEWAL_INTERVAL)
            with lock:
                pass

    def report_failures(self, can_raise: bool) -> None:
        """Logs each unseen failure. Raises those whose futures are gone, because nobody can retrieve them later."""
        failures = list(self.lineage[0].failures)
        for failure in failures:
            failure.log_error()
        discarded_failures = [failure for failure in failures if failure.is_discarded and can_raise]
        for failure in discarded_failures:
            failure.mark_seen()
        if discarded_failures:
            errors = [failure.error for failure in discarded_failures[:_MAX_REPORTED_ERRORS]]
            raise BaseExceptionGroup("calls of submit failed, and their futures were discarded", errors)  # noqa: F821


process_calls = CallGroup(None)
_registered_process_ids: set[int] = set()
_exiting_process_ids: set[int] = set()
manual_leases: "weakref.WeakSet[_native.OwnerLease]" = weakref.WeakSet()


def _renew_manual_leases() -> None:
    """The application cannot renew them during its exit, and their end would fence its last calls."""
    for lease in list(manual_leases):
        with contextlib.suppress(Error):
            lease.renew()


def is_exiting() -> bool:
    """True once nothing will wait for a further call."""
    utilities = sys.modules.get("multiprocessing.util")
    return os.getpid() in _exiting_process_ids or bool(utilities and utilities.is_exiting())


def report_process_failures() -> None:
    process_calls.report_failures(can_raise=False)
    if process_calls.failures:
        set_failure_exit_status()


@functools.cache
def _register_failure_status(process_id: int) -> None:
    def exit_with_failure(status: int) -> NoReturn:
        exit_process(status or int(os.getpid() == process_id))

    _native.set_failure_exit_status()
    # A forked worker of `multiprocessing` ends with `os._exit`, and the package has no hook that sets its status.
    if (module := sys.modules.get("multiprocessing.process")) and module.parent_process():
        exit_process = os._exit
        setattr(os, "_exit", exit_with_failure)


def set_failure_exit_status() -> None:
    """Turns exit status 0 of this process into 1."""
    _register_failure_status(os.getpid())


@atexit.register
def _finish_process_calls() -> None:
    _exiting_process_ids.add(os.getpid())
    process_calls.wait_for_calls()
    report_process_failures()


def _register_worker_exit() -> None:
    """A worker of `multiprocessing` runs only the finalizers of that package, and no handler of `atexit`."""
    if os.getpid() not in _registered_process_ids and (utilities := sys.modules.get("multiprocessing.util")):
        _registered_process_ids.add(os.getpid())
        utilities.Finalize(None, _finish_process_calls, exitpriority=0)
