# A slow function holds its session's unrelated commits for up to 8 s (open)

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Blind writes to another key reached a timeout of 5 s. A regression of f92b58d.
- **Cause:** `try_hold_successor` has no deadline of its own.
- **Fix:** None was tried. A commit with a held successor could keep the deadline of 2 s.
- **Test:** `UnrelatedSessionCommitIsHeldOnlyBriefly`, expected to fail.
- **Cost:** None yet.
