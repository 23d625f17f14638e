"""Repeats the tests that depend on the event loop's timers and ready queue with uvloop."""

import asyncio

import pytest
import uvloop
from test_interruption import run_with_source, test_record_has_the_pending_commit_behind_every_wrapper  # noqa: F401
from test_pending_work import (  # noqa: F401
    test_correct_explicit_commit_succeeds,
    test_started_work_fails_an_explicit_commit,
    test_task_that_fails_during_the_check_fails_the_commit,
)
from test_reachability import (  # noqa: F401
    clear_stored_objects,
    test_callback_that_runs_during_the_check_is_refused,
    test_correct_function_commits,
    test_work_that_shares_a_variable_of_the_block_is_refused,
)

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.fixture(autouse=True)
def install_uvloop():
    asyncio.set_event_loop_policy(uvloop.EventLoopPolicy())
    yield
    asyncio.set_event_loop_policy(None)
