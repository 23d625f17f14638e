# A feed with a future cursor ended normally

Found by a model acting as tester (model-labelled).

- **Symptom.** With `after_version` equal to `until_version`, and both above the committed version, there was no `future_version`.
- **Cause.** Such a feed ended before any request.
- **Fix.** A feed ends only at a version that its client knows to be committed, and otherwise asks the leader.
- **Test.** `test_invalid_range_or_cursor_is_refused`, in all languages.
- **Cost.** None.
