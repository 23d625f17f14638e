# Tests of the fixes of 0.4.0

Models acted as testers, so this work is model-labelled. Each page here covers one area, and was written by a tester that had not written its fixes.

## Runs over all areas

The testers of 0.3.0 and of the earlier releases left a script for most bugs that they found. Those ran on 2d5a92d2, on an overloaded machine.

| Scripts | Passed | The others |
| --- | --- | --- |
| 161 of the bugs of 0.3.0 | 155 | Four show known issues of the README: the uncopied import, overlapping damage, the drained replicas of an import, and a hanging disk during one. One showed that imports [still starved a rebuild](../bugs/imports-stop-rebuild.md), which is fixed since. One for `purge` did not get past its set-up in two tries, as once on 0.3.0. |
| 110 of earlier bugs | 107 | One fails, because a power loss with an empty log replica now [needs `trust`](../power-loss-recovery.md). One passed once the Node.js package was built. One passed after its set-up was taught the new problem of `status` for a node's missing link. |

`tillerkv chaos --rate 60000 --players 100000 --actor-percent 8 --nodes 10 --tables 5` ran once in each form on 22efe816, beside little other load.

| Further options | Result |
| --- | --- |
| `--duration 60` | All five promises held |
| `--duration 45 --faults lose-table` | All five promises held through 7 lost table servers, in 5,211,751 commits. The longest outage was 650 ms |

## Not tested by a second tester

- The last fix of each of these: damage in an unflushed imported file, the end of `asyncio.run`, and imports that starve a rebuild.
- No record of clients' requests was checked after the last fix. The last one is in [leader-and-nodes.md](leader-and-nodes.md).
