# Servers whose seeds were all replaced may not rejoin

A model acting as tester found it on real processes (model-labelled). It is a regression of the rules against the capture by an
earlier cluster, which stay, because that bug lost commits. **It is open.**

## Symptom and cause

While no server in `--tables` answers for the cluster, these processes look like those of a later cluster, and stay out:

- a node whose seeds were drained or moved before the upgrade, since earlier releases recorded no former addresses;
- a node that spells its seeds unlike the leaders;
- a new table server, and every restarted node if that server runs at a seed's address.

`status` advised `init`.

## Attempt

Each drained server excused one unknown seed, and a node waited only if half of its seeds had no cluster. That let two of the tester's
cases pass, but by reading it allowed a capture in both, so it was dropped. Comparing resolved addresses is untried.

A refusal is now logged with its cause and remedy, `status` shows that of a node, and the upgrade steps say to update `--tables`.

## Tests

`ReplacedSeedsTest`, of which the rejoining is expected to fail.

An empty table server with a member's name and only that cluster's addresses as seeds looks like a replaced disk, and joins it
even if it was meant for a new cluster: `KnownIssueEarlierClusterCapturesEmptyServerWithNameAndSeedsOfMember`.
