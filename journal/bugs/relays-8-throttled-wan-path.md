# Nothing avoided a throttled WAN path of one gateway

A model tester of relays throttled the path between one site's leader and another site to 128 Kbit/s. `safety` messages to healthy
robots took 19 s, although the other gateways had a free path.

**Cause.** A link searched for a tunnel only while it got no answer.

**Fix.** A link between sites with a standing queue also probes the other gateways of both sites. It moves to one whose probe overtakes the
direct packets and avoids half of the queue, and tries the direct path again after 3 s. The tester's script now measures 0.7 s.

**Cost.** Ten small probes per second on a congested link. While the throttle lasts, the link returns to it briefly every 3 s.

**Tests.** `TestLinkTunnelsAroundAThrottledWANPath`, `TestLinkStaysDirectOnACongestedSharedWAN`.
