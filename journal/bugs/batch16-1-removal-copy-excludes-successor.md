# batch16-1: the copy of a removal took the vote of a new gateway with that name

- **Found by:** a model tester of [the fix of admin-10](admin-10-cold-start-needs-removed-voter.md), of which it was a regression.
- **Symptom:** a gateway was removed and enrolled again. After a late copy of the removal, one crash within 15 s stopped the ledger, although 2 of 3 voters ran.
- **Cause:** the exclusion of the voter precedes the `Remove`, and only that is deduplicated.
- **Fix:** for a reused name, the exclusion carries the nonce of its `Remove`. If the home site knows that nonce, or a later change of the member, no site excludes the voter.
- **Cost:** a caller whose clock is behind can remove a gateway with a reused name without the exclusion, as before admin-10.
- **Test:** `TestCopyOfAnExecutedRemovalExcludesNoVoter`.
