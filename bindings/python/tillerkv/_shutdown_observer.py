"""Detects the end of `asyncio.run` before it cancels a task, whatever the tasks are waiting for."""

import asyncio
import weakref
from typing import Any, cast

from ._call_order import CallWait
from ._interruption import find_closing_runner
from ._pending_work import interrupt_scopes, list_open_transactions
from ._shutdown_references import retain_references


def _record_new_tasks(loop: asyncio.AbstractEventLoop) -> None:
    """Passes each further task to the runs whose functions start it, because it may await a cancelled one."""
    previous_factory: Any = loop.get_task_factory()

    def create_task(loop: Any, coroutine: Any, **options: Any) -> Any:
        if previous_factory is None:
            task = asyncio.Task(coroutine, loop=loop, **options)
        else:
            task = previous_factory(loop, coroutine, **options)
        for transaction in list_open_transactions():
            if transaction is not None and transaction._run_call is not None:
                transaction._run_call.add_late_task(task)
        return task

    loop.set_task_factory(create_task)


class _ShutdownObserver:
    """`asyncio.all_tasks` queries each registered task, and omits this one, which belongs to no event loop."""

    def __init__(self) -> None:
        self._closing_runners: weakref.WeakSet[asyncio.Runner] = weakref.WeakSet()

    def get_loop(self) -> None:
        runner = None if asyncio._get_running_loop() else find_closing_runner()
        if runner is None or runner in self._closing_runners:
            return
        self._closing_runners.add(runner)  # First, because `all_tasks` calls this method again.
        tasks = asyncio.all_tasks(runner.get_loop())
        callers = {task for task in tasks if isinstance(getattr(task, "_fut_waiter", None), CallWait)}
        retain_references(runner.get_loop(), tasks, callers | interrupt_scopes(tasks))
        _record_new_tasks(runner.get_loop())

    def done(self) -> bool:
        return True


# The registration is a weak reference.
_observer = _ShutdownObserver()


def register_shutdown_observer() -> None:
    asyncio._register_task(cast(Any, _observer))
