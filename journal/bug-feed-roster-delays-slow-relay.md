# FEED-ROSTER: roster changes delay `safety` messages to a slow relay (open)

- **Found by:** a model tester of the relay fixes. No release has the bug.
- **Symptom:** with 11 sites, 2,500 members and 3 roster changes a second, the latency to a relay of 2 Mbit/s rose from under 40 ms to a median of 0.2 to 0.3 s, and at most 0.6 s. One of 50 Mbit/s was unaffected.
- **Cause:** since [the fix of REVIEW-1](bug-review-1-forked-rosters.md), each origin sends every member's fingerprint in the class of `safety` feeds. Why label changes sustain the delay was not traced.
- **Not fixed, and no test yet.** The fix stays, because it prevents messages to the wrong member. Sending only the changed fingerprints was not tried.
