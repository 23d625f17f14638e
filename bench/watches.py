"""Measures watches on a running cluster. Usage: watches.py ADDRESSES [WATCH_COUNT]"""

import statistics
import sys
import time

import tillerkv

SAMPLE_COUNT = 500
KEYS_PER_COMMIT = 1000

watcher, writer = tillerkv.connect(sys.argv[1]), tillerkv.connect(sys.argv[1])
prefixes = [b"watches/%09d/" % index for index in range(int(sys.argv[2]) if len(sys.argv) > 2 else 300_000)]


def append_rows(selected_prefixes):
    tx = writer.begin()
    for prefix in selected_prefixes:
        tx.append_row(prefix, b"message")
    return tx.commit()


writer.run(lambda tx: tx.clear_range(*tillerkv.get_prefix_range(b"watches/")))
snapshot = watcher.snapshot(timeout=600)
start_time = time.monotonic()
watches = [snapshot.watch_range(*tillerkv.get_prefix_range(prefix), timeout=600) for prefix in prefixes]
append_rows(prefixes[-1:])
watches.pop().wait()
prefixes.pop()
print(f"the last of {len(watches) + 1} watches reported a write after {time.monotonic() - start_time:.1f} s")

time.sleep(5)
delays = []
for _ in range(SAMPLE_COUNT):
    version = append_rows([prefixes.pop()])
    start_time = time.monotonic()
    assert watches.pop().wait() >= version
    delays.append(1000 * (time.monotonic() - start_time))
percentiles = statistics.quantiles(delays, n=100)
print(f"from a commit's acknowledgement to its watch: p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")

start_time = time.monotonic()
versions = [append_rows(prefixes[index:][:KEYS_PER_COMMIT]) for index in range(0, len(prefixes), KEYS_PER_COMMIT)]
assert all(watch.wait() >= versions[index // KEYS_PER_COMMIT] for index, watch in enumerate(watches))
print(f"{len(watches)} watches reported their writes in {time.monotonic() - start_time:.1f} s")
