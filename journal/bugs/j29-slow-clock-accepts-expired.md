# A wall clock that is behind accepts an expired certificate or token (J29, open)

The manual stated it, and a model review listed it against the promise that a wrong wall clock costs only time.

**Cause.** An expiry is a wall time, and each node compares it with its own clock.

**No complete fix exists.** Take a node that starts at time T with a right clock, and one that starts a year later from the same disk with a clock that shows T. Only the holder of a certificate that expires in between contacts it.
Both get the same bytes. The first must accept, or no link would ever open without a third party, so the second accepts too.

| Partial option | Why it was not built |
|---|---|
| The latest time that any peer has stated | One clock that is ahead would lock out every node for good. |
| The median of the voters' clocks | It covers one slow gateway, but no leaf and no start without a quorum. It was not tried. |

A removal, a revocation and a retirement use no clock, so they are the remedy for a stolen key.

**Test.** `TestExpiredCertificateIsRefusedByANodeWhoseClockIsBehind` is the expected failure.
