# ZONES-1: a delayed close and release opened a zone that was closed again

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** a stalled path delivered old copies of a close and its release after 16,384 position updates. The close replaced the newer closure, and the release then matched.
- **Cause:** the ledger evicted results by count and kept no trace, so an evicted call looked new. Position updates shared their class with all commands.
- **Fix:**
  - Position updates, zone changes and the reports of nodes have classes of their own.
  - A closure's ID depends on its execution, so an old release matches no later closure, whatever the client does.
  - A call ID can carry the client's time. Each class keeps the highest time that it has evicted, and refuses an unknown call that is not newer. The Go client and the command use such IDs.
- **Rejected:** a ledger time that the client reads first costs a round trip before every close. Remembering every nonce takes 48 MB a day at 70 zone changes a second.
- **Cost:** 16 bytes more for each remembered call. A client whose clock is behind by more than the age of the remembered calls sends each call twice. A close that is repeated across a loss of history gets another ID than the lost history showed; `tools/zone-check` had assumed the same one.
- **Still open:** a copy with an ID without a time runs again after 16,384 further calls of its class. The ledger cannot tell it from a new call, and refusing both would break every existing client. A repeated close then leaves the zone closed under an ID that only the zone list shows.
- **Tests:** `TestPositionUpdatesEvictNoResultOfACommand`, `TestDelayedCopyOfAnEvictedCallIsRefused`, `TestDelayedCloseAndReleaseWithoutACallTimeEndNoNewerClosure`.
