# The printed `outcome` command failed if `--tls-dir` was not ASCII

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The path had `\xc3\xa9` inside single quotes.

**Cause.** A diagnostic escapes unprintable bytes after the shell word has been quoted.

**Fix.** Such a word is quoted as `$'...'`, in which the shell undoes those escapes. The `trust` command that `status` prints uses the same function.

**Tests.** `TextTest.QuotesShellMetacharacters`.

**Cost.** Such a command needs a shell that supports `$'...'`. Not measured.
