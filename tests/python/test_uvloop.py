"""Repeats the tests that depend on the event loop's timers and ready queue with uvloop."""

import asyncio

import pytest
import uvloop
from test_interruption import (  # noqa: F401
    run_with_source,
    test_cancellation_that_races_with_an_inner_timeout_is_reported,
)
from test_interruption_nesting import (  # noqa: F401
    test_cancellation_that_discards_the_timeout_in_a_result_reports_its_run,
    test_second_cancellation_through_a_handler_reports_the_run,
)
from test_pending_callbacks import (  # noqa: F401
    test_callback_of_cancelled_work_allows_the_commit,
    test_pending_callback_fails_the_transaction,
)
from test_pending_work import (  # noqa: F401
    report_small_heap,
    test_abandoned_generator_pipeline_commits,
    test_cancellation_exempts_only_the_tasks_that_it_reaches,
    test_timers_whose_context_holds_the_transaction_do_not_fail_the_run,
    test_work_that_outlives_its_block_fails_the_commit,
)
from test_ready_queue import (  # noqa: F401
    run_with_database,
    test_future_callback_that_is_ready_in_any_iteration_causes_no_partial_commit,
)

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.fixture(autouse=True)
def install_uvloop():
    asyncio.set_event_loop_policy(uvloop.EventLoopPolicy())
    yield
    asyncio.set_event_loop_policy(None)
