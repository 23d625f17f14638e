# An import could not refill its prefix while the system rows were lost

Found by two scripts of earlier testers (models), whose set-up failed. It is a regression of [the records of published parts](repeated-import-applies-twice.md), and was never released.

- **Symptom.** `import` failed with `range_lost`, although the manual lets it refill lost keys.
- **Cause.** It first reads those records, which are system rows.
- **Fix.** While they are lost, an import whose own prefix has lost keys proceeds without them. Any other import still fails.
- **Test.** `test_import_refills_its_prefix_while_system_rows_are_lost`.
- **Cost.** This let [a consumed import apply again](consumed-import-repeated-as-refill.md). That fix narrows the exception.
