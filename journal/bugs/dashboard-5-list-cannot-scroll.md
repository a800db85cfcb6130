# DASHBOARD-5: a list of blocking robots could not be scrolled

- **Found by:** a model tester of the dashboard.
- **Symptom:** Only six of nine names could be read.
- **Cause:** Each change of an age replaced the tile, which reset its scrolling.
- **Fix:** A tile is changed in place.
- **Test:** `TestZoneTileExplainsItsBlockersAndKeepsItsElements`.
