# Sync did not wait for a release

A model tester of the devices called `Release` and `Sync`, and exited. The next start had an empty cursor.

`Release` did not set `lastCommit`. It now shares that code with `Commit`, under a mutex, because concurrent commits could also store their results out of order. There is no cost. Test: `TestSyncWaitsForARelease`.
