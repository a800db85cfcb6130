# Needless stops and a late expiry (zones-04, user-06, ledger-09; open)

Model testers showed each on real processes. The causes are from reading the code, and no fix was tried.

| ID | Seen | Cause | Expected failure |
|---|---|---|---|
| zones-04 | After its disk was full for a moment, a `zones_only` robot stopped whenever it lacked any `safety` message | Every repeated Attach sets `hasLostMessages` for the rest of the session. The device takes its next age for proof that nothing else is retained, so the relay may end that only once the device has such an age. | `TestZonesOnlyRobotMovesAfterItsDiskWasFull` |
| user-06 | In 3 of 6 runs of `gateways replace`, a clear zone had the cause `possible_fork` for 250 ms | Probably `computeForkTimeout`: a new leader takes a voter that it has never heard for silent since its own start, before any robot counts as a witness | `TestReplacementOfAVoterIsNoPossibleFork` |
| ledger-09 | After three rolling crashes of the voters of an idle site, a message expired 55 s late | Probably a restarted voter's stale clock bound replaces that of its former run, so each round loses the time since the last command | `TestRollingCrashesOfBorrowedVotersDelayNoExpiry` |
