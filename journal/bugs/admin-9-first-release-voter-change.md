# A voter change of the first release left a ledger down after a restart

- **Found by:** a model tester of the operator's tools.
- **Symptom:** a leader of `77f2f04` committed a change of voters while the new voter was paused. All gateways then restarted on this release, and the ledger had no quorum.
- **Cause:** that release drops a voter from the roster before the group does. The gateway opened no replica, but the cold start waited for it.
- **Fix:** a gateway opens a ledger without a leader when one of the roster's voters sends it a message of that ledger.
- **A flaw on the way:** two such former voters and one voter with an old disk resumed an outdated history, and lost a closure. Such a replica now joins a cold start only if it hears every voter of the roster, and none has a better log.
- **Cost:** the replica stays open until the gateway restarts, like that of any former voter.
- **Tests:** `TestVoterThatOnlyTheRosterHasDroppedJoinsAColdStart`, `TestFormerVotersResumeNoHistoryWithOneOldDisk`. The tester's script passes with the released binary.

## Status

Fixed. Fixes left to try: none known.
