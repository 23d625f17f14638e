# Tests rebuilt the programs that other tests ran

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** CI lost `build/release/tillerkv` in the middle of pytest.
- **Cause:** The packaging tests configured and built in the shared tree, `npm pack` rewrote `bindings/node/dist`, and the TSan
  and clang-tidy steps configured the trees of other steps.
- **Fix:** `./test` builds the release tree and all three packages before any step starts, and the tests only install them.
  clang-tidy has its own tree. Builds and CTest run at a lower priority than pytest, whose clusters have deadlines.
- **Test:** `check_packages_unchanged` in `./test` fails the run if any step writes to that tree.
- **Cost:** The linters no longer overlap the first build.
