# random-4: a duplicate is detected late after a change of the leader (open)

- **Found by:** `kernwick lab sim --random` at `8d02c9a2`, seeds 9500345 and 9502669. 10,000 runs before the held registrations had no such case.
- **Symptom:** `zone unconfirmed_robot`. A zone was clear 4.1 to 5.1 s after a copy of a robot had started beside it, when the checker expects the duplicate to block every zone.
- **What held:** without that one rule, both seeds pass. So the robot had the closure or its stop guarantee, and neither it nor the copy moved in a clear zone.
- **Probable cause, not traced:** in both seeds the leader changed about 2 s after the copy's start. A [held registration](k2-copied-key.md) and the sightings are only in the leader's memory, so the detection begins again.
- No fix was tried, and there is no test.
