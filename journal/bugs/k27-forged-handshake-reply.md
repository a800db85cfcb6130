# A forged handshake reply spoiled a dial

Known from a [model review](../reviews/message-path.md): a reply with a low-order ephemeral key made the genuine reply fail.

**Cause.** The Noise library does not restore its state after a failed key agreement. A reply with a valid key and an invalid certificate had the same effect, because the dialer ended the attempt after any authenticated reply.

**Fix.** The attempt keeps its ephemeral key, and rebuilds its state after a reply that failed. Only a reply with a valid certificate for the expected name ends it.

**Cost.** One more key derivation for each failed reply. Robots of earlier releases keep the bug.

**Test.** `TestForgedReplyDoesNotSpoilADial` forges a reply to every request.
