# record5-5: a robot does not find its one reachable relay

- **Found by:** a model tester who checked a record of requests against the promises.
- **Symptom:** a robot that lost all but one of 33 relays got a safety message up to 33 s late. In the simulator, some lacked it after 60 s with 4 of 4 seeds.
- **Cause:** the selector abandoned a dial after 450 ms even if the leaf's rate limit had not let it send a request. Its cooldown assumed 13 dials a second, so the search restarted at the best rank and could skip one relay each time.
- **Fix:** a dial's timeout starts with its first request. A relay whose dial timed out is not dialed again until all others have been.
- **Result:** at most 10.8 s on real processes (one run), and 11.7 to 12.5 s with 12 seeds. That is one pass at one request per 350 ms.
- **Cost:** fallbacks rank last, so a device of a site with many relays that all fail reaches one only at the end of the pass. Before, that was a matter of chance.
- **Tests:** `TestRobotFindsItsOnlyReachableRelayInOnePass`. `TestRobotFindsItsOnlyReachableRelayWithinTwoSeconds` is the expected failure.

## Status

Partly fixed: the search is bounded, but exceeds 2 s. A leaf cannot know which relays will reply, and P3 needs room for every reply. The link protocol therefore allows 8 requests at once and 6 a second, which is over 4 s for 33 relays.

**Failed attempt:** with a burst of 64 requests, 40 parallel dials and 10 ms between the requests of an outage, the search takes 1.3 s, but P3 breaks. When 33 relays resumed from a pause of 2.5 s, their replies
exceeded the limit of a robot with 8 KiB and 64 Kbit/s by 3,684 bytes. The present code passes that simulation. A robot whose own link failed for 2 s also sent 82 datagrams instead of 45.

Fixes left to try: charge the further replies to the leaf's spare credit. With 64 KiB that is at most 14 KB, or fewer than 40 replies, and the link to the relay that answers needs part of it. It would move the bound and not remove it.
