# One reader of a sender stream stopped safety messages to its site

A model review of the design found it with 40,000 retained messages and a WAN of 5 Mbit/s.

- **Cause:** The leader sent a page every 5 ms, whatever the link could carry, and in the class of safety feeds and pings.
- **Fix:** The pages use the normal class, and wait while the link has a queue.
- **Cost:** A sender stream through another gateway than the leader yields to safety traffic.
- **Test:** `TestSenderWatchWaitsForItsCaller`
