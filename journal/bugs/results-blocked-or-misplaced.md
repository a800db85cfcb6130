# Results were blocked, lost or accepted for a gap (record-24, clients-11, J7)

Model testers showed the first two on real processes. J7 was known from reading.

| ID | Cause | Fix | Test |
|---|---|---|---|
| record-24 | A device had one window for each site, and the ledger refuses by sender. So a full sender hid a canary's failure. | The window, the device's store and the ledger's table each keep a share for further senders. The bounds rise to 4,096 results on a device and 20 MiB in a ledger. | `TestResultsOfABlockedSenderLeaveRoomForOtherSenders`, `TestFullTableTakesTheResultsOfAFurtherSender` |
| clients-11 | Any ID up to the last confirmed one was accepted | It must be a stored message, or lie in a delivered run. The bridge takes a result for a notice as its skip. | `TestResultNeedsADeliveredMessage` |
| J7 | A device deleted a result at its acknowledgement, so a recovery could lose it | It keeps the last 32, and repeats them after each start, and when an entry of their site has an epoch that no election explains | `TestAcknowledgedResultIsRepeatedOnceItsSiteHasANewHistory` |

A recovery can still lose an older result. A kept one returns only with the next start, or the next entry from that site.
