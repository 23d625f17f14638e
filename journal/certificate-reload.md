# Reloading certificates

## Problem

A process read its credentials only at its start, so each renewal needed a restart of every server and client. OpenSSL also silently skipped an appended
authority that was indented or followed a byte order mark.

## Decision

Commit e7fdcacc uses changed `ca.crt`, `tls.crt` and `tls.key` files for new connections within a second. The three files cannot be replaced at once, so a process
keeps its previous credentials while the files are invalid or do not match, and logs the reason. Indented certificates are accepted.

Open connections are not checked again, and `commit-point.key` is still read only at the start. A leaked key therefore still needs a rolling restart.
The commit records no alternative and no measurement. `tests/deployment/test_tls.py` covers the reload.
