# Server reports off the commit thread

## Problem

Each table server sent 50 statuses a second to the thread that decides commits. With 100 idle servers that thread was 17 to 19% busy, and it grew with the servers.

## Options

| Option | Verdict |
| --- | --- |
| Receive the reports on the planner's thread | Not built. A plan can take hundreds of milliseconds, during which the commit limit would not advance |
| Post each new limit to the lease thread | Not built. It wakes that thread up to 500 times a second |
| A thread of its own, which publishes the limit in an atomic | Chosen |
| Make administrative requests asynchronous | Not built. They read the last published view, which is renewed when a server connects, disconnects or fails |

The lease thread sends one snapshot in each planning interval. It still checks that a plan's topology is the newest before it appends or trims, so a late plan is harmless.

## Measurement

Three nodes and 100 idle table servers ran on one loaded 32-core machine, in release builds. The builds alternated, and each sample covers 4 s.
The second build also had unrelated changes.

| Build | `lease` thread | `placement` thread |
| --- | --- | --- |
| Before | 19.3, 19.1, 17.2% | |
| Own thread | 1.8, 1.5, 1.4% | 17.4, 17.2, 15.0% |
| An idle server also reports only twice a second (three later runs) | 1.4, 1.4, 1.4% | 3.1, 2.9, 2.6% |

A server still reports every 20 ms for 1 s after any change, and while it has records to apply, because the throttle detects a stall from equal reports.

Servers that awaited `init` used to stay connected to each other. With both changes, 48 such servers have 646 sockets instead of 4,876, and use 0.6 cores instead of 4.3, in one run each.
