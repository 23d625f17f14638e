# An undone refill erased a voter's admissions

A model found it by reading, and reproduced it in the simulator (model-labelled). Member b, with an unreadable block, voted for a recovery
that admitted a copy of a. It was refilled, but rebooted before its verification. After `trust` on b, b and the original of a forked the history.

- **Cause.** b erased its [admissions](trust-beside-original.md) when the recovery's records were committed. The restart then undid
  those records, so b held no evidence of the copy.
- **Fix.** During a provisional truncation the saved commit point does not advance, and only that point erases admissions.
- **Test.** `TrustedVoterWithUndoneCatchUpFormsNoQuorumWithOriginal`; `disk_copies.pml` fails with `WITHOUT_RETAINED_ADMISSION`.
- **Cost.** None.
