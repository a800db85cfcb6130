# The clock proof of a door's wait

A gateway serves `wait` by a single read, then a watch, and then a single read that confirms the watch's clear result.
The watch and the last read each waited for a [clock proof](../bugs/k13-j69-clock-remainders.md#two-further-rules), one after the other. **The watch of a wait now skips its proof,** since its result is never returned.
Streams and the clearance of a message keep theirs.

The simulator's load runs only the watch, so its figures omit the last proof. A temporary patch gave it the gateway's three calls.
Each row is 20 s of `zones-lookahead.yaml` with 3 gateways, 20 scanners, 60 robots and 10 closes a second, simulated with seed 1:

| Calls | Clearance p50 / p99, ms | Kept |
|---|---|---|
| The watch alone, as the simulator reports it | 49 / 83 | |
| The gateway's, without the need for a robot's answer | 66 / 101 | No: K13 |
| The gateway's, before | 89 / 136 | |
| **The watch skips its proof** | 84 / 127 | Yes |
| And the standbys are pinged after 3 ms, not 10 | 81 / 119 | No: it fits this scenario's jitter |
| And, instead, a Go device also polls after a bare PING of its primary | 77 / 118 | No: probes are such PINGs too, and the added polls were not tested in an overload |

The target of 50 ms is missed in every row with the gateway's calls.

## Why the last proof cannot overlap the closure

A zone is clear only if the last receipt and every deadline hold at one instant. All voters can pause after any evidence that was produced before that receipt,
and an immobilization can end before the robot sends it. So the evidence must be a reading of a running clock from after the receipt.

| Evidence | Why it does not serve |
|---|---|
| A poll that follows the close | It can precede the pause. `TestReadThatWaitsAcrossStoppedClocksCountsNoEndedImmobilization` has such a read. |
| A poll that arrives after the receipt | It can have waited in a socket through the pause. Its token then fits the stopped clock. |
| The receipt's link | It survives a pause of 2 s, which is a whole `ttl`. |
| A token in the packet of each receipt | This would serve, and was not built. A Go device adds one only if its last poll is older than a heartbeat interval, and the C leaf never. Relays would have to keep anchors for every robot, and a zone that a timeout or a position report clears would still need the challenge. |
