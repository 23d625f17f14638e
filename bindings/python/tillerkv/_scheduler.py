"""The threads that the whole process shares: one receives the completions of operations, and others run functions."""

import collections
import contextlib
import itertools
import os
import queue
import select
import selectors
import threading
from collections.abc import Callable
from types import BuiltinFunctionType
from typing import Any, TypeVar

from . import _native
from ._errors import Error

_T = TypeVar("_T")
_Task = Callable[[], None]

# Further functions wait until one of these threads is idle.
MAX_FUNCTION_THREADS = 64


class Scheduler:
    def __init__(self) -> None:
        self._completions = _native.CompletionQueue()
        self._tokens = itertools.count()
        self._ready_tokens: collections.deque[int] = collections.deque()
        self._process_id = os.getpid()
        self._callbacks: dict[int, _Task] = {}
        self._tasks: queue.SimpleQueue[_Task] = queue.SimpleQueue()
        # One element for each function thread that is idle.
        self._idle_markers: collections.deque[None] = collections.deque()
        self._function_thread_count = 0
        self.completion_thread = threading.Thread(target=self._run_callbacks, name="tillerkv-completions", daemon=True)
        self.completion_thread.start()
        self._start_function_thread()
        self._idle_markers.append(None)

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
        elif self._function_thread_count < MAX_FUNCTION_THREADS:
            # Python refuses new threads at exit, and at the limits of the process.
            with contextlib.suppress(RuntimeError):
                self._start_function_thread()
        self._tasks.put(task)

    def _start_function_thread(self) -> None:
        threading.Thread(target=self._run_tasks, name="tillerkv-function", daemon=True).start()
        self._function_thread_count += 1

    def _run_callbacks(self) -> None:
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._completions.get_descriptor(), selectors.EVENT_READ)
        while True:
            self.run_next_callback()

    def run_next_callback(self) -> None:
        """Only the completion thread may call this, also from a callback."""
        while not self._ready_tokens:
            self._selector.select()
            if self._process_id != os.getpid():
                # A greenlet survives a fork. It cannot return, because `threading` has forgotten it.
                threading.Event().wait()
            self._ready_tokens += self._completions.list_tokens()
            self._completions.discard_tokens(len(self._ready_tokens))
        self._callbacks.pop(self._ready_tokens.popleft())()

    def _run_tasks(self) -> None:
        while True:
            self._tasks.get()()
            self._idle_markers.append(None)


class InlineScheduler:
    """Does all work on the calling thread, for a process that is exiting, or unless `can_use_scheduler`."""

    def call_when_finished(self, operation: "_native.Operation[Any]", callback: _Task) -> None:
        with contextlib.suppress(Error):
            wait_for(operation)
        callback()

    def start_task(self, task: _Task) -> None:
        task()


_schedulers_by_process: dict[int, Scheduler] = {}
_locks_by_process: dict[int, threading.Lock] = {}


def get_scheduler() -> Scheduler:
    """A forked child gets its own scheduler and lock, because it has none of its parent's threads."""
    process_id = os.getpid()
    if process_id not in _schedulers_by_process:
        with _locks_by_process.setdefault(process_id, threading.Lock()):
            if process_id not in _schedulers_by_process:
                _schedulers_by_process[process_id] = Scheduler()
    return _schedulers_by_process[process_id]


def is_completion_thread() -> bool:
    scheduler = _schedulers_by_process.get(os.getpid())
    return scheduler is not None and scheduler.completion_thread is threading.current_thread()


def _is_patched() -> bool:
    return not isinstance(select.select, BuiltinFunctionType)


def can_use_scheduler() -> bool:
    """After gevent's patches, a scheduler's threads are greenlets, which run only on the thread that started them."""
    return not _is_patched() or threading.get_native_id() == os.getpid()


def wait_for(operation: "_native.Operation[_T]") -> _T:
    """Blocks the calling thread, or only the calling greenlet once gevent or eventlet has patched the library."""
    # A done callback may wait for calls, as in `close`, that only its own thread can continue.
    is_in_callback = bool(_schedulers_by_process) and is_completion_thread()
    if not is_in_callback and not can_use_scheduler():
        if operation.subscribe(completions := _native.CompletionQueue(), 0):
            select.select([completions.get_descriptor()], [], [])
    elif (is_in_callback or _is_patched()) and not operation.is_finished():
        scheduler, has_finished = get_scheduler(), threading.Event()
        scheduler.call_when_finished(operation, has_finished.set)
        while is_in_callback and not has_finished.is_set():
            scheduler.run_next_callback()
        has_finished.wait()
    return operation.wait()
