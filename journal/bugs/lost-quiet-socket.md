# A node that started under traffic lost its quiet socket

**Found by** a model developer, in [counts of wake-ups](../decisions/gateway-cpu.md). In some runs one gateway had up to twice the context switches of its peers, and 20 to 35% more CPU time on a nearly idle site.
No answer was wrong.

**Cause.** `udp.verifySteering` sends a datagram to each of the node's two sockets, and expected it as the first one there. A peer's datagram that came earlier failed the check.
The node then ran without its quiet socket until its next start, so every poll, acknowledgement and part of a burst woke it. Peers never stop sending to a node that restarts.

**Fix.** The check discards up to 4,096 earlier datagrams, which their senders repeat. It costs nothing after the start.

| Gateways with one socket, in six runs of a site of 633 nodes | Before | After |
|---|---|---|
| First starts | 1 of 48 | 0 of 48 |
| Restarts after a kill | 3 of 18 | 0 of 18 |

**Test.** `TestQuietSocketOpensBehindDatagramsOfPeers`, which fails without the fix.
