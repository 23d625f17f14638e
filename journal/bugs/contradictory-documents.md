# The documents contradicted each other

A tester, which is a model, listed 17 contradictions; the list is model-labelled. Documents have no tests.

| Subject | Decision |
| --- | --- |
| An election refuses commits with a retryable error, but a commit can end as unknown | The program is right. A copy that was passed on may be in the log, and only a leader can decide that. Under a caller's ID, another process may have sent a copy. The guarantees now say that such a commit is not refused |
| A snapshot survives rebuilds, but only the 16 oldest do | The bugs that lost one of the 16 are fixed or in the README. The limit bounds the cost of a copy, and every description now states it |
| Snapshots delay no move, but short ones slowed copies | A bug of the program, which is fixed |
| The packages had the version of the release that they could not talk to | A bug, which is fixed |
| The 13 others | One side was a wrong or incomplete description, and is corrected |

The README's demonstration used `pkill -f`, which could match a node of another cluster. It now takes the process ID from `processes.json`.
