"""Drives the calls of `Session.submit` on threads that the whole process shares.

The C++ client orders the calls. One thread receives their steps and completes their futures, and others run their
functions.
"""

import collections
import concurrent.futures
import itertools
import os
import queue
import select
import threading
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from . import _native
from ._errors import ClosedError, Error
from ._run_record import RunRecord

_T = TypeVar("_T")
_Task = Callable[[], None]

# Further functions wait until one of these threads is idle.
_MAX_FUNCTION_THREADS = 64


class _Scheduler:
    def __init__(self) -> None:
        self._completions = _native.CompletionQueue()
        self._tokens = itertools.count()
        self._callbacks: dict[int, _Task] = {}
        self._tasks: queue.SimpleQueue[_Task] = queue.SimpleQueue()
        # One element for each function thread that is idle.
        self._idle_markers: collections.deque[None] = collections.deque()
        self._function_thread_count = 0
        self.completion_thread = threading.Thread(target=self._run_callbacks, name="tillerkv-completions", daemon=True)
        self.completion_thread.start()

    def call_when_finished(self, operation: "_native.Operation[Any]", callback: _Task) -> None:
        """Calls `callback` on the completion thread."""
        token = next(self._tokens)
        self._callbacks[token] = callback
        if not operation.subscribe(self._completions, token):
            self._completions.push_token(token)

    def start_task(self, task: _Task) -> None:
        """Calls `task` on a function thread. Only the completion thread may call this."""
        if self._idle_markers:
            self._idle_markers.pop()
        elif self._function_thread_count < _MAX_FUNCTION_THREADS:
            threading.Thread(target=self._run_tasks, name="tillerkv-function", daemon=True).start()
            self._function_thread_count += 1
        self._tasks.put(task)

    def _run_callbacks(self) -> None:
        poller = select.poll()
        poller.register(self._completions.get_descriptor(), select.POLLIN)
        while poller.poll():
            tokens = self._completions.list_tokens()
            self._completions.discard_tokens(len(tokens))
            for token in tokens:
                self._callbacks.pop(token)()

    def _run_tasks(self) -> None:
        while True:
            self._tasks.get()()
            self._idle_markers.append(None)


_schedulers_by_process: dict[int, _Scheduler] = {}
_locks_by_process: dict[int, threading.Lock] = {}


def _get_scheduler() -> _Scheduler:
    """A forked child gets its own scheduler and lock, because it has none of its parent's threads."""
    process_id = os.getpid()
    if process_id not in _schedulers_by_process:
        with _locks_by_process.setdefault(process_id, threading.Lock()):
            if process_id not in _schedulers_by_process:
                _schedulers_by_process[process_id] = _Scheduler()
    return _schedulers_by_process[process_id]


def is_completion_thread() -> bool:
    scheduler = _schedulers_by_process.get(os.getpid())
    return scheduler is not None and scheduler.completion_thread is threading.current_thread()


class _CallFuture(concurrent.futures.Future[_T]):
    # Set until the function starts. Afterwards, `cancel` fails as for any running future.
    queued_attempt: _native.Transaction | None = None

    def add_done_callback(self, fn: Callable[[concurrent.futures.Future[_T]], object]) -> None:
        def call_callback(future: concurrent.futures.Future[_T]) -> None:
            try:
                fn(future)
            except BaseException as error:
                if isinstance(error, Exception) or not is_completion_thread():
                    raise
                # The base class logs an Exception and continues. SystemExit would end the completion thread.
                raise RuntimeError(f"the done callback {fn!r} raised {error!r}") from error

        super().add_done_callback(call_callback)

    def cancel(self) -> bool:
        attempt = self.queued_attempt
        is_cancelled = super().cancel()
        if is_cancelled and attempt is not None:
            attempt.abandon_run()
        return is_cancelled

    def fail_after_fork(self) -> None:
        """Discards the lock, waiters and callbacks, which belong to the threads of the parent process."""
        vars(self).update(_condition=threading.Condition(), _waiters=[], _done_callbacks=[])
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
        self, attempt: _native.Transaction, record: RunRecord, call_function: Callable[[_native.Transaction], _T]
    ) -> None:
        self.future: _CallFuture[_T] = _CallFuture()
        self.future.queued_attempt = attempt
        self._attempt = attempt
        self._call_function = call_function
        self._record = record
        self._scheduler = _get_scheduler()
        self._result: _T
        self._function_error: BaseException | None = None

    def start_call(self, run_end: "_native.Operation[None]") -> None:
        try:
            # First, because a signal handler that raises in a method of the future can leave its lock held.
            self.future.add_done_callback(_pending_futures.discard)
            _pending_futures.add(self.future)
            self._await_step(self._attempt.wait_for_turn(), self._handle_turn)
            # Reports a timeout while the function waits for a thread, or is still running.
            self._await_step(run_end, lambda _: None)
        except BaseException:
            _pending_futures.discard(self.future)
            raise

    def _await_step(self, step: "_native.Operation[Any]", handle_result: Callable[[Any], None]) -> None:
        def handle_completion() -> None:
            try:
                handle_result(step.wait())
            except (Error, RuntimeError) as error:  # RuntimeError: no thread could be started.
                self._attempt.abandon_run()
                self._complete_future(error)

        self._scheduler.call_when_finished(step, handle_completion)

    def _mark_running(self) -> bool:
        """Returns False if the future is done."""
        if self.future.queued_attempt is not None:
            self.future.set_running_or_notify_cancel()
            self.future.queued_attempt = None
        return not self.future.done()

    def _complete_future(self, error: BaseException | None) -> None:
        if not self._mark_running():
            return
        if error is None:
            self.future.set_result(self._result)
        else:
            self.future.set_exception(error)

    def _handle_turn(self, _: None) -> None:
        if self._mark_running():
            self._scheduler.start_task(self._run_attempt)
        else:
            self._attempt.abandon_run()

    def _run_attempt(self) -> None:
        if self.future.done():
            return
        try:
            self._result, self._function_error = self._call_function(self._attempt), None
        except BaseException as error:
            self._function_error = error
        self._record.has_failed = self._function_error is not None
        self._await_step(self._attempt.finish_attempt(self._record.has_failed), self._handle_next_attempt)

    def _handle_next_attempt(self, attempt: _native.Transaction | None) -> None:
        if attempt is None:
            self._complete_future(self._function_error)
        else:
            self._attempt = attempt
            self._handle_turn(None)
