# `import` altered other databases' JSON

Found by a model acting as tester (model-labelled).

- **Symptom.** A value that was itself a JSON document silently lost a backslash, or was refused.
- **Cause.** The import always decoded the second layer of escapes that `scan --json` writes.
- **Fix.** It decodes them only in lines with `snapshot_version`, which `scan` adds. Elsewhere a backslash needs `--literal` or `--escaped`.
- **Tests.** `test_option_selects_meaning_of_backslash` and `test_bad_line_is_named_and_reserves_nothing`.
