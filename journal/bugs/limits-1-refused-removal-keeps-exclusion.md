# limits-1: a refused removal left its voter excluded

- **Found by:** a model review of [admin-10's fix](admin-10-cold-start-needs-removed-voter.md).
- **Symptom:** a borrowing site refused a `members remove` with 409, as it does for the second of two concurrent removals of its voters. The gateway's own ledger then had one voter less for 15 s, and so did other borrowing sites.
- **Cause:** those ledgers had already dropped the vote, and only the exclusion's lifetime ended that.
- **Fix:** each attempt has a random ID, and the API aborts it in every ledger before it returns the refusal. The leader adds the voter again once every attempt is aborted,
  so a concurrent copy of the call, which may still send its `Remove`, keeps the exclusion. Only the leader's memory changes, and no entry.
- **Cost:** the refusal takes one more round trip, or 1.2 s if a site has become silent.
- **Tests:** `TestRefusalOfABorrowingSiteAbortsTheExclusion`, `TestExcludedVoterReturnsOnceEveryAttemptIsAborted`.

## Status

Fixed. A removal that fails in another way, or whose caller leaves, still costs the 15 s.
