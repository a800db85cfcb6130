# A ring of one-way links carried nothing (K35)

The developers had documented it. If site a could send only to b, b to c, and c to a, messages between them stayed `pending`.

**Cause.** Established links survive such a ring, since each carries the acknowledgements of the others in tunnels. But no handshake's reply arrived, so no first link came up.

**Fix.** A responder whose reply went unused sends the next one also through a gateway of a third site, which needs no link for that. The reply is authenticated end to end,
and the forwarder sends only to a gateway in its rosters. Forwarding every packet that way was not built, since those would use the forwarder's buffer without credit.

Each simulation ran a ring for 10 s after a full cut, and then sent one message from each site to all robots.

| Version | Result |
|---|---|
| Only that | Nothing arrived. The initiator took the forwarder's address for the responder's. |
| It keeps the dialed address | 4 of 24 seeds had a message pending after 60 s |
| A gateway without a link to another site dials one as its forwarder | 2 of 48 |
| A reply that its request's tunnel cannot carry goes directly | 0 of 120. Every message was complete within 0.8 s. |

**Cost.** Whoever can forge a gateway's source address can make another one pass 50 datagrams a second to gateways. A forwarder of an earlier release counts the datagram as malformed. A cut-off gateway dials one further peer.

**Tests.** `TestRingOfOneWayLinksCarriesMessagesAfterAnIdleStart`, `TestRepliesAreForwardedOnlyBetweenGatewaysAndAtALimitedRate`, and the expected failure `TestLongRingOfOneWayLinksIsAPartition`.

## Four sites

A forwarder now also passes the reply to a gateway of a fourth site, and a reply that its request's tunnel cannot carry is forwarded too.
A gateway that has no link to the target of an envelope adds a forwarder. It does so only if the envelope came over a one-way link, or each dial to a dead gateway would spread through the fleet.

In 8 of 8 simulations, the messages of all four sites then reached every robot within 10 s, and in 5 of them within 2 s. The test is `TestRingOfFourOneWayLinksCarriesMessages`.

**Cost.** A forged source address can now cause 100 datagrams a second from one gateway.

**Failed attempt for five sites.** With a third forwarder for replies, no remote robot was confirmed after 30 s in any of 4 simulations, so that was removed.
The likely cause is that each hop guesses the next site, while all links of the ring must come up before the first falls silent. From six sites on, a tunnel would also exceed the route length that released gateways parse.

## Status

Fixed for three and four sites. The attempt failed for five. Fixes left to try: gateways flood which sites they hear, and route replies and tunnels by that, with a longer envelope.
