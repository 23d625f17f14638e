# An earlier cluster captured the servers of one with a copied ID

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** A new cluster used the `--cluster-id` of an earlier one. Its restarted node joined the earlier cluster, and an acknowledged commit
  vanished. Empty table servers joined it through one reused address. Release 0.2.0 prevented both.
- **Cause:** A process without an instance joined any cluster with its ID whose log members a handshake had named. The earlier leader
  also added the subscribers of an empty server to its topology.
- **Fix:** It joins only the cluster that its own `--tables` identify: the one for which one of them answers, or, while none does, one whose topology
  records all of them. A table server must then also find its name there. The first half alone was considered, but after the first three machines have
  been replaced, it would keep every restarted node out.
  A process with a topology ignores the subscribers of a server without an instance.
- **Test:** `CopiedClusterIdTest`, `NodeWithUnrecordedSeedJoinsOnceSomeSeedRuns`, `ServersWithReplacedSeedsRejoin`.
- **Cost:** A node or an empty table server waits if none of its `--tables` runs, and one of them has never belonged to the cluster. A copied ID still
  captures a process whose `--tables` name a server of the earlier cluster, or only its former addresses.
  [earlier-cluster-captures-servers.md](earlier-cluster-captures-servers.md) shows that its input then equals that of a process that must join.
