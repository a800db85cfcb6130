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

**Open.** A ring of four or more sites needs several forwarders for a reply, and tunnels between sites that have no link. That was not attempted.

**Tests.** `TestRingOfOneWayLinksCarriesMessagesAfterAnIdleStart`, `TestRepliesAreForwardedOnlyBetweenGatewaysAndAtALimitedRate`, and the expected failure `TestLongRingOfOneWayLinksIsAPartition`.
