# A restore without `--version` completed the older version of another command

**Found by** a model acting as tester (model-labelled), on real processes. Release 0.3.0 has it.

**How it showed.** The original cluster was lost during a standby's first load. `promote` advised to repeat `tillerkv restore`, which exited with 0 at the version at which the follower had begun,
without 100 later commits. An aborted `restore --version` had the same effect.

**Cause.** Without `--version`, a restore adopted the cluster's begun version, whoever had chosen it.

**Fix.** The cluster records whether that version was chosen as the newest by a restore without `--version`. Only then, and unless it was aborted, does such a command continue it below the archive's newest.
Otherwise it fails, and names `--follow` with `promote`, which reach the newest. `promote` names `--follow` too.

A second tester (model-labelled) found that only the first command set that record, so a plain restore still completed its old version after a follower had taken over the load.
Any command that continues the load as a follower or with `--version` now clears it.

**Tests.** `test_restore_does_not_complete_older_version_of_another_command`, `test_restore_does_not_complete_its_older_version_after_a_follower`.

**Cost and limits.** The repetition of a restore that 0.3.0 began needs `--version` if the archive has grown since. A repeated restore still ends at the version that was the newest at its first start.

The begun version cannot be replaced, since a process of the earlier command may still publish its rows. If that version expires or loses a file, the cluster, which holds no served rows, must be created again.
A follower now says so instead of retrying forever. `test_first_load_restarts_after_its_version_has_become_unrestorable` is an expected failure.

Two fixes were designed, and not built. A follower could load the newer rows under the begun version, with its cursor among them. But the leader advances the cluster's version only past the begun one, so a prompt promotion could reuse versions.
The leader could replace the begun version. It must then refuse each reservation and publication of an earlier process, of any release, and tell a published job of the old version from one of the new.
That needs a new field in the topology and a job name for each version. A mistake there serves the rows of one version as those of another, whereas the bug costs the creation of an empty cluster.

A leader of 0.3.0 does not record who chose the version. Against such a cluster, a repetition or a later `--part` by this release's command is refused if the archive has grown, and names the `--version` to add.
Restores into 0.3.0 are now refused. Such a cluster has the same state after a follower's part as after a plain restore's, so accepting
the command would bring this page's bug back. A mark in the random `skipped_count` could record the first command, but no later one could clear it.
The same holds for a mark in a part's fingerprint, since a follower resumes the begun part. If the fingerprint depended on the kind of command instead, parts with and without `--version` would refuse each other. Neither was built.
