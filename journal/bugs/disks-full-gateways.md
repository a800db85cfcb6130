# Full disks stopped a site for good (disks-01, disks-03, disks-05, ledger-03, ledger-04, J41)

- **Found by:** model testers of disks and of the ledger, on real processes.
- **Symptoms:**
  - disks-05: one rejected publish of 40 MiB stayed on all gateways, and closures got 503 until they restarted.
  - disks-03, J41: retained payloads filled all voters. Without a leader, they never expired.
  - disks-01: one full voter blocked the cold start after a power cut, and `kernwick sites` advised `--accept-data-loss`.
  - ledger-03, ledger-04: a full voter kept 99 MiB of expired payloads, if a small message shared each segment or if a pin was the last reference.
- **Cause:** voting, expiring and compacting need a write, and no space was kept for it. `Store.Delete` waited for a write for no reason.
- **Fix:** [a reserve](../decisions/disk-reserve.md), which has the costs. `Store.Delete` needs no write. The diagnosis names the full voters, and advises no recovery while every voter answers with its log.
- **Tests:** systemtest: `TestClosuresContinueOnFullDisksAndPublishesResumeAfterTheExpiry`, `TestClosuresOutlastTheReserveAndAPowerLossOnFullDisks`, `TestPublishBeyondTheFreeSpaceLeavesNoTrace`, `TestVotersWithFullDisksRestartOneAtATime`, `TestVoterThatHasExhaustedItsReserveTakesPartInAColdStart`; store: `TestFullDiskLosesNothingInAPowerLossAtEveryOperation`; payload: `TestDeleteFreesSpaceWithoutAWrite`; charter: `TestAdviceForIntactLogsAcceptsNoDataLoss`.

## Another site's payloads ended every permit

- **Found by:** a simulation of a model tester's lead.
- **Symptom:** 60 MiB from another site filled all three gateways, and their robots were no longer ready.
- **Cause:** a relay with 16 MiB waiting for its disk reports itself as stale, so that its devices move. All three did.
- **Fix:** voters tell each other of a full disk, and one stays fresh if no other voter of its site has space.
- **Test:** `TestRobotsStayCurrentWhenAnotherSiteFillsAllTheirGateways`.
