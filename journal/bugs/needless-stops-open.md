# Needless stops and a late expiry (zones-04, user-06, ledger-09)

Model testers showed each on real processes. Each test was an expected failure until its fix.

| ID | Seen | Cause | Fix | Test |
|---|---|---|---|---|
| zones-04 | After its disk was full for a moment, a `zones_only` robot stopped whenever it lacked any `safety` message | Every repeated Attach set `hasLostMessages` for the rest of the session, because the device may take its next age for proof that nothing else is retained | That ends once the relay could give it a full age from 2 s after the Attach. The statement is then true, and stays so. | `TestZonesOnlyRobotMovesAfterItsDiskWasFull` |
| user-06 | In 3 of 6 runs of `gateways replace`, a clear zone had the cause `possible_fork` for 250 ms | A follower hears only the leader, so a new leader took another voter for long silent | It counts from its predecessor's last contact with every voter, which that announces each second | `TestReplacementOfAVoterIsNoPossibleFork` |
| ledger-09 | After three rolling crashes of the voters of an idle site, a message expired 55 s late | A restarted voter's clock bound, which counts from the last stamp, replaced that of its former run | A voter keeps the stronger bound | `TestRollingCrashesOfBorrowedVotersDelayNoExpiry` |

None changes a message or a stored format.

## What remains of zones-04

A robot still stops if it lacks a `safety` message from the repeated Attach on, as a C leaf does during a backlog. The relay could compare that Attach with the earlier receipts,
but a device that has lost stored messages reports that by two equal Attach messages on a new link, and wire format v1 has no flag for it. A wrong guess would make the device store a gap for a retained message,
so that was not built. `TestZonesOnlyRobotMovesJustAfterItsDiskWasFull` is the expected failure.
