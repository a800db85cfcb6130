# ZONES-1: a delayed close and release opened a zone that was closed again

- **Found by:** a model tester of zones, positions and clearance.
- **Symptom:** a stalled path delivered old copies of a close and its release after 16,384 position updates. The close replaced the newer closure, and the release then matched.
- **Cause:** the ledger evicted results by count and kept no trace, so an evicted call looked new. Position updates shared their class with all commands.
- **Fix, partial:** position updates, zone changes and the reports of nodes have classes of their own.
- **Still open:** a copy runs again after 16,384 further calls of its own class.
- **Test:** `TestPositionUpdatesEvictNoResultOfACommand`.
