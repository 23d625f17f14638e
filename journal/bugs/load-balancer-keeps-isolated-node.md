# A client behind a load balancer never left a node that was cut off

Found by a model acting as tester (model-labelled).

- **Symptom.** Every call timed out, although a new connection would have reached a working node.
- **Cause.** Probes skipped the active address, which was the only reachable one.
- **Fix.** From the third round on if no node advertises the active address, or always if there is no other address, a probe
  also uses a new connection to the active address.
- **Test.** `ConnectionTest.ReconnectsThroughLoadBalancerWhenNodeIsCutOff`.
- **Cost.** One more connection in those rounds.
