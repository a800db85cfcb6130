# T-HISTORY-3: a reinstalled site accepted messages in an epoch that its devices ignore

- **Found by:** a model tester of lost sites and clocks.
- **Symptom:** all gateways were reinstalled with wall clocks that were 1 h behind. A `safety` message that they accepted before the robots reconnected reached them only as a gap notice, and stayed `pending`. No receipt was false.
- **Cause:** on empty disks the epoch comes from the wall clock alone. The first witness raises it, but the accepted messages keep their IDs, which precede the devices' positions.
  The robots need not be cut off: a publish that waited for the first leader overtook the claims of connected ones.
- **Fix:** if the disks had no epoch, or one that is ahead of the clock, the leader holds publishes for 400 ms after the epoch begins. The state machine is unchanged.
- **Result:** with connected robots and 60 concurrent publishes on real processes, 2 of 5 runs lost 15 and 24 messages before the fix, and 0 of 5 lost any after it. The tester's script, which cuts the robots off, still fails.
- **Cost:** the first publishes of a new or reinstalled site wait that long, and until the gateway's next turn. Closures of zones do not wait, since the ledger publishes them again after a loss.
- **Test:** `TestFirstMessageAfterAReinstallationWithSlowClocksReachesConnectedRobots` fails without the fix.

## What remains, and why

| Option | Why it was not built |
|---|---|
| Choose a higher epoch, or wait for a witness | Voters that reach none have the files, the clock and the silence of a first boot, which must not wait for an absent device. The lost epoch can be any later one. |
| Offer the message under its ID | A v1 device takes no serial behind its position. |
| Offer it in the raised epoch | The application gets an ID that no publish returned, as in the failed attempt of [K15](k15-recovered-message-is-a-gap.md), and a device that had the message gets it twice. |

## Model review

**The argument holds for delivery under the returned ID, if the voters reach no witness.** The time of a certificate or a roster bounds the lost epoch only from below, and so cannot choose a higher one.
It shows neither that 400 ms are enough for every connected witness, nor that restored disks cannot wait. It also does not show that the message must stay `pending`: once a witness has raised the epoch, the ledger could end the earlier epoch's messages for the devices that are past them, so that their senders learn of it before the retention ends.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed if a witness reports within that time. Open if none does, and for restored disks whose last epoch is behind both the clock and the lost one, which do not wait.
`TestFirstMessageAfterAReinstallationWithSlowClocksReachesCutOffRobots` is an expected failure.

Fixes left to try: let publishes wait after every cold start, for restored disks. End such a message early, as the review proposes.
