# Futures of `submit` never completed

Found by a model acting as tester (model-labelled).

**Symptom.** After `sys.exit()` in a done callback, no future of the process completed. Neither did those of 64 functions
that each waited for another `submit`. Ctrl-C inside `submit` blocked the cached session until that call's timeout.

**Cause.** `SystemExit` ended the only completion thread. Without a cache, nothing reported the timeout of a call that waited
for a thread. An interrupted `submit` had queued its call, and nothing drove or abandoned it.

**Fix.** Any exception of a callback on the completion thread is logged, and later callbacks run. Every submitted call
reports its timeout. An interrupted `submit` abandons its call, and records the outcome for `get_interruption`.

**Test.** `tests/python/test_cached_calls.py`: `test_system_exit_in_a_callback_stops_no_other_callback_or_call`,
`test_future_reports_the_timeout_while_its_function_waits_for_a_thread`,
`test_interruption_at_each_call_inside_submit_blocks_no_later_call`.

**Cost.** None.
