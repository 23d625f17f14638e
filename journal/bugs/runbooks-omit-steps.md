# Two runbooks omitted a step

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** After "Forked history" there was no leader if all `--tables` had been drained. "Recover a lost cluster" failed at
  `init` if the machines were erased one at a time.
- **Cause:** The first started empty servers at the only seed addresses ([former seeds](former-seeds-block-joining.md)). In
  the second, an erased server copied the log of one that was not yet erased.
- **Fix:** The first sets `--tables`, and the second begins by stopping all servers.
- **Test:** None in the repository. The tester's control runs used these steps, and passed.
- **Cost:** None.
