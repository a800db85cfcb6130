# A robot that refused a closure still got a lease while a commit was slow (tdoor-01, 02)

- **Found by:** a model tester of the fix for [record-07](record-07-late-refusal.md).
- **Symptom:** a lookahead excused a robot without `zone_state`, the followers' disks stalled, and the robot refused the payload. Its permit then lasted until 5.7 s after the close, and not 2 s, while the zone was clear (2 of 4 runs).
  If its class had withdrawn `zone_state`, it got a lease at the refusal (3 of 3).
- **Cause:** a relay withholds that lease until its age is 3 s past the payload, which left the ledger 1 s to commit the revocation. A leader confirms ages until a sync is 2 s old.
  The relay also exempted every robot that is sent the zone state, which goes on after a withdrawal.
- **Fix:** until the command that finds a payload overdue is applied, the leader confirms no age later than 2.9 s after that payload. The exemption needs the class's declaration. None of 7 runs then gave a lease.
  A cold start restarted the 2 s while a relay that kept running counted on, so it now makes every unconfirmed payload overdue. Only a test of the ledger showed that case.
- **Cost:** if that commit takes over 0.9 s, the staleness of every device of the site grows until it is applied. Snapshots have two more keys.
- **Tests:** `TestColdStartMakesEveryUnconfirmedPayloadOverdue`, `TestLeaderConfirmsNoAgeBeyondTheRefusalTimeoutBeforeItHasRevokedTheLease`, `TestRefusedPayloadWithholdsTheLeaseUntilTheLedgerHasRevokedIt`.

## A new leader dated the payload late

- **Found by:** a model review of that fix. A test of the ledger reproduced it; it was not run on real processes.
- **Symptom:** a new leader confirmed an age 3 s after the payload, which ends a relay's wait, before it had revoked the lease. That took restarted followers and a stalled disk, or only a slow election just after the close.
- **Cause:** the limit counted from an upper bound of the commit's time, which is tight only on the leader that made the commit.
- **Fix:** a leader's first command makes every earlier payload overdue. While one is unconfirmed, the leader proposes that command at once, and confirms no age before it.
  Covering only replayed payloads would miss the slow election. Confirming no age until the payload is overdue would stop the whole site for up to 2 s.
- **Cost:** after such a change of leader, the first age waits for one commit, and a robot without `zone_state` gets no new lease until its receipt is committed.
- **Tests:** `TestNewLeaderConfirmsNoAgeBeyondTheRefusalTimeoutBeforeItHasRevokedTheLease`, `TestLeaderChangeRevokesOnlyTheLeasesOfRobotsWithoutAReceiptAndUntilItArrives`.
