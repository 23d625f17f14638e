# An ended lease was confirmed again

A model acting as tester found it on real processes (model-labelled), before the release that adds `is_confirmed`. An engine was paused beyond its TTL, and another host wrote its actor.
When the engine resumed, `is_confirmed` became true again, and `get_cached_snapshot` returned the old row: for 10 ms, or for up to 360 ms while its node could not reach the table servers.
No commit was affected.

## Cause

The leader answered every renewal with success, because the reply only told the client that the path works. The client took it as a confirmation, until its watch of the lease's row fired.

## Fix

The reply now says if the leader knows no live lease with the token, which includes an end in the open batch and a lease table that is still loading. Such a reply confirms nothing.
It is no error, because the client would then open further connections.

A leader of 0.4.0 cannot say this, so the defect remains under one. A rule in the client alone, to read the lease's row after each lapse, would have missed a revoked lease.

## Tests

`ExpiredLeaseIsNotConfirmedAgain` fails without the fix. `RevokedLeaseIsUnconfirmedWithinItsTtl` has the second case.
