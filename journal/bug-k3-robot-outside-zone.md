# K3: a zone is clear while a robot outside it still has a valid state in which it is open

- **Found by:** a model check of the zone promises.
- **Symptom:** a robot outside the zone is cut off at the close. The zone is clear at once, and the robot may act on its old state for up to `max_staleness`.
- **Cause:** `readZoneClearance` requires a confirmation only of the robots in the zone.
- **Fix:** none yet, and none was tried. The design is to let every other robot block as `pending` until it confirms, or until 1.02 times its `max_staleness` has passed since the commit. Every close would then wait for the broadcast to the whole site, and for 2 s while any robot is silent. Presence cannot shorten that safely, since a relay can serve a robot while its reports are lost. A robot without `zone_state` has a limit that the ledger does not know.
- **Test:** none yet.
