# A cold start waited for a removed voter

- **Found by:** a model tester of the operator's tools.
- **Symptom:** gateways that restarted within about 0.2 s after `members remove` of a voter had no quorum until `sites recover`.
- **Cause:** the removal closed the voter's links at once, but the group dropped it only in a later entry. A cold start needed it.
- **First fix:** a cold start omits a voter that the roster has removed, if every other voter's log has that removal. No disk is then older than the removal, and the others share a voter with each majority.
  That missed a removed leader, of whose followers one usually lags, and a borrowed voter.
- **Second fix:** the API first sends `ExcludeVoter` to each ledger in which the gateway votes. The leader hands over if necessary, drops the vote and commits one more entry. No entry changes its effect.
  Voters that are being excluded or removed do not count toward the quorum that another removal needs.
- **A regression on the way:** a leader that removed itself answered 503, because its successor closes the link before it responds. A gateway now takes the rejection of its links as the confirmation.
- **Cost:** a removal took 0.25 to 0.35 s instead of 0.04 s. If it then fails, the ledger has one voter less for 15 s, unless [a borrowing site refuses it](limits-1-refused-removal-keeps-exclusion.md).
- **Tests:** `TestColdStartOmitsARemovedVoter`, `TestColdStartWithAnOldDiskNeedsARemovedVoter`, `TestColdStartDoesNotNeedAVoterThatWasExcludedBeforeItsRemoval`, `TestExcludedVoterReturnsUnlessItIsRemoved`,
  `TestEveryLedgerExcludesAVoterBeforeItsRemoval`, `TestGatewayConfirmsItsOwnRemoval`.

## What remains, and why

A stolen gateway must be removable during an outage, so the removal goes ahead if a borrowing site does not answer, if the exclusion takes over 3 s, or if a leader or the called gateway runs an earlier release.
After a restart, a voter whose log lacks the removal may then be lagging, or have an old disk and have committed more with the removed voter. Resuming would lose those entries, as in [K22](k22-interrupted-forced-recovery.md#proof).
`TestColdStartOmitsARemovedLeaderWhoseFollowerLags`, which omits the exclusion, is the expected failure.

## Model review

**The argument holds as far as K22's does:** for restarted machines, and not for a restart of the processes alone.
The reviewing model did not write the argument, and ran nothing for it.

## Third fix: the ledger commits no removal before the vote is dropped

The exclusion could outlast its 3 s only because it waited for every voter to copy the payloads. It now stops waiting after 2 s, and `Remove` itself runs it and fails with 503 without it.
A log therefore never has a removal of its own site's voter that the group still counts, and the first fix was deleted.

**Changed checks.** `TestColdStartWithAnOldDiskNeedsARemovedVoter` expected a stop, because the vote was not dropped. It is now `TestColdStartWithAnOldDiskAfterARemovalLosesNothing`.
These tests send the removal through a follower, since a removed leader gets no answer; the API handles that case.

## Status

Fixed in the gateway's own site. A borrowing site that is off or cut off during the removal keeps the vote until it learns of it, or [demotes](../decisions/voter-demotion.md) the silent voter.
If it starts cold before that, it lacks a current voter, which K22's proof covers: the removed one may have the only copy of an entry, and is no longer trusted.
