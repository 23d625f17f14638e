# A first run of the target with actor hosts

## Question for separate machines

With proxies, message budgets, log-only servers, the relay, the staged leader and actor hosts together, which rate do 10,000,000 actors on 200 engines hold, and what limits it?
One machine cannot tell: its 32 cores end near 300,000 commits/s for servers and clients together, and loopback hides the cost of packets. Does `bench.scale hosts` reach a verdict there by itself?
