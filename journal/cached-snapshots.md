# Cached snapshots

## Problem

A look at an actor's inventory was a commit: it took a version, a log entry and a round trip. A game needs a synchronous read that
shows the player's own acknowledged actions, and never shows an item twice. A commit is acknowledged up to 5 ms before its writes
reach the cached ranges, or seconds before them while a table server fails over.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Block until the ranges include the last own commit | Exactly one stored version. But the usual sequence, an action and then a look, would block an event loop for up to 5 ms each time |
| Acknowledge a commit only once the ranges include it | Adds that delay to every action, and makes commits depend on the subscriptions |
| Apply the own commits to the ranges, whatever their version | Another player takes an item, the session buys it back under a new key, and a stale range shows it twice |
| The same, but at a version that includes what those commits read from the servers | Chosen. Their reads held from that version until they committed, so the result is a serial execution from a committed state |

The call therefore waits only after an opening or a read from the servers, or when ranges on different streams have no common version.
An idle stream reports its version every 100 ms, so a waiting client asks for it at once. While the call waits, it applies the writes
through its version to its own copy. Waiting for the live ranges to agree instead need never end if both are written constantly.

A copy shares the range's blocks until either is written, so it costs one reference count for each 16 KiB.

## Verification

The history checker expands each snapshot into the session's later commits and its reads, and compares them with its model at the
snapshot's version. A quarter of an actor's calls in the simulator and in `tillerkv chaos` are followed by such a snapshot.
`CachedSnapshotTest` has the item that would appear twice.
