# A Publisher's burst on a slow uplink was copied to every gateway

- **Found by:** a model tester of the devices.
- **Symptom:** 2 MB in messages of 16 KB took 38 to 40 s over 2 Mbit/s, and were unfinished after 70 s over 1.2 Mbit/s.
- **Cause:** a Publisher put 1 MiB in flight at once. Each message waited behind the others for longer than the failover delay, and its copies lengthened the queue.
- **Fix:** a congestion window keeps the queueing delay near a quarter of the failover delay. That would hide a throttled gateway, so congestion also makes the next messages start at another one.
- **Failed attempt:** the window alone still copied messages of 100 KB, of which two exceed the failover delay at 2 Mbit/s. On a slow path, a message above 16 KiB that shares the window now waits up to one more failover delay, unless it is `safety`.
- **Regression:** a model tester of the fix measured delays of up to 4.7 s after a failover to a more distant gateway, whose round trip counted as congestion. The window now scales with the round trip of a new path (`TestBurstKeepsItsRateAfterAFailoverToADistantGateway`).
  It returned after a brief stall, as [batch9-4](batch9-4-stall-before-failover.md).
- **Cost:** a new Publisher needs about five round trips to reach 1 MiB in flight, and more if they exceed 190 ms.
- **Still open:** a `safety` message and its predecessors bypass the window, so a burst of those is still copied (the expected failure `TestSafetyBurstOnASlowUplinkIsNotCopiedToEveryGateway`). Each Publisher has its own window, and it counts only payloads.
- **Tests:** `client/byte_window_test.go`. With a paused or throttled first gateway, a burst of 4 MB ends within 1.5 s of virtual time.

One run each of the tester's script after the fix:

| Uplink | Message | Duration | Uploaded for 2 MB |
|---|---|---|---|
| 2 Mbit/s | 16 KB | 9 s | 2.2 MB |
| 1.2 Mbit/s | 16 KB | 15 s | 2.2 MB |
| 2 Mbit/s | 100 KB | 9 s | 2.1 MB |
