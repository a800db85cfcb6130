# A queued immobilization took effect after the robot's move

- **Found by:** a model tester of the zones.
- **Symptom:** A second `ImmobilizeMember` waited for the cancellation of the first. The robot changed zone meanwhile, and then counted as immobilized.
- **Cause:** The Go client took the time of a call after that wait.
- **Fix:** It takes the time first, for every change.
- **Cost:** None.
- **Test:** `TestChangeThatWaitsForACancellationKeepsTheTimeOfItsCall`
