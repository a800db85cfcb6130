# Roster changes delayed `safety` messages to a slow relay (FEED-ROSTER)

- **Found by:** a model tester of the relay fixes. No release has the bug.
- **Symptom:** with 11 sites, 2,500 members and 3 roster changes a second, the latency to a relay of 2 Mbit/s rose from under 40 ms to a median of 0.2 to 0.3 s.
- **Cause:** since [the fix of REVIEW-1](review-1-forked-rosters.md), each origin sent every member's fingerprint ahead of its records, at each enrollment and each subscription.
  Label changes leave the fingerprints equal, so they presumably acted through the subscriptions of a relay that had fallen behind. That was not traced.
- **Fix:** both ends of a link keep the last list of each target site, for all origins. A `FeedRoster` has only what follows the common prefix.
- **Cost:** a link still carries the whole list once, and keeps up to 4 B for each member.
- **Tests:** `TestEnrollmentDoesNotDelaySafetyMessagesToASlowRelay`, `TestFingerprintPrefixSendsOnlyNewFingerprints`

One run each of the tester's script, on a busy machine. Without changes, the median was 12 to 14 ms.

| Changes | Median and maximum before | After |
|---|---|---|
| Enrollments | 232 ms, 513 ms | 20 ms, 121 ms |
| Labels | 248 ms, 573 ms | 17 ms, 141 ms |
