# One reader of a sender stream stopped safety messages to its site

A model review of the design found it with 40,000 retained messages and a WAN of 5 Mbit/s.

- **Cause:** The leader sent a page every 5 ms, whatever the link could carry, and in the class of safety feeds and pings.
- **Fix:** The pages use the normal class, and wait while the link has a queue.
- **Cost:** A sender stream through another gateway than the leader yields to safety traffic.
- **Test:** `TestSenderWatchWaitsForItsCaller`

## The first fix was incomplete

In three later runs of the tester's script, safety messages still waited 1.6, 1.9 and 2.8 s, and the stream failed 4 to 13 times. The normal class has no delay window,
so the pages filled the WAN's own queue. Toward another site they now use the promoted class, which has one. In two runs, the wait was 0.11 s, and the stream took 17 s without a failure.
The pages then get two packets for each normal one on that link. `TestSenderStreamKeepsTheQueueOfASlowPathShort` fails without this.
