# A voter change of the first release leaves a ledger down after a restart (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** a leader of `77f2f04` commits a change of voters while the new voter is paused. All gateways then restart on this release, and the ledger has no quorum. `sites recover` gets a 409 until the dropped voter is stopped.
- **Cause, by reading the code:** the dropped voter opens no replica, but the cold start waits for it.
- **Fix:** none was tried.
- **Test:** `tools/bug-check/admin9_first_release_voter_change.py` is the expected failure. If the leader runs this release, the ledger resumes.
