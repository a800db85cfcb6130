# One failed disk during an upgrade kept healthy robots pending

A model tester of recent fixes showed this regression of [K9](k9-unsynced-summary.md) on real processes. The only upgraded gateway of three could not write.
Its 4 robots got each remote `safety` message, but stayed `pending` and ended as `expired`.

**Cause.** The receipts waited for a confirmed copy of the summary, and no earlier release confirms one.

**Fix.** If every responsive neighbor and voter runs an earlier release, the relay sends the summary to those that have asked for summaries, and reports the receipts.
Those neighbors never wait for a summary either, so the same robots would be confirmed through them. A relay without any responsive neighbor or voter still waits.
Each upgraded relay now opens every link with a request for retentions, and a link counts as an earlier release's after 3 s without one.

**Cost.** In that state K9 remains as released. A relay of 0865a17 in the site stores the summary without confirming it. One of 77f2f04, or a borrowed voter of either, stores none.
Receipts still wait while there are upgraded neighbors or voters and all their disks fail too.

**Test.** `TestClaimWaitsForASummaryCopyOnlyIfANeighborCanConfirmIt`. In the tester's script, all 8 robots now confirm within 0.07 s beside either release, and with one gateway and a second site of 0865a17.

## Status

Fixed. Fixes left to try: none known.
