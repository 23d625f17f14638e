"""Drives the calls of `Session.submit` on threads that the whole process shares.

The C++ client orders the calls. One thread receives their steps and completes their futures, and others run their
functions.
"""

import concurrent.futures
import contextlib
import os
import threading
from collections.abc import Callable
from typing import Any, Generic, TypeVar, cast

from . import _native
from ._call_group import CallGroup, Failure, is_exiting, report_process_failures
from ._errors import ClosedError, Error
from ._scheduler import InlineScheduler, Scheduler, can_use_scheduler, get_scheduler, is_completion_thread

_T = TypeVar("_T")


class _CallFuture(concurrent.futures.Future[_T]):
    # Set until the function starts. Afterwards, `cancel` fails as for any running future.
    queued_attempt: _native.Transaction | None = None
    run_end: "_native.Operation[None] | None" = None
    failure: Failure | None = None

    def __del__(self) -> None:
        if self.failure is not None:
            self.failure.mark_discarded()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        try:
            error = super().exception(timeout)
        except concurrent.futures.CancelledError:
            self._finish_cancellation()
            raise
        failure, self.failure = self.failure, None
        if failure is not None:
            failure.mark_seen()
        return error

    def result(self, timeout: float | None = None) -> _T:
        self.exception(timeout)
        return super().result()

    def add_done_callback(self, fn: Callable[[concurrent.futures.Future[_T]], object]) -> None:
        def call_callback(future: concurrent.futures.Future[_T]) -> None:
            try:
                cast(_CallFuture[_T], future)._finish_cancellation()
                fn(future)
            except BaseException as error:
                if isinstance(error, Exception) or not is_completion_thread():
                    raise
                # The base class logs an Exception and continues. SystemExit would end the completion thread.
                raise RuntimeError(f"the done callback {fn!r} raised {error!r}") from error

        super().add_done_callback(call_callback)

    def cancel(self) -> bool:
        is_cancelled = super().cancel()
        self._finish_cancellation()
        return is_cancelled

    def _finish_cancellation(self) -> None:
        """If the future is cancelled, returns once its record has the outcome. Needs no reply of a server."""
        attempt, run_end = self.queued_attempt, self.run_end
        if attempt is not None and run_end is not None and self.cancelled():
            attempt.abandon_run()
            with contextlib.suppress(Error):
                run_end.wait()

    def fail_after_fork(self) -> None:
        """Discards the lock, waiters and callbacks, which belong to the threads of the parent process."""
        vars(self).update(_condition=threading.Condition(), _waiters=[], _done_callbacks=[], run_end=None)
        if not self.done():
            self.set_exception(ClosedError("the call was pending at a fork, and continues only in the parent process"))


_pending_futures: set[Any] = set()


def _fail_inherited_futures() -> None:
    while _pending_futures:
        _pending_futures.pop().fail_after_fork()


os.register_at_fork(after_in_child=_fail_inherited_futures)


class SubmittedCall(Generic[_T]):
    """One `run`, which has started. Only `_run_attempt` runs outside the completion thread."""

    def __init__(
        self, attempt: _native.Transaction, group: CallGroup, call_function: Callable[[_native.Transaction], _T]
    ) -> None:
        # None once it is done, so that no traceback keeps it alive.
        self._future: _CallFuture[_T] | None = None
        self._attempt = attempt
        self._call_function = call_function
        self._group = group
        self._lock = threading.Lock()
        self._is_exiting = is_exiting()
        is_inline = self._is_exiting or not can_use_scheduler()
        self._scheduler: Scheduler | InlineScheduler = InlineScheduler() if is_inline else get_scheduler()
        self._result: _T
        self._function_error: BaseException | None = None

    def start_call(self) -> concurrent.futures.Future[_T]:
        future = self._future = _CallFuture()
        future.queued_attempt = self._attempt
        self._lock.acquire()
        try:
            _pending_futures.add(future)
            self._group.add_call(self._lock)
            self._start_steps(future)
        except BaseException:
            _pending_futures.discard(future)
            self._group.remove_call(self._lock)
            self._future = None
            raise
        if self._is_exiting:
            report_process_failures()
        return future

    def _start_steps(self, future: _CallFuture[_T]) -> None:
        if self._is_exiting and is_completion_thread():  # A chain of callbacks might never end.
            self._attempt.abandon_run()
            return self._complete_future(ClosedError("a done callback called submit while the process was exiting"))
        run_end = future.run_end = self._attempt.wait_for_run_end()
        self._await_step(self._attempt.wait_for_turn(), self._handle_turn)
        # Reports a timeout while the function waits for a thread, or is still running.
        self._await_step(run_end, lambda _: None)

    def _await_step(self, step: "_native.Operation[Any]", handle_result: Callable[[Any], None]) -> None:
        def handle_completion() -> None:
            try:
                handle_result(step.wait())
            except Error as error:
                self._attempt.abandon_run()
                self._complete_future(error)

        self._scheduler.call_when_finished(step, handle_completion)

    def _mark_running(self) -> bool:
        """Returns False if the future is done."""
        future = self._future
        if future is not None and future.queued_attempt is not None:
            with vars(future)["_condition"]:  # A cancellation must not intervene.
                future._finish_cancellation()
                future.set_running_or_notify_cancel()
            future.queued_attempt = future.run_end = None
        return future is not None and not future.done()

    def _complete_future(self, error: BaseException | None) -> None:
        is_running = self._mark_running()
        future, self._future = self._future, None
        if future is None:
            return
        if is_running and error is None:
            future.set_result(self._result)
        elif is_running and error is not None:
            future.failure = Failure(error, self._group)
            future.set_exception(error)
        _pending_futures.discard(future)
        del future
        self._group.remove_call(self._lock)
        self._lock.release()

    def _handle_turn(self, _: None) -> None:
        if self._mark_running():
            self._scheduler.start_task(self._run_attempt)
        else:
            self._attempt.abandon_run()

    def _run_attempt(self) -> None:
        if self._future is None:
            return
        try:
            self._result, self._function_error = self._call_function(self._attempt), None
        except BaseException as error:
            self._function_error = error
        self._await_step(self._attempt.finish_attempt(self._function_error is not None), self._handle_next_attempt)

    def _handle_next_attempt(self, attempt: _native.Transaction | None) -> None:
        if attempt is None:
            self._complete_future(self._function_error)
        else:
            self._attempt = attempt
            self._handle_turn(None)
