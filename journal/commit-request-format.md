# The encoding of a commit request

## Problem

A node parsed each commit and serialized it again for the leader. Values lay between the keys that the resolver reads, and each
read repeated its keys in full.

## Decision

A request has a [fixed header](../src/protocol/commit_encoding.h) of 18 bytes with all that a node needs for roles, flow control
and the reply. Written keys, reads and values follow in separate sections, and keys are deltas.

The client writes the header, so it may be false. The leader's `peer-io` thread validates the request once, and refuses it unless the
header describes it exactly. It replies with an error instead of closing the connection, which other clients of that node share.

Flow control counts the expanded size, so deltas do not let a request exceed its credit. The write list has the log's encoding, so the
leader copies it into the record.

## Result

An `arcade` request to the leader shrank from about 540 to 443 bytes. [log-record-format.md](log-record-format.md#cost) has the CPU times.
Forwarding a client's whole batch as one buffer is not built.
