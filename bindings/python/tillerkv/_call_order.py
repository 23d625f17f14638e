"""Starts the calls of asyncio in the order of their coroutines, although a commit first checks for pending work."""

import asyncio
import collections
import contextvars
from collections.abc import Awaitable

from ._interruption import is_runner_closing


class Turn(asyncio.Future[None]):
    """One call's position in a `CheckQueue`. A cancelled task receives its CancelledError only when this completes."""

    is_ready = False
    # True if the task was cancelled before the end of `asyncio.run`.
    has_early_cancellation = False

    def cancel(self, msg: object = None) -> bool:
        self.has_early_cancellation = self.has_early_cancellation or not is_runner_closing()
        return False


class CheckQueue:
    """The calls of one event loop, from the oldest commit that is being checked. Their tasks resume in FIFO order."""

    def __init__(self) -> None:
        self._turns: collections.deque[Turn] = collections.deque()

    def wait_for_checks(self) -> Awaitable[None]:
        """Takes at least one iteration, because the tasks behind a check that has just ended have yet to resume."""
        if not self._turns:
            return asyncio.sleep(0)
        self._turns.append(turn := Turn())
        turn.is_ready = True
        return turn

    async def run_check(self, check: Awaitable[None]) -> None:
        """Waits for `check`, and then for those of earlier calls, also if it is cancelled."""
        self._turns.append(turn := Turn())
        try:
            try:
                await check
            finally:
                turn.is_ready = True
                if not turn.get_loop().is_closed():
                    turn.get_loop().call_soon(self._complete_ready_turns, context=contextvars.Context())
        except asyncio.CancelledError:
            await turn
            raise
        await turn

    def _complete_ready_turns(self) -> None:
        while self._turns and self._turns[0].is_ready:
            self._turns.popleft().set_result(None)
