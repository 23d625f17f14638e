# `status` showed a log member of an earlier release as healthy

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** After an upgrade that missed one member, there was no leader, and `status` advised `trust` for another member.
- **Cause:** Only servers compared `server_protocol_version`.
- **Fix:** `status` and `wait` name the servers of another release, and omit the remedies for a missing quorum.
- **Test:** `test_status_names_server_of_earlier_release`.
- **Cost:** `wait` of 0.2.0 does not call a cluster of 7d41fee healthy.

**Present tests.** de583833 made upgrades rolling, under a cluster version: `test_upgrade_rollback_and_refusal_of_old_release`,
`ClusterUpgradeTest.RefusesUnsupportedVersionAbsentTableServerAndLowerVersion`.
