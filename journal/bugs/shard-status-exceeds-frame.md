# Long shard bounds made a server's status exceed a frame

- **Found by:** A tester, which is a model, on real processes (model-labelled). a08d667 has it too.
- **Symptom:** With a common key prefix of 9,900 bytes and `--max-shard-mib 1`, a server stopped reporting at 2,256 shards. Splits stopped, and `wait` failed.
- **Cause:** One message of at most 64 MiB carries both bounds and the split keys of every shard.
- **Fix:** A status that is too large omits the split keys of its smallest shards. No shard is split on a server whose lower and upper bounds total 56 MiB.
- **Tests:** `StatusSizeTest` and `BoundarySizeTest`. The tester's script passed in one run, with over 2,500 shards; it does not reach the second limit.
- **Cost:** Beyond that limit, shards exceed their size limit, and balancing does not move those.
- **Moves:** They did not check the size, so a drain could still exceed the frame; nor did a split check an incoming server. Both now use `StatusSizes`, and a
  server whose status would not fit is no target. Without another target, the drain or rebuild waits, as it does for disk space.
  `DrainKeepsStatusWithinFrame` and `SplitRespectsLimitOfIncomingServer` fail without this in the planner's model; no real process was tested.
