# A cold start waited for a removed voter

- **Found by:** a model tester of the operator's tools.
- **Symptom:** gateways that restarted within about 0.2 s after `members remove` of a voter had no quorum until `sites recover`.
- **Cause:** the removal closes the voter's links at once, but the group drops it only in a later entry. A cold start needed it.
- **Fix:** a cold start omits a voter that the roster has removed, if every other voter's log has that removal. No disk is then older than the removal, and the others share a voter with each majority.
  Omitting it without that condition was rejected: one old disk could then lose entries.
- **Open:** the wait remains if a voter had not yet got the removal, as is usual when the leader is removed, or if the removed voter was borrowed. It also remains for a voter that a leader of the first release dropped from the roster before the group had,
  since that gateway opens no replica. Stop it, and run `sites recover`. No fix of that was attempted.
- **Tests:** `TestColdStartOmitsARemovedVoter`, `TestColdStartWithAnOldDiskNeedsARemovedVoter`. `TestColdStartOmitsARemovedLeaderWhoseFollowerLags` is an expected failure.
