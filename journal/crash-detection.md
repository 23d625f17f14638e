# Closing a dead server's sockets first

## Problem

Log replicas notice a killed leader when its connections close. A profile around a SIGKILL showed the dead process using a whole core
for 140 ms, and the election starting only then: Linux frees a process's memory before it closes its descriptors. The stall therefore
grew with the leader's caches, and a table server has gigabytes.

## Options

| Option | Objection |
| --- | --- |
| A shorter lease | False elections |
| Huge pages for everything | They depend on the machine's settings, and only reduce the delay |
| A watchdog that reports the death | A new message and new states, for every kind of connection |
| A second process that shares the address space and exits later (fe1491e) | Chosen. QEMU's asynchronous teardown uses the same idea |

The last user of an address space frees it, so the server's exit only drops a reference.

## Result

In the same profile afterwards, the dead process has no samples, and the successor holds the lease 9 to 18 ms after the signal. The
stall was measured together with the preloaded cache ([client-cache.md](client-cache.md)): 98 ms before, 19 to 27 ms after.

It does not help when both processes are killed at once: by the out-of-memory killer, or with their process group or control group.
Sanitizer builds omit it.
