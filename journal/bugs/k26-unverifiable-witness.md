# One faulty device can declare lost history (K26, open)

The developers' [hardening](../decisions/hardening.md) found it. After a cold start, a device that claims a message which the ledger never accepted makes the holder `recovery` close every zone, once.

| Option | Why it was not built |
|---|---|
| Require two witnesses | A real loss may have one, and the zone would then be open on lost state. |
| Authenticate the claim | A v1 receipt has only a sender, an epoch and sequences. A device knows a real epoch, and the next sequence in it is exactly what an honest witness states. |

The ledger gets the same bytes from both, so it closes the zones in both. A relay can likewise forge receipts, because v1 devices do not sign them.

## Model review

A model review that did not write the argument read the code, and ran nothing.

**The argument holds for a claim that a lost history could have produced,** and for a relay that lies. Ignoring both claims would leave a zone open on lost state.

**It did not cover impossible claims.** The ledger now ignores an ID that no history can have: one with an invalid sender name, an epoch from about 2^63, or a sequence above 2^56
(`TestImpossibleClaimDeclaresNoLostHistory`).

The review also proposed a checksum in the epoch, which was not built. Both releases drew any value for the 16 random bits, under a wall clock that may be wrong, so a ledger on empty disks
must believe an epoch without the checksum. And those bits are all that separates two histories that begin in the same second, so using some of them would make a false receipt likelier.

## The two histories

In one, the voters accept a closure, one robot gets it, and all other machines are rolled back to images from just before. In the other, the site loses power at the moment of those images, and that robot invents the next sequence.
Every disk but the robot's, and every datagram, is the same in both. A signature of the ledger would tell them apart, but a v1 claim cannot carry one, and a faulty device can always speak v1.

Ignoring the claim in both opens a closed zone in the first. Waiting for an operator in both is what `recovery` does. The false claim therefore costs availability, and causes no false clear.

## Model review of the final argument

**The two histories hold.** A ledger on empty disks cannot know that a device ever spoke a later format, so requiring a signature of those would not help.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Proved for a claim that a lost history could have produced, and for a relay that lies about a v1 device. Fixes left to try: none known.

The claim now halts the site instead. `TestInventedClaimOfOneDeviceHaltsNoSite` is the expected failure; no test has a relay that lies.
