# T-CORE-4: one voter's backup of a recovered history replaced a reinstalled ledger

- **Found by:** a model tester of the core.
- **Symptom:** a site had a forced recovery. Later all its gateways were reinstalled, and the new ledger ran, once for 70 s. One voter was then restored from a backup of before the reinstallation.
  The other two, which had a quorum, took its history: an accepted message was 404, a door's closure was gone, and in a load run a device got no gap notice. `recovery` closed every zone, so no zone was falsely clear.
- **Cause:** a reinstalled ledger starts at generation 0, and `leaveSupersededHistory` lets any higher generation win. The [choice between rivals](ledgerfixes-1-two-recoveries.md) does not apply:
  it needs a recovery on each side, and a voter announces its history only to nodes that are not its voters. So the running quorum looks like the old side of a [fork](k8-forced-recovery-forks.md), which must yield.
- **Failed attempt:** a voter with a live leader ignored the higher generation of a peer without a leader, and `checkAdmission` no longer adopted such a term. With both changes, the simulation kept the closure.
  But that only postponed the loss: when one of the other two voters restarted, the backup's history won again. By reading, the rule also lets the old side of a fork continue while the recovered side has no leader.

## Status

Open; the product is unchanged. `TestBackupOfARecoveredHistoryDoesNotReplaceAReinstalledLedger` is an expected failure. The [operations guide](../../docs/operate/upgrade.md#backups) says to start a voter with empty data instead of a backup.

Fixes left to try: treat a start on empty disks as a recovery in `historySummary`, and announce the history to one's own voters until they share a lineage.
That must not let former voters on empty disks ([K1](../../docs/known-issues.md)) prevail over a recovered history that is merely stopped.
