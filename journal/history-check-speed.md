# A history check that takes no longer than its run

**Problem.** `tillerkv chaos --duration 45 --rate 60000 --players 100000 --actor-percent 8 --nodes 10 --tables 5 --faults lose-table`
had no verdict after 12 minutes, and ignored SIGTERM. The checker could also report P2 as held for a missed conflict.

**The wrong verdict.** The model returned a transaction's first mismatch, and the caller dropped it if an unresolved transaction wrote that
key. So any uncertain key hid every later mismatch, not only in the search for removed rows. The model now skips uncertain keys itself
(`UncertainKeyTest`).

**Time.** All figures are from a machine whose 32 cores were busy with compilers. The short history has 1.17 million events, and its times
include 1.7 s of loading.

| Change | The command above | Short history |
| --- | --- | --- |
| Removals in a tree that knows each subtree's newest version, instead of a visit to every key ever removed from a range | 123 s | 21 to 23 s |
| A hash index for single keys, and 6 concurrent slices of the versions | | 16.6 s |
| Slices of equal commit counts, 8 of them: half of the steps had no version and no work | | 13 to 14 s |
| 8 partitions of the keys instead (chosen) | See [the results](fault-tests.md#results-of-the-promise-checks) | 9.8 s |

Slices (08915e0) lost because each must first repeat all earlier writes. I expected those to be a fifth of the work; they were half. Each slice also
needs a whole model, whereas the partitions share the memory of one. About 5 s of the short history's time remain in stages with one thread.
