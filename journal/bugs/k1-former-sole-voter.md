# A former sole voter served a history of its own

Known from the design of [consensus](../decisions/consensus.md): after the ledger had grown, its first voter resumed alone on an old or empty disk, and later discarded what it had accepted.
A model review found that the test of this case suspended its check of the history.

**Cause.** Nothing outside the log said that the voters had changed.

**Fix.**

- A relay or gateway saves the rosters in `known-rosters.bin`, outside `data`, after each change of gateways or voters.
- A cold start of a sole voter, or of mostly empty logs, waits until 2 s after the start of the process, and also needs the voters of the newest known roster.
- No cold start begins while one of those has a leader or has committed more.
- A sole voter discards its log if a voter of that roster has committed an entry that it lacks, however long its own log is.
- A leader stops if most desired voters have a leader in another history. It keeps its log until that leader admits it.

**Cost.** A sole voter starts 2 s later, so that one of 250 random simulations (seed 1213) missed P5 for the first clearance after a power cut. If it restarts while it is adding voters, it waits for them, or for `sites recover`.

**Open.** A gateway that has lost its whole node directory, or had it rolled back, and reaches nobody for 2 s, still begins a second history. Its files and the silence of the network
are exactly those of a new fleet, which must start. `TestCutOffGatewaysWithoutAnyFilesBeginNoSecondHistory` shows it, as an expected failure.

**Tests.** `TestWipedFirstVoterRejoinsAGrownGroup` now cuts the voter off under load, with the history checked. `TestRandomFaults` now grows groups of one and two voters.
Also `TestSoleVoterWithoutARosterYieldsHoweverLongItsLogIs` and `TestGatewayWithEmptyDataKnowsTheVotersWithoutAnyPeer`.

## After a model review

| Case | Result |
|---|---|
| A directory that was restored by copying | Fixed: such a sole voter waits for `sites recover`. Cost: so does one whose `data` was merely moved. `TestCopiedSoleVoterResumesOnlyInAForcedRecovery`. |
| The second history learns of voters that have no leader | Found meanwhile: it discarded *their* logs if their statuses preceded the roster. It now reviews them again first. `TestSoleVoterThatLearnsOfLeaderlessVotersDoesNotDiscardTheirLogs`. |
| An empty directory | A build in which empty logs wait for a command was tried. A new fleet then never becomes ready, so every installation by the released documents would hang. Not kept. |
| A snapshot of the whole machine | It equals a power cut of a fleet with one gateway, and waiting would stop deliveries after each of those. |

A second history that does reach a robot learns of the loss from it. It still cleared zones for the silent robots of the real ledger, which [now block](k8-forced-recovery-forks.md#the-robots-as-a-quorum).

## Proof for the rest

In one history, the gateways of a fleet start for the first time, or after a power cut, and are its only voters. In the other, the votes have since moved, these gateways' node directories are new or rolled back to that same moment, and they reach nobody.
Their files and packets are equal for as long as the partition lasts, so no longer wait separates the two. A marker for the first boot would be in the new directory too.
Refusing in both cases means that a site whose voters all run delivers nothing, against P5.

## Model review

**The proof holds for a snapshot, as far as files and packets go.** For a new directory it does not: a command at the first boot breaks the released installation steps, and no promise of the brief. That case rests on the failed attempt.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Fixed where a file or a peer shows the change. Proved for snapshots, and an attempt failed for new directories. Fixes left to try: a command at the first boot as an option of a fleet; a counter outside the disk, such as a TPM's, where there is one.
