# Damage in an imported file was not confined before its flush

- **Found by:** A model acting as tester (model-labelled), on real processes. Release 0.3.0 has it too.
- **Symptom:** One byte changed in a staged file, and a scan followed the publication at once. The replica erased its whole row store repeatedly for 50 s. With a different
  block on each replica, all three stayed in error until a restart. No row was lost.
- **Cause:** Until its flush, an ingested file is read under a temporary name and belongs to no table. The search for the damaged blocks knows only tables, so it demanded an
  erasure. The empty store then ingested the same file again.
- **Fix:** For damage in such a file, the search first flushes the store and repeats the failed read.
- **Test:** `ConfinesDamageThatReadFindsInIngestedFileBeforeItsFlush`.
- **Cost:** One early flush.
