# Open: a `run` starves beyond the limits of the reservations

- **Finder:** A model reading the code (model-labelled); reproduced in the simulator with each of 13 seeds.
- **Symptom:** A function of 300 ms with a timeout of 3 s competes with writers that each overwrite its key every 200 ms.

| Limit of the leader | Every `run` commits | Runs reach their timeout |
| --- | --- | --- |
| 256 held commits | 250 writers | 300 writers |
| 1 MiB of held commits | 2 writers of 400 kB | 3 such writers |
| 64 reservations | 60 keys, each with one function and one writer | 600 keys: about 300 runs |

- **Cause:** A commit that cannot be held is decided at once, which ends the reservation. A 65th reservation is refused, and nothing orders the refused ones.
- **Attempt:** A limit of 1,024 reservations cut the starved runs on 600 keys from 259 to 0. It was not kept: it only moves the threshold, and by calculation
  lets one client raise the cost of every other commit 16-fold, to 24,576 comparisons for each write, because reserved ranges are searched linearly.
- **Not fixed.** docs/client.md states all three limits. Held commits keep their nodes' credits, so higher limits let one hot key block unrelated commits, and only move the
  threshold. Refusing the excess commits would fail blind writes that succeed today. A queue of reservations needs a protocol change.
- **Tests:** `ReservationLimitsTest`, three expected failures. Each also checks the case below its limit.
