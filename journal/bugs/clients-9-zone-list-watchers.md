# CLIENTS-9: watchers of the zone list caused elections

- **Found by:** a model tester of the clients.
- **Symptom:** with 300 streams of the zone list and lapsed positions, the term rose by over 50 in 40 s, and `safety` publishes took up to 2.9 s.
- **Cause:** the leader encoded and sent a list with every robot in every closed zone to each watcher, at each heartbeat.
- **Fix:** the watchers of one token at one gateway always share a ledger watch, and the list is [packed](zones-15-large-zone-list.md). The same run then had no election, and a publish took at most 0.3 s.
- **Cost:** a new watcher restarts the shared watch, which delays the others' next event by a round trip to the leader.
- **Test:** `TestWatchersOfAZoneListShareOneLedgerWatch`.
