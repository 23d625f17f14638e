# An import could not refill its prefix while the system rows were lost

Found by two scripts of earlier testers (models), whose set-up failed. It is a regression of [the records of published parts](repeated-import-applies-twice.md), and was never released.

- **Symptom.** `import` failed with `range_lost`, although the manual lets it refill lost keys.
- **Cause.** It first reads those records, which are system rows.
- **Fix.** While they are lost, an import whose own prefix has lost keys proceeds without them. Any other import still fails.
- **Test.** `test_import_refills_its_prefix_while_system_rows_are_lost`.
- **Cost.** In that state only the job in the topology shows a repetition, so an older input refills its prefix like any other file.
  That is a known issue: `test_consumed_import_is_not_repeated_as_a_refill`. Without the records, it cannot be told from a new input, so the only other choice is to refuse every such refill.
