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
| Offer it in the raised epoch | The application gets an ID that no publish returned, as in the failed attempt of [K15](bug-k15-recovered-message-is-a-gap.md), and a device that had the message gets it twice. |

## Status

Fixed if a witness reports within that time. Open if none does, and for restored disks whose last epoch is behind both the clock and the lost one, which do not wait.
`TestFirstMessageAfterAReinstallationWithSlowClocksReachesCutOffRobots` is an expected failure. The argument has had no review.

Fixes left to try: let publishes wait after every cold start, for restored disks.
