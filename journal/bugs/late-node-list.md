# A node served clients before it told them of other nodes

Found in the code by a model acting as developer (model-labelled), and reproduced by the test below.

- **Symptom.** A client with one address could not leave a node that paused just after its start.
- **Cause.** The node refreshed its list only every 200 ms.
- **Fix.** It also refreshes the list when its view of the leases changes.
- **Test.** `PeerSelectionTest.ClientWithOneAddressLeavesNodeThatPausesAfterFirstReply`.
- **Cost.** None.
