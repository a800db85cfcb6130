# limits-11: a busy voter made an export report missing events

- **Found by:** a model tester, on real processes.
- **Symptom:** of 80 simultaneous exports from three healthy voters, about half exited with 3.
- **Cause:** a voter refuses more than 16 reads. The export took any error for the voter's absence, and three absences for a gap. The event stream already distinguished them.
- **Fix:** both use one rule: only the silence of a voter that the leader does not hear can end in a gap. An export repeats a refused query for up to 30 s, and is otherwise interrupted.
- **Test:** `TestSilenceOfAReachableVoterIsNoGap`.
