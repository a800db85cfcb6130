# DASHBOARD-1: the payload of a closure was shown as not clear

- **Found by:** a model tester of the dashboard.
- **Symptom:** The message that carries the payload of a closure showed "This message has expired" below the green tile of its zone.
- **Cause:** That message ends before its closure, and the page asked for its own clearance.
- **Fix:** Such a message has no clearance banner.
- **Test:** `TestPayloadOfAClosureHasNoClearanceOfItsOwn`.
