# An import stored other bytes for a lone low surrogate

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** Python writes the byte 0x80 of a `surrogateescape` string as `\udc80`. The import stored three other bytes, and exited with 0.

**Cause.** RapidJSON refuses only lone high surrogates.

**Fix.** The line is refused, with a message that names the escape to use.

**Tests.** `test_bad_line_is_named_and_reserves_nothing`.

**Cost.** Such a line needs another escape. Not measured.
