"""Repeats the tests that depend on the event loop's timers and ready queue with uvloop."""

import asyncio

import pytest
import uvloop
from test_interruption import run_with_source, test_record_has_the_pending_commit_behind_every_wrapper  # noqa: F401
from test_hidden_work import test_future_callback_that_is_ready_in_any_iteration_causes_no_partial_commit  # noqa: F401
from test_pending_callbacks import (  # noqa: F401
    test_callback_of_cancelled_work_allows_the_commit,
    test_pending_callback_fails_the_transaction,
)
from test_pending_work import (  # noqa: F401
    test_cancellation_exempts_only_the_tasks_that_it_reaches,
    test_correct_explicit_commit_succeeds,
    test_ready_callback_fails_an_explicit_commit,
    test_started_work_fails_an_explicit_commit,
    test_task_that_fails_during_the_check_fails_the_commit,
)
from test_reachability import (  # noqa: F401
    clear_stored_objects,
    test_callback_that_runs_during_the_check_is_refused,
    test_correct_function_commits,
    test_work_that_shares_a_variable_of_the_block_is_refused,
)

from tillerkv._forward_search import find_reachable_objects

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.fixture(autouse=True)
def install_uvloop():
    asyncio.set_event_loop_policy(uvloop.EventLoopPolicy())
    yield
    asyncio.set_event_loop_policy(None)


def test_forward_search_expands_no_timer_of_uvloop():
    loop, arguments = uvloop.new_event_loop(), []
    timer = loop.call_later(3600, print, arguments)
    objects = list(find_reachable_objects([[timer]]).values())
    loop.close()
    assert objects == [timer]
