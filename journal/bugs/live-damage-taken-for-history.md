# Damage was blamed on the history, which was then discarded

**Found by** models acting as testers (model-labelled), on real processes.

**How it showed.** A scan at an old version met a wrong checksum in a table that `history/` shares with `newest/`. The server discarded its history, stayed
healthy and kept the damaged table. Two failed reads of an intact history file discarded it too, which ended open snapshots.

**Cause.** The store told the two directories apart by repeating the read at the newest version, which the row cache answered. The periodic check of known damage
did the same. And a read error counted like a wrong checksum.

**Fix.** Both checks also read the tables directly. A failed system call in `history/` fails only that read.

**Tests.** `PersistentFaultTest`: `ReportsDamageOfCachedRowsThatOldReadFinds` and `KeepsHistoryThroughRepeatedReadErrors`. Both fail at 7d41fee.

**Cost.** If a sector of the history is unreadable on every replica, a read that needs it times out instead of failing with `transaction_too_old`.
