# Name lookups and standard error

Two calls could block for as long as something outside the cluster liked: `getaddrinfo` and `write(2, ...)`.

## Name lookups

Asio runs all lookups of a context on one thread. A channel gave up after its idle timeout and queued another lookup behind
the one that it had abandoned, so lookups slower than that timeout never produced a connection.

Exempting the lookup from the idle timeout, as the TLS handshake is, was rejected without being built: a client would wait 5 s
for a slow first name instead of trying its second. Instead the lookup outlives the attempt. Each name has one lookup at a time
on its own thread, and the result is cached and refreshed in the background. The cost is that a connection after a change of
address goes to the old one first. `status` has no second attempt, so its timeout does exclude the lookup.

One run each, with `getaddrinfo` delayed by a preloaded library:

| Case | 05028c2 | Now |
| --- | --- | --- |
| Client; each lookup takes 3 s | Fails after 15 s | 3.02 s |
| Client; the first of two names takes 5 s | Fails after 15 s | 0.31 s |
| Client; the first of a name's two addresses drops packets | Fails after 15 s | 0.11 s |
| Lookups of 1.2 s on all servers; a commit 10 s after the second table server restarted | Fails after 30 s | Under 0.01 s |

## Standard error

A standby logs when it starts an election, so a full pipe on both standbys prevented every election.

| Option | Verdict |
| --- | --- |
| `O_NONBLOCK` on descriptor 2 | The flag is shared with the parent process, and does nothing for a file on a stalled disk |
| spdlog's asynchronous logger | Its queue drops by age, without regard to level, and a fatal error needs a bounded wait for its own line |
| A byte-bounded queue and one thread | Chosen; about 80 lines, and spdlog is no longer a dependency |

Waiting does not get a fatal error into a pipe that nobody reads, so the process enlarges the pipe with `F_SETPIPE_SZ` first.
The queue is 256 KiB so that it fits into the 1 MiB that an unprivileged process may ask for. A line that is queued when the
process gets SIGKILL is lost.
