# A client forgot restarting nodes, and never reconnected

Found by a model acting as tester (model-labelled).

- **Symptom.** A client knew one given and two discovered nodes. While those two restarted, the given one died. Every later call
  got `unavailable`.
- **Cause.** Each list of nodes replaced the discovered addresses, and a node lists only those that are running.
- **Fix.** The client remembers 64 former addresses, and tries them when none of the current ones answers.
- **Test.** `ConnectionTest.ReturnsToNodeThatLastListOmitted`.
- **Cost.** None.
