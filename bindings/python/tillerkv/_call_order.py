"""Starts the calls of asyncio in the order of their coroutines, although a commit first checks for pending work."""

import asyncio
import collections
import contextvars
import types
from collections.abc import Awaitable, Generator
from typing import Any

from ._interruption import is_runner_closing


class CallWait(asyncio.Future[None]):
    """What the task of a run or a commit waits for."""

    # True if the task was cancelled before the end of `asyncio.run`, although it may resume only during that.
    has_early_cancellation = False

    def cancel(self, msg: object = None) -> bool:
        if not is_runner_closing():
            self.has_early_cancellation = True
        return not isinstance(self, Turn) and super().cancel(msg)


@types.coroutine
def sleep_in_call(delay: float) -> Generator[Any, None, None]:
    """Like `asyncio.sleep`, but the task waits for a `CallWait`, also if `delay` is 0."""
    wait = CallWait()

    def end_wait() -> None:
        if not wait.done():
            wait.set_result(None)

    if delay:
        wait.get_loop().call_later(delay, end_wait, context=contextvars.Context())
    else:
        end_wait()
    # As in `Future.__await__`, which does not suspend the task if the future is done.
    wait._asyncio_future_blocking = True
    yield wait


class Turn(CallWait):
    """One call's position in `CheckQueues`. A cancelled task receives its CancelledError only when this completes."""

    is_ready = False


class CheckQueues:
    """The calls of one event loop that wait for the check of a commit. Those of one `source` resume in FIFO order."""

    def __init__(self) -> None:
        self._turns_by_source: dict[object, collections.deque[Turn]] = {}

    def wait_for_checks(self, source: object) -> Awaitable[None]:
        """Takes at least one iteration, because the tasks behind a check that has just ended have yet to resume."""
        if source not in self._turns_by_source:
            return asyncio.sleep(0)
        self._turns_by_source[source].append(turn := Turn())
        turn.is_ready = True
        return turn

    async def wait_for_all_checks(self) -> None:
        """Raises a cancellation only after the wait."""
        cancellation = None
        waits = [self.wait_for_checks(source) for source in self._turns_by_source]
        # In the last iteration, the tasks of the other sources resume.
        for wait in *waits, None:
            try:
                await (wait or asyncio.sleep(0))
            except asyncio.CancelledError as error:
                cancellation = error
        if cancellation:
            raise cancellation

    async def run_check(self, source: object, check: Awaitable[None]) -> None:
        """Waits for `check`, and then for those of earlier calls, also if it is cancelled."""
        self._turns_by_source.setdefault(source, collections.deque()).append(turn := Turn())
        try:
            try:
                await check
            finally:
                turn.is_ready = True
                if not turn.get_loop().is_closed():
                    turn.get_loop().call_soon(self._complete_ready_turns, source, context=contextvars.Context())
        except asyncio.CancelledError:
            await turn
            raise
        await turn

    def _complete_ready_turns(self, source: object) -> None:
        while (turns := self._turns_by_source.get(source)) and turns[0].is_ready:
            turns.popleft().set_result(None)
            if not turns:
                del self._turns_by_source[source]
