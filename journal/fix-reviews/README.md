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

## The second round

Three new testers took [the core](core-at-779e0612.md), [the clients](clients-at-779e0612.md) and [the operator's tools](operator-tools-at-779e0612.md) at 779e0612, and found 24 bugs.
Others then attacked the fixes to [the row store](row-store-second-round.md), [the clients](clients-second-round.md), [the archives](archives-second-round.md), [the leader and the log](leader-and-log-second-round.md),
and [the last fixes](last-fixes-second-round.md). Each found further bugs, and each found a regression.

No second tester saw the row store's last fixes (0253852d, f9ce13f2, 7d2faf75, 965a4173), the last change to an import's wait for the archive (69543485), or the last one to the end of `asyncio.run`.

The 161 scripts of 0.3.0's bugs ran again on 31df49d9, on an overloaded machine. 158 passed, none failed, and three did not get past their set-up. Those for overlapping damage and for imports that starve a rebuild then passed alone.
The one for `purge` triggers a compaction in its own set-up, also on 0.3.0. An adapted copy fails on 0.3.0, and passed on 779e0612.

## The third round

Three new testers took [the core](core-at-d84e89ae.md), [the clients](clients-at-d84e89ae.md) and [the operator's tools](operator-tools-at-d84e89ae.md) at d84e89ae, including the fixes that no tester had seen, and found 16 bugs.
Others then attacked the fixes to [the servers](servers-at-c43b1383.md), [the clients](python-shutdown-and-test-repairs.md), [the archives](archives-third-round.md), and [the last fixes](final-fixes-third-round.md). Each found a regression, and those are fixed.

The scripts of earlier bugs ran on fd1bdfd7, on an overloaded machine.

| Scripts | Passed | The others |
| --- | --- | --- |
| 161 of the bugs of 0.3.0 | 158 | Two failed their set-up by [a regression](../bugs/import-cannot-refill-without-system-rows.md), and one because a table was not spread over its servers. All three passed on d628e9af. |
| 110 of earlier bugs | 107 | The one that needs `trust` still fails. One had no verdict, as before. One did not balance its shards in its set-up, and passed on d628e9af. |

The two `chaos` commands above ran once each on d628e9af, beside other tests, and all five promises held. The first made 1,985,306 commits through 8 faults. The second lost 6 table servers, and its longest outage was 626 ms.

## The fourth round

Three new testers took [the core](core-at-d600c529.md), [the clients](clients-at-d600c529.md) and [the operator's tools](operator-tools-at-d600c529.md) at d600c529, and found 16 bugs.
Others then attacked the fixes to [the servers](servers-fourth-round.md), [the clients](clients-fourth-round.md) and [the archives](archives-fourth-round.md), and checked [the changed tests](changed-tests-fourth-round.md).
They found five regressions, which are fixed, and five further bugs, of which one is only documented and one is open.

The scripts of earlier bugs ran on 66f43fdc, on an overloaded machine.

| Scripts | Passed | The others |
| --- | --- | --- |
| 161 of the bugs of 0.3.0 | 160 | The one for `purge` had no verdict, because the files of its set-up were gone. |
| 110 of earlier bugs | 108 | The one that needs `trust` still fails. One had no verdict, as before. Two of the 108 passed only once the Node.js package was built. |

After the last fix, one more tester [recorded histories](recorded-histories-at-7ca10713.md) at up to 192,000 commits/s under faults, and ran both `chaos` commands above. No promise that it checked was broken.
