# The errors for unusable TLS files did not name the cause

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** An empty or encrypted `tls.key`, or a chain in the wrong order, gave only OpenSSL's text, such as "unsupported" or "key values mismatch".

**Cause.** All three failures shared one message.

**Fix.** Each names its cause and the remedy.

**Tests.** `test_unusable_credentials_are_explained`.

**Cost.** None known. Not measured.
