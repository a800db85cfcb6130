# DASHBOARD-4: a blocking robot had no cause

- **Found by:** a model tester of the dashboard.
- **Symptom:** A zone listed a paused robot only as "has not confirmed".
- **Cause:** The tile used only the clearance.
- **Fix:** From the first blocking robot on, the page polls the members, and adds their faults and when they were last seen.
- **Test:** `TestZoneTileExplainsItsBlockersAndKeepsItsElements`.
