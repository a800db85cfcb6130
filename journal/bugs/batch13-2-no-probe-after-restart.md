# batch13-2: a restarted robot stays on cut-off relays for 5 s

- **Found by:** a model tester of the fix of [record5-6](record5-6-cut-off-relays.md).
- **Symptom:** robots restarted while 8 of 11 relays were cut off from the gateways. 3 of 12 got a safety message after 5.5 s.
- **Cause:** a device did not probe in its first 5 s, to spare the relays of a site that is starting as a whole.
- **Fix:** it waits only if its primary was never current, as in a starting site. A relay that was cut off reports a finite age. On real processes the slowest robot now takes 0.9 s.
- **Cost:** a device that starts while the ledger is down begins to probe 5 s earlier.
- **Test:** `TestRestartedRobotsFindACurrentRelayAmongManyThatAreCutOff`: 6.7 s without the fix, 1.9 s with it.

## Status

Fixed. By reading, the wait remains if the cut-off relays have restarted too.
Fixes left to try: for that case, a slower probe in the first 5 s.
