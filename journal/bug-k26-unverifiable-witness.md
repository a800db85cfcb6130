# One faulty device can declare lost history (K26, open)

The developers' [hardening](hardening.md) found it. After a cold start, a device that claims a message which the ledger never accepted makes the holder `recovery` close every zone, once.

| Option | Why it was not built |
|---|---|
| Require two witnesses | A real loss may have one, and the zone would then be open on lost state. |
| Authenticate the claim | A v1 receipt has only a sender, an epoch and sequences. A device knows a real epoch, and the next sequence in it is exactly what an honest witness states. |

The ledger gets the same bytes from both, so it closes the zones in both. A relay can likewise forge receipts, because v1 devices do not sign them.
