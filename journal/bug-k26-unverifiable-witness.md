# One faulty device can declare lost history (K26, open)

The developers' [hardening](hardening.md) found it. After a cold start, a device that claims a message which the ledger never accepted makes the holder `recovery` close every zone, once.

| Option | Why it was not built |
|---|---|
| Require two witnesses | A real loss may have one, and the zone would then be open on lost state. |
| Authenticate the claim | A v1 receipt has only a sender, an epoch and sequences. A device knows a real epoch, and the next sequence in it is exactly what an honest witness states. |

The ledger gets the same bytes from both, so it closes the zones in both. A relay can likewise forge receipts, because v1 devices do not sign them.

## Model review

A model review that did not write the argument read the code, and ran nothing. The fixes are untested.

**The argument holds for a claim that a lost history could have produced,** and for a relay that lies. Ignoring both claims would leave a zone open on lost state.

**It does not cover impossible claims.** `checkWitnessedMessage` also believes an epoch that no ledger of this fleet drew, such as a corrupted value, at any time after the first boot.
Derive part of an epoch's random bits from a hash of the fleet, the site and its time, and ignore a claim whose epoch fails that check (`ledger/epoch.go`, `history.go`).
Cost: fewer random bits, and epochs from before that rule must still be believed. It stops faults, but not a device that lies on purpose.
