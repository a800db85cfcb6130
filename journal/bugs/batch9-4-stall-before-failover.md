# batch9-4: a Publisher was 5 s late after a stall and a failover

- **Found by:** a model tester of [the congestion window](devices4-7-burst-on-slow-uplink.md), of which it was a regression.
- **Symptom:** at 1 MB/s, the near gateway stalled for 150 ms and later failed. With the others 300 ms away, messages were up to 5.4 s late.
- **Cause:** for 5 s after congestion, a change of gateway did not count as a new path. The longer round trip then looked like a queue, and shrank the window to one message.
- **Fix:** in the uplink's queue, a message waits at most its own upload longer than the one before. A larger step in latency at a change of gateway is therefore a new path, also just after congestion, if the uplink has been fast.
  In one run each of the tester's script, the longest latency fell from 4.7 to 0.9 s.
- **Failed attempts:** faster growth after two answers in quick succession left 3.0 of 3.8 s in virtual time.
  The step alone misjudged a real uplink of 1.2 Mbit/s in 2 of 3 runs, which then sent 4.2 and 6.3 MB for 2 MB.
- **Cost:** two runs over that uplink sent 2.3 and 2.5 MB, against 2.2 and 2.3 MB before.
- **Test:** `TestSteadyRateSurvivesAStallAndAFailoverToADistantGateway`.
