# Health without a connection mesh

With `--metrics-listen`, each process did what `status` does once a second, so it held two connections to every table server. That gave 10,160 sockets with 48 servers,
and would give 1,260,000 connections with 700 servers and 200 nodes.

| Option | Verdict |
| --- | --- |
| The leader computes one summary | Rejected. Readiness matters most when there is no leader, and a table server must become ready without one. |
| Each server queries only itself and the members' log status | Rejected. That status holds the whole topology, about 100 kB, so each member's log thread would send 90 MB/s (computed). No server would see an unreadable shard. |
| The log members observe everything, and the others fetch a small summary from them | Chosen. Each other server has one connection to each member. |

A summary names the process that it observed, because a rolling restart must not accept the verdict on a server's previous process. Of the members' summaries a server takes the one with
the fewest outages, because a member that is cut off sees outages that do not exist. A server that gets no summary observes the cluster itself, as before: that
covers a cluster before `init`, and one whose members are all down. The cost is that a problem reaches a server without a log up to one observation later. The saving was not measured in a large cluster;
a test counts the connections between two servers.
