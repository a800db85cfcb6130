# operator-06, J72: a backup lacked audit events, and voters differed after a restore

- **Found by:** a model tester (operator-06), and a model review (J72).
- **Symptom:** after one flipped bit in the leader's audit file, `sites backup` exited with 0 and lacked 60 of 90 publishes. After a restore, only a voter that had kept its disk had the events that followed the backup.
- **Cause:** the backup read only the leader's files, and did not check that they continue. A voter looked for a lost history's events only if its own log had no predecessor.
- **Fix:** the command checks that each event follows the last, takes the rest from the other voters as an export does, and warns of what none has. A voter looks for events before each epoch that follows a loss.
- **Cost:** the command decodes every event. A backup of a site that runs 0.4.0 cannot fill a gap, and warns.
- **Tests:** `TestBackupTakesTheAuditEventsThatTheLeaderHasLostFromAnotherVoter`, `TestCopierTakesTheEventsThatFollowABackup`.
