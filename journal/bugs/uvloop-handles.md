# With uvloop, half a transfer committed, and `get_interruption` omitted runs

Found by a model acting as developer (model-labelled), which ran the Python tests with uvloop 0.17.

- **Symptom.** No timer or ready callback that held a transaction was detected. A correct function that cancelled six nested `wait_for` calls
  was refused. If a cancellation raced with a timeout, `get_interruption` did not report the run's outcome.
- **Cause.** The client read the private attributes `_scheduled` and `_ready` of asyncio's loop, and took their absence for an empty list.
- **Fix.** One module reads the handles of a loop. For uvloop, it selects the referents of the loop and of each handle by their types.
- **Test.** `tests/python/test_uvloop.py`. No other version of uvloop was tested.
- **Cost.** The tests need `python3-uvloop`.
