# A provisionally truncated log was marked as obsolete

A model found it in the simulator, with [an added fault](partial-refill-blocks-election.md) (model-labelled).

- **Symptom.** A member that had started once with an unreadable block reported lost state even with a readable disk. Beside one empty disk,
  no leader was elected.
- **Cause.** Its readable records ended before it became a member. A peer announced an older topology without it, which passed for its removal.
- **Fix.** A topology at or before the saved commit point makes no log obsolete.
- **Test.** `TopologyOfFormerMemberMakesNoTruncatedLogObsolete`.
- **Cost.** None.
