# tcore-03: the result of a refused machine counted for the bound robot

- **Found by:** a model tester, on real processes.
- **Symptom:** the publisher saw the failure that a copy of a bound key had reported. The robot's own result was dropped as a second one.
- **Cause:** a relay withheld the claims of an unregistered, refused or duplicate start, but not its results.
- **Fix:** one test decides both. A withheld result stays unacknowledged, so it counts if its start gets the key later.
- **Test:** `TestResultOfARefusedMachineIsNotThatOfTheBoundOne`.
