# A rolling upgrade mixed servers with different rules

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** After a rolling upgrade from 7d41fee, a cluster that 0.1.0 had created kept the shared instance ID, so a client of
  another cluster could read it or stop it. During that upgrade, shards on earlier servers became unreadable.
- **Cause:** The fixes of identity and of log filtering changed what servers expect of each other, within one protocol version.
  Only the election after a full stop generates the ID.
- **Fix:** Servers state a `server_protocol_version`, and refuse each other if it differs. An earlier leader then cannot verify an
  upgraded replica, so the first election among upgraded servers generates the ID. Clients are unaffected.
- **Test:** `test_server_of_earlier_release_is_refused`.
- **Cost:** This upgrade needs a full stop. The documented rolling restart ends at its first `wait`, while the other servers
  continue.
  If the operator continues regardless, commits stop until the last table server has restarted, and a remaining earlier node reports
  that the cluster was created again.

**Present tests.** de583833 made upgrades rolling, under a cluster version: `test_upgrade_rollback_and_refusal_of_old_release`,
`ClusterUpgradeTest.RefusesUnsupportedVersionAbsentTableServerAndLowerVersion`.
