# A learner with a higher promise deposed every leader

A model acting as tester found it on real processes (model-labelled). A spare kept the epoch of a candidate that had lost a
recovery election, about 50,000 above the leader's. Once it was the learner, each leader gave up, and the next tried one epoch
more.

## Cause

A candidate chose its epoch from the pre-votes that had arrived with the quorum, and the distant learner answered later.

## Fix

The epoch also exceeds the promise in every notice of a vacant lease.

## Test

`SpareWithPromiseOfLosingCandidateBecomesMember`.

## Cost

Such a learner still causes an election.
